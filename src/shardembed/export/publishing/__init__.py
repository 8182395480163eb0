"""Publication, retention and rollback of an output's exports. See journal/publication.md."""
