# A failed allocation of PyTorch on one host ended the job

**Found by** an independent model-run test of the core.

**Symptom.** One of four members had a memory limit under which `torch.empty` failed in the forward pass. All agents exited with 2.
With the same allocation in NumPy, the others continued.

**Cause.** PyTorch raises RuntimeError instead of MemoryError, so `report_model_errors` took it for a defect of the model.

**Fix.** It raises `ModelAllocationError`, which a generation classifies as a host fault. Outside a generation, as in `validate`
or at an agent's start, the status is still 2.

**Cost.** An allocation that fails on every host now ends the job only after repeated attempts, like any other worker fault.

**Test.** `tests/cluster/test_allocation_failures.py`.
