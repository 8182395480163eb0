"""The readers of Parquet, ORC, CSV and TSV files."""
