"""Importing the user's Python modules, and recording what they hold and read."""
