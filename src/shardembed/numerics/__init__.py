"""The arithmetic of rows and gradients, which no plan affects."""
