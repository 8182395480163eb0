"""Releases before 0.4.1 did not record the parameters that a forward pass ties."""

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.layout import LEGACY_PROBE_COUNT, DenseLayout


def check_unrecorded_ties(
    job: Job, stored_job: Job, stored: DenseLayout, has_same_code: bool
) -> None:
    """Refuse a warm start whose other code may read a parameter that a tie left untrained."""
    constants = stored.code.constants if stored.code else None
    has_recorded_ties = constants and len(constants.probe_logits) > LEGACY_PROBE_COUNT
    call, stored_call = ((each.model.factory, each.model.kwargs) for each in (job, stored_job))
    if stored_job.model.factory and not (
        has_recorded_ties or (has_same_code and call == stored_call)
    ):
        raise InvalidJobError(
            "warm_start: the export is from before release 0.4.1, and its model code may differ "
            "from the job's. If its forward pass tied parameters, untrained ones would be loaded: "
            "first run a warm start with the export's code and training.max_steps = 0. Otherwise "
            'set warm_start.dense_tensors = "load": add `dense_tensors = "load"` to [warm_start].'
        )
