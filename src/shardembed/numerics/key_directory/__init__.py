"""Assigns the rows of dynamic tables to 64-bit keys. See journal/design/dynamic-tables.md."""
