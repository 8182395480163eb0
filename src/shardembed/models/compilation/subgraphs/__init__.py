"""Moves a graph's work on tokens into subgraphs, which run for a few samples at a time.

A group of samples stays in the caches, has only as many tokens as its longest sequence, and has
each repeated sequence once. See journal/design/token-subgraphs.md.
"""
