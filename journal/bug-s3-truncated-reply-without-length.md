# A truncated S3 reply changed the model or dropped files

**Found by** an independent model-run test of the input.

**Symptom.** Behind a gateway that omits Content-Length, half a column chunk gave another digest, and an
empty page of a listing lost 15,000 of 25,000 samples.

**Cause.** Arrow reports the requested length for a short body, and takes an empty reply for the last
page.

**Fix.** `data/s3_input.py` lists and reads input with boto3. A body must have the requested length and
the first ETag, and a page must have `IsTruncated`. A truncated reply is requested again, and after
three attempts it is an outage.

**Test.** The two tests of truncated replies in `tests/data/test_s3_input.py`.

**Notes.** A checksum per extent was rejected: a streamed row group cannot be verified before its rows
are used, and `predict` has no checksums. Listing twice was rejected as only a probable fix. Costs: a
job with input on S3 imports boto3, and its requests use the agent's GIL. Arrow serializes the reads of
a Python file, so the column chunks are fetched in parallel beforehand. Throughput on a real object
store was not measured.
