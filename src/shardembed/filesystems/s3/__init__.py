"""S3 through boto3, which is slow to import: other packages import these modules on first use."""
