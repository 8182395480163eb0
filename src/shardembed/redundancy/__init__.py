"""Where the pieces of a file go, and which losses of hosts it survives. Pure functions."""
