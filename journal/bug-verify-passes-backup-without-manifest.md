# `verify` passed a backup without a manifest, and `export` wrote the running job's model

An independent model-run test of the core found it. [The same bug](bug-verify-passes-incomplete-backup-named-commits.md) has the
cause, the fix and the test.
