import pytest

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator.generation.failure_history import FailureHistory


def test_only_a_commit_ends_a_repeated_storage_failure():
    history = FailureHistory()
    failure = Failure(kind="storage", message="No space left", disk_address="host1:7700")
    for expected in (False, True):
        history.record_failure(failure, 4, frozenset("abc"), 0.0)
        history.record_training()
        assert history.is_storage_blocked == expected
    assert "working disk on host1:7700" in history.get_retry_state(0.0).message
    history.record_commit()
    assert not history.is_storage_blocked


@pytest.mark.parametrize("kind", ["host", "peer", "storage", "stall", "corruption"])
def test_memory_is_distrusted_after_a_stall_or_corruption(kind):
    history = FailureHistory()
    history.record_failure(Failure(kind=kind, message=""), 4, frozenset("abc"), 0.0)
    assert history.needs_full_restore == (kind in ("stall", "corruption"))
