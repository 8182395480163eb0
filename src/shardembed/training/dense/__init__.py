"""The tasks that run the dense model, and the nodes that sum and send its gradients."""
