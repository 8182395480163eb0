"""The detection of slow hosts, and the policy for them. See journal/design/stragglers.md."""
