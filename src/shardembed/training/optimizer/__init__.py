"""The nodes that clip and apply a step's summed gradients, and publish the updated rows."""
