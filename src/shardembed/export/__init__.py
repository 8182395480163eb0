"""The uses of an export: publication, the quality gate, warm starts, inference and serving."""
