"""Conversions of what earlier releases stored."""
