"""Moving work from late hosts to early ones. See journal/design/load-balancing.md."""
