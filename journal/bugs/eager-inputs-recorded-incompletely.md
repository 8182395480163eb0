# Training and loads of an eager model recorded too few, or different, inputs

Both were found by an independent model-run test of 0.5.0. The tests are `tests/models/test_indirect_inputs.py` and
`tests/compatibility/test_released_inputs.py`.

## A changed file was accepted

**Symptom.** After a change of a Parquet directory, a file read with `safe_open`, or a module that `importlib` loads, 296 of
512 scores differed with status 0.

**Cause.** The recorder skipped directories and `.py` files, and a call of native code raises no event with its arguments.

**Fix.** A module that is imported by a computed name becomes a source before its import. A source file that is opened or run
directly is an input. So are the files below the first argument of a library's function that is named like a reader, and
those of `safe_open`, `sqlite3.connect`, `torch.from_file`, `pyarrow.memory_map` and `/dev/shm`. Recording each directory that any function receives was rejected:
a column named like a directory, or a logger's output, would then refuse valid loads.

A record of 0.5.0 lacks these inputs. `InputDetails.indirect_names` lists them, and they do not count as new against it.

**Not fixed.** Other native code that opens a path by itself. Python 3.11 shows no hook the arguments of a native call. inotify does not say which
process opened a file. Tracing system calls needs a second process, since the caller may hold the GIL. Recording every string that names a file
would refuse a model that only names its log. None of these was built.

A prototype with fanotify told this process's `fopen` from that of a child, without privileges. It missed a file in a subdirectory, since such a listener marks one directory
at a time, and the path may be anywhere. Its events name no thread, so a server's other threads would add inputs. On a host whose kernel or container lacks fanotify, a load would
miss a recorded input and refuse a valid export. It was not adopted.

**Cost.** These files are hashed at each construction. A model with such inputs has another run key than in 0.5.0.

## An unchanged file was refused

**Symptom.** No load accepted an export whose layer was imported by `importlib` and read a file at its import, or whose
constructor created a cache file.

**Cause.** Training registered that module only after its import, and a load before it. Training omitted a written file,
which a load then read as a new one.

**Fix.** The first follows from the fix above, also for exports of 0.5.0. `InputDetails.written_files` has the hash of each
written file, which counts only if a later process reads the file without writing it. Making these files inputs would refuse
every model that writes a log.
