# Restoring 16 GB per host from stripes

**The question for a cluster.** Does a job with the brief's share per host recover from the loss of a third with the
default timeouts, and where does the time go? One machine has neither the memory nor the cores for 14 such survivors.
