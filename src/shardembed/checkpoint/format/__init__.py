"""The stored form of commits."""
