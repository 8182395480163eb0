"""The resources of one host that outlive generations."""

import datetime
import math
import secrets
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future, wait
from dataclasses import dataclass, replace
from pathlib import Path

import psutil

from shardembed.calibration.host import describe_host
from shardembed.checkpoint.early_segments import CommitRequest
from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.kernel_loading import load_checkpoint_kernels
from shardembed.cluster.common.clock import ProcessClock
from shardembed.cluster.common.identity import (
    JobIdentity,
    build_identity,
    hash_value,
)
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.listings import ListingProvider
from shardembed.cluster.common.location_checks import (
    LocationReport,
    LocationSetting,
    report_location,
)
from shardembed.cluster.common.prefaulting import Stage, start_prefaulting
from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.cluster.common.settings import AgentSettings
from shardembed.cluster.common.shard_preloader import ShardPreloader
from shardembed.cluster.common.step_recorder import StepRecorder
from shardembed.cluster.common.training_record import TrainingRecords
from shardembed.cluster.common.workers import Workers
from shardembed.config.deadline import parse_deadline
from shardembed.config.job import Job
from shardembed.config.progress import FileOrder
from shardembed.config.tables import DENSE_ROW_WIDTH, TableLayout, build_table_layouts
from shardembed.data.kernel_loading import load_input_kernels, load_listing_kernels
from shardembed.data.listing import Listing, sort_listing
from shardembed.data.reading.groups import check_group_column
from shardembed.data.reading.schedule import StepSchedule
from shardembed.export.publishing.writer import check_output
from shardembed.faults import reach_fault_point
from shardembed.jit.cache_locks import is_compiling
from shardembed.models.layout import DenseLayout
from shardembed.outages import Result, retry_during_outage
from shardembed.planner.cluster import HostDescription
from shardembed.planner.cost.memory import HOST_PARAMETER_BYTES, WORKER_PARAMETER_BYTES
from shardembed.planner.swaps import load_planner_kernels
from shardembed.replication.runs import (
    REFUSAL_METHOD,
    KnownRun,
    find_superseding_run,
    is_longer_run,
)
from shardembed.storage.key_store import load_key_store_kernels
from shardembed.storage.shards import ShardStore
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import (
    EventLog,
    StepCommittedEvent,
    WaitingEvent,
)
from shardembed.telemetry.tracking import check_tracking
from shardembed.training.kernel_loading import load_agent_kernels
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server

COMPILATION_POLL_SECONDS = 0.5
COMPILATION_WAIT_REASON = "compiling kernels, which later runs on this machine reuse"


@dataclass(frozen=True)
class PreparedJob:
    """What a host knows once its workers have started and its input is listed."""

    workers: Workers
    listing: Listing
    eval_listing: Listing
    step_count: int
    dense_layout: DenseLayout
    layouts: tuple[TableLayout, ...]
    store: ShardStore
    description: HostDescription
    identity: JobIdentity
    fingerprint: str
    # Also covers `warm_start.path`, which may differ between hosts.
    completed_fingerprint: str

    def sort_files(self, order: FileOrder) -> "PreparedJob":
        return replace(
            self,
            listing=sort_listing(self.listing, order),
            eval_listing=sort_listing(self.eval_listing, order),
        )


def load_kernels(job: Job) -> None:
    load_input_kernels()  # The planner's sample needs them first.
    load_agent_kernels()
    load_checkpoint_kernels()
    load_planner_kernels()
    if job.dynamic_table_indices:
        load_key_store_kernels()


class Host:
    def __init__(self, job: Job, settings: AgentSettings, disk_id: str, events: EventLog) -> None:
        self.job = self.unpinned_job = job  # Only `job` gets the snapshots of its tables.
        self.settings = settings
        self.events = events
        self.directory = Path(settings.state_directory)
        self.clock = ProcessClock()
        self.timeouts = settings.timeouts.scale_to_cluster(settings.min_host_count)
        self.server = Server(settings.address, settings.job_id, settings.token)
        self.client = RpcClient(settings.job_id, settings.token)
        self.control_rpc = ControlRpcClient(self.server, self.client)
        self.member = MemberRecord(
            settings.name or self.server.address,
            self.server.address,
            disk_id,
            secrets.token_hex(8),
            settings.failure_domain,
        )
        self.recorder = StepRecorder(events)
        self.listing_provider = ListingProvider(
            job, self.member, self.control_rpc, self.directory, events, self._set_wait_reason
        )
        self._reported_commit_bytes = 0
        self.checkpointer = HostCheckpointer(
            settings.job_id,
            job.commit,
            self.directory,
            self.server,
            self.client,
            on_confirmed=self._report_commit,
            sharing_host_count=settings.local_agent_count or 1,
            failure_domain=settings.failure_domain,
            instance_id=self.member.agent_id,
            router=self.control_rpc.router,
        )
        self.deadline_time = parse_deadline(job.training.deadline, datetime.datetime.now())
        self.training_records = TrainingRecords(self.control_rpc, self.timeouts.command_seconds)
        self.prepared: PreparedJob | None = None
        self.start_seconds = 0.0  # See `Heartbeat`.
        self.preloader = ShardPreloader(
            self.checkpointer, self.control_rpc, events, settings, self.timeouts
        )
        self.control_rpc.register_method(
            "request_commit", CommitRequest, self.checkpointer.rows.request_commit
        )
        self.status_write_time = math.inf  # The start of the running write of the status file.
        self.disk_error = ""  # See `Heartbeat`.
        # What delays `prepare_job`. Heartbeats carry it to the job's status.
        self.startup_wait_reason = ""
        self.control_rpc.register_method("location", LocationSetting, self.report_location)

    def prepare_job(self, workers: Workers) -> PreparedJob:
        """Check the input and the output while the workers start."""
        job, settings = self.job, self.settings
        kernels = start_thread("kernels", load_kernels, job)
        self.preloader.allow_preloads(job, workers)
        check_tracking(job)
        if output := settings.output:
            self.retry_storage(lambda: check_output(output))
        local_host_count = settings.min_host_count if settings.local_agent_count else 1
        description = describe_host(settings.worker_count, self.directory, local_host_count)
        model_task = start_thread("workers", workers.describe_model)

        def prefault_pages(stage: Stage) -> None:
            wait([kernels])
            parameter_count = model_task.result().layout.row_count * DENSE_ROW_WIDTH
            parameter_bytes = HOST_PARAMETER_BYTES + settings.worker_count * WORKER_PARAMETER_BYTES
            dense_bytes = parameter_count * parameter_bytes
            start_prefaulting(workers.prefaulted, job, settings, stage, dense_bytes)

        start_thread("prefault", prefault_pages, "started")
        listings = self.retry_storage(
            lambda: self.listing_provider.load_listings(self.timeouts, settings.min_host_count),
            self.listing_provider.get_progress,
        )
        listing = listings.train
        input_kernels = start_thread("kernels", load_listing_kernels, listing, listings.eval)
        model = self._wait_for_kernels(model_task)
        reach_fault_point("agent.model_described")
        selection = start_thread("workers", workers.select_execution, listing.sample_count)
        program = self._wait_for_kernels(selection)
        self._wait_for_kernels(kernels)
        self._wait_for_kernels(input_kernels)
        self.retry_storage(
            lambda: check_group_column(job, listings.eval, self.listing_provider.record_activity)
        )
        if job.evaluation.interval_steps:
            from shardembed.telemetry.tensorboard import TensorBoardLog

            self.events.listeners.append(TensorBoardLog(self.directory).write_event)
        layouts = build_table_layouts(job, model.layout.row_count)
        identity = build_identity(job, listing, listings.eval, model, settings.output, program)
        prefault_pages("prepared")
        self.start_seconds = time.time() - psutil.Process().create_time()
        return PreparedJob(
            workers=workers,
            listing=listing,
            eval_listing=listings.eval,
            step_count=StepSchedule(job, listing, "train").step_count,
            dense_layout=model.layout,
            layouts=layouts,
            store=self.preloader.open_store(layouts),
            description=description,
            identity=identity,
            fingerprint=identity.get_fingerprint(),
            completed_fingerprint=hash_value((identity.get_fingerprint(), job.warm_start)),
        )

    def retry_storage(
        self, operation: Callable[[], Result], get_progress: Callable[[], tuple[int, ...]] = tuple
    ) -> Result:
        """Repeat a startup `operation` during a storage outage, for up to the wait timeout."""

        def report_wait(reason: str) -> None:
            self.startup_wait_reason = reason
            self.events.append(WaitingEvent(reason=reason))

        result = retry_during_outage(
            operation, self.timeouts.wait_seconds, report_wait, get_progress=get_progress
        )
        self.startup_wait_reason = ""
        return result

    def report_location(self, setting: LocationSetting) -> LocationReport:
        return report_location(setting, self.job, self.settings.output, self.checkpointer)

    def get_known_run(self) -> KnownRun | None:
        """A host logs a commit before a heartbeat response reports it."""
        checkpointer, head = self.checkpointer, self.checkpointer.confirmed_head
        if (run := checkpointer.run) is None:
            return None
        is_logged = head and head.run_id == run.run_id and head.step <= checkpointer.logged_step
        return KnownRun(
            run, max(checkpointer.reported_step, head.step if head and is_logged else -1)
        )

    def follow_run(self, known: KnownRun, step: int) -> None:
        """Join the coordinator's run, which is at `step`, unless this host's may replace it."""
        own, head = self.get_known_run(), self.checkpointer.confirmed_head
        has_own_head = own and head and head.run_id == own.run.run_id
        step = max(step, known.reported_step)
        is_longer = has_own_head and is_longer_run(own, known.run, step)
        if not (is_longer or find_superseding_run(known.run, step, [own])):
            self.checkpointer.join_run(*known)

    def refuse_disks(self, messages: Mapping[str, str]) -> Future[dict[str, object]]:
        """Make the agents at the addresses of `messages` exit. Their disks have another run."""
        timeout = self.timeouts.probe_seconds
        return self.control_rpc.start_calls(REFUSAL_METHOD, messages, type(None), timeout)

    def get_prepared_job(self) -> PreparedJob:
        assert self.prepared, "the coordinator selects only hosts that are ready"
        return self.prepared

    def close(self) -> None:
        self.checkpointer.close()
        self.client.close()
        self.server.close()
        self.clock.close()

    def _wait_for_kernels(self, task: Future[Result]) -> Result:
        while wait([task], COMPILATION_POLL_SECONDS).not_done:
            self.startup_wait_reason = COMPILATION_WAIT_REASON if is_compiling() else ""
        self.startup_wait_reason = ""
        return task.result()

    def _set_wait_reason(self, reason: str) -> None:
        self.startup_wait_reason = reason

    def _report_commit(self, head: CommitHead) -> None:
        """Every member has fsynced `head`."""
        self.recorder.record_commit(head)
        sent_bytes = self.checkpointer.files.activity.sent_bytes
        self.events.append(
            StepCommittedEvent(
                step=head.step,
                model_digest=head.model_digest,
                sample_count=head.sample_count,
                commit_bytes=sent_bytes - self._reported_commit_bytes,
            )
        )
        self._reported_commit_bytes = sent_bytes
