"""The parts of the fault campaign. See docs/fault-testing.md."""
