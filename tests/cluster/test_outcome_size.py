"""The outcome of a job fits into one request of etcd, however large the job is."""

import contextlib

import msgspec

from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.export.initialization.warm_start import WarmStartEntry, WarmStartReport
from shardembed.metadata.etcd import EtcdStore
from shardembed.models.evaluation.evaluation_result import LabelMetrics
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import Summary

ENTRIES = tuple(
    WarmStartEntry("table", f"table_{index}", "initialized", "not in the export")
    for index in range(100000)
)


def test_summary_of_a_warm_start_counts_the_omitted_lines():
    lines = WarmStartReport("model", "0", ENTRIES).format_summary()
    assert "100000 tables initialized" in lines[0]
    assert len(lines) == 201 and "99,801 more" in lines[-1]


def test_large_outcome_is_stored(etcd):
    summary = Summary(
        stop_reason="completed",
        model_digest="0",
        warm_start_report=WarmStartReport("model", "0", ENTRIES).format_lines(),
        skipped_rows=["x" * 2**21],
        eval_metrics={f"label_{index}": LabelMetrics(0.5, 0.5, 1.0) for index in range(50000)},
    )
    member = MemberRecord("first", "127.0.0.1:1", "disk", "agent")
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        metadata = JobMetadata(store, "job")
        store.transact({}, {metadata.state_prefix + "coordinator": msgspec.json.encode(member)}, [])
        outcome = Outcome(exit_status=3, message="y" * 2**21, summary=summary)
        assert metadata.publish_outcome(member, outcome)
        stored = metadata.read_state().outcome
    assert (stored.nonce, stored.exit_status, stored.summary.model_digest) == (
        outcome.nonce,
        3,
        "0",
    )
    assert stored.summary.warm_start_report[0] == summary.warm_start_report[0]
