"""Compiled training programs, and their execution."""
