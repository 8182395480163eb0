"""Agents, coordination, recovery and the local launcher."""
