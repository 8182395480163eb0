"""The files of an export: their schema, reading and writing. See docs/export-format.md."""
