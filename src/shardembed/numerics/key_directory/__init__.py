"""Assigns the rows of dynamic tables to 64-bit keys. See journal/dynamic-tables.md."""
