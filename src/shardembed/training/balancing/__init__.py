"""Moving work from late hosts to early ones. See journal/load-balancing.md."""
