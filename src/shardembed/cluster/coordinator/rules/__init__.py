"""The coordinator's rules: pure functions from an observation to a decision.

No rule is needed for safety, which rests on `job_metadata`. A wrong decision only costs time.
"""
