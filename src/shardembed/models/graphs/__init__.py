"""The traced graphs of the user's model. See journal/design/model-identity.md."""
