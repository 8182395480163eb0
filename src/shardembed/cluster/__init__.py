"""The agent, the coordinator, and the messages and records that they share."""
