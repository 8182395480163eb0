"""The key directories of the dynamic tables of an export. See docs/dynamic-tables.md."""
