# The clients of tables had other outage rules and S3 settings than that of files

**Found by** an independent model-run test of 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| Status 503 for 2 s ended a Delta job with status 2 | A later listing of the log was to show the outage, and succeeded | The failed request's own status or transport error decides |
| So did one 429 from a REST catalog | A list of exception types lacked it | The HTTP status in the chain of causes decides, and the connection errors of SQL, Hive and Glue catalogs count |
| Delta ignored `AWS_CA_BUNDLE` | deltalake has no option for it | `SSL_CERT_FILE` names the bundle while deltalake creates its client |
| A Delta table at an S3 prefix with a space was refused as a clone | `file_uris` leaves that prefix encoded, and decodes the rest | Both forms of the root are removed |

A VPC endpoint is now passed to deltalake too. That, Hive and Glue follow their clients' source, and were not run.

Copying the log to a local directory with the product's client would share every setting. It was not built, because it must
choose checkpoints, sidecars and deletion vectors as the library does. So the classification depends on deltalake's texts,
which the tests provoke from the real library.

**Cost.** None.

**Test.** `tests/data/test_table_storage.py`.
