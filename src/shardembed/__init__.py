"""Synchronous, fault-tolerant training of models with sharded embedding tables."""
