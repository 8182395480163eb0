"""Conversion of Arrow columns to sample batches."""
