"""The traced graphs of the user's model. See journal/model-identity.md."""
