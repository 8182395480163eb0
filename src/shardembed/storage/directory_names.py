"""The subdirectories of an agent's state directory."""

COMMIT_DIRECTORY_NAME = "commits"
SNAPSHOT_DIRECTORY_NAME = "snapshots"
