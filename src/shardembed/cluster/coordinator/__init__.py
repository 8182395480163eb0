"""The elected agent's decisions on membership, plans and commits."""
