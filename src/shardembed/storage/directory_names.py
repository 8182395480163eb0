"""The names in an agent's state directory."""

COMMIT_DIRECTORY_NAME = "commits"
SNAPSHOT_DIRECTORY_NAME = "snapshots"
IDENTITY_FILE_NAME = "identity.json"
DOMAIN_FILE_NAME = "failure-domain.json"
