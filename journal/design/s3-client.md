# One S3 client

## Problem

Three clients sent requests: Arrow's read commits and exports, one boto3 client read the input, and
another wrote. Each resolved its own settings, and two local servers that recorded requests showed
the first difference below. The others were found by reading the code.

| Setting | Arrow | boto3, input | boto3, writes |
|---|---|---|---|
| `http_proxy` | Ignored | Ignored | Used |
| The profile's `endpoint_url` | Not passed | Used | Used |
| An unknown profile | Other credentials | Other credentials | Refused |
| Certificate authorities | The system's | The system's | boto3's bundle |

Testing the type `pyarrow.fs.S3FileSystem` also made local jobs fail on a build of Arrow without S3.

## Options

1. **Pass boto3's resolved settings to Arrow.** Not built. Arrow takes fixed keys, so each renewal
   needs a new client, and every further setting is another chance to disagree.
2. **boto3 for everything.** Chosen. It deletes the reload of Arrow's keys, the classification of its
   error messages by regular expressions, and the second request that revealed a denied small read.
   A read is one GET instead of a HEAD and a GET, so an object that is replaced meanwhile is no longer
   cut to its old size.

`read_range` in 4 threads on 2 cores of a busy machine, SeaweedFS on loopback without TLS, three
alternating runs:

| Reads | Arrow, seconds | boto3, seconds | Arrow, CPU seconds | boto3, CPU seconds |
|---|---|---|---|---|
| 64 of 8 MiB | 0.56, 0.65, 0.52 | 0.52, 0.51, 0.54 | 0.36, 0.43, 0.34 | 0.34, 0.34, 0.38 |
| 200 of 4 KiB | 0.15, 0.27, 0.22 | 0.57, 0.59, 0.54 | 0.12, 0.19, 0.15 | 0.50, 0.53, 0.49 |

A small read costs 1.8 ms more CPU time, and saves one round trip. A remote store was not measured.

Ignoring the proxy variables everywhere would have broken no working setup. They apply instead, as in
the AWS CLI, because a host behind a mandatory proxy could not read S3 at all. An unknown profile is
refused, since a profile can select the endpoint: the same bucket name elsewhere has other data.

## URLs

Eleven malformed URLs in 25 arguments gave tracebacks, and two silent errors: `--output s3://`, as
from an unset variable, exported to the local directory `s3:`, and `report --output s3://...` wrote a
local file. `config/urls.py` now checks the syntax before any normalization, and arguments that must
be local refuse every URL.

## Details of the implementation in 0.5.0

### Files

All S3 requests, for input, commits and exports, use the settings of the AWS CLI: `AWS_ENDPOINT_URL` or
`AWS_ENDPOINT_URL_S3`, `AWS_REGION`, `AWS_CA_BUNDLE` and the credentials, each from the environment or else the
profile, and `http_proxy`, `https_proxy` and `no_proxy`. An unknown `AWS_PROFILE` or an invalid AWS file is refused.
Without credentials, requests are anonymous.
A denied request is repeated if the profile has new keys in `~/.aws/credentials`. So is the denied renewal of a role with a `source_profile`.
An endpoint without a scheme uses HTTPS. Uploads have the checksum that
Object Lock requires. An unreachable server or a truncated reply is a recoverable fault. A missing,
denied or corrupt file ends the job.
