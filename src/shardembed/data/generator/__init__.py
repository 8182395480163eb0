"""The generator of synthetic click logs and their job files."""
