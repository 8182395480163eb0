"""The state and messages that agents and the coordinator share."""
