"""Pure rules for the durability of commits."""
