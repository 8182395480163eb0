"""The messages that turn the keys of dynamic tables into rows, and reset the freed rows."""
