"""Publication, retention and rollback of an output's exports. See journal/design/publication.md."""
