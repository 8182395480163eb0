"""Iceberg and Delta tables. Their libraries plan the scan; the Parquet decoder reads the files."""
