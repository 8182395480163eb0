"""An I/O error of the output is an outage, not one of the worker faults that end a job."""

import errno
import itertools

from shardembed.cluster.common.failures import classify_error
from shardembed.config.loader import load_job
from shardembed.faults import fault_handlers
from tests.support.exports import write_sharded_export
from tests.support.jobs import write_job


def test_io_error_at_any_point_of_an_export_is_an_outage(tmp_path):
    job, failures = load_job(write_job(tmp_path / "job")), []

    def fail_operation(point, **_):
        if point.startswith("export.") and next(operation_indices) == failed_index:
            raise OSError(errno.EIO, "Input/output error")

    fault_handlers.append(fail_operation)
    try:
        for failed_index in itertools.count():
            operation_indices = itertools.count()
            try:
                write_sharded_export(tmp_path / f"model-{failed_index}", job)
            except Exception as error:
                failures.append(classify_error(error, ()))
            if next(operation_indices) <= failed_index:
                break
    finally:
        fault_handlers.remove(fail_operation)
    assert {failure.kind for failure in failures} == {"storage"}
