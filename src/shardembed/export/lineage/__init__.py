"""Whether a run may start, and whether its model may be published.

See journal/design/publication.md.
"""
