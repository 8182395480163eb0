"""The reduction of the dense gradients, whose lists are the same in every step of a plan."""
