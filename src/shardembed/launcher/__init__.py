"""A cluster of agents on one machine."""
