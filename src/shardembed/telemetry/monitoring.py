"""The HTTP endpoints of an agent: Prometheus metrics at /metrics, and liveness at /healthz."""

import contextlib
import socket
import threading
from collections import deque
from collections.abc import Callable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, get_args

from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from shardembed.errors import InvalidJobError
from shardembed.models.evaluation.evaluation_result import METRIC_TITLES
from shardembed.telemetry.status import JobStatus, Phase

REQUEST_TIMEOUT_SECONDS = 10
MAX_CONNECTION_COUNT = 64
SHUTDOWN_POLL_SECONDS = 0.1
TEXT_CONTENT_TYPE = "text/plain; charset=utf-8"
STEP_PARTS = ("read", "compute", "exchange", "commit")

# The metric name, the field of JobStatus and the help text. Step and sample counts are gauges,
# because they decrease when the job rolls back to a commit.
JOB_METRICS = (
    ("step", "step", "Applied steps, including uncommitted ones."),
    ("scheduled_steps", "step_count", "Steps of the whole job."),
    ("committed_step", "committed_step", "The step of the last commit."),
    ("samples", "sample_count", "Applied samples, including uncommitted ones."),
    ("samples_per_second", "samples_per_second", "Recent throughput of the job."),
    ("train_loss", "train_loss", "Moving average of the loss per sample."),
    ("remaining_seconds", "remaining_seconds", "Projected time until the last step."),
    ("deadline_timestamp_seconds", "deadline_time", "Unix time of training.deadline."),
    ("commit_timestamp_seconds", "commit_time", "Unix time of the last commit."),
    ("status_timestamp_seconds", "time", "Unix time at which the coordinator sent these values."),
    ("generation", "generation", "The current generation."),
    ("hosts", "host_count", "Hosts that train."),
    ("spare_hosts", "spare_count", "Hosts that wait to replace a member."),
    ("recoveries", "recovery_count", "Recoveries from faults."),
)
# The same for each `DynamicTableStatus`.
TABLE_METRICS = (
    ("table_capacity", "capacity", "Rows of a dynamic table."),
    ("table_keys", "key_count", "IDs that have a row."),
    ("table_occupancy", "occupancy", "The share of the rows that have an ID."),
    ("table_admissions", "admission_count", "IDs that got a row in this job."),
    ("table_deferrals", "deferral_count", "IDs that were null in a step for lack of a free row."),
    ("table_rejections", "rejection_count", "IDs that were null below admission_threshold."),
    ("table_evictions", "eviction_count", "IDs that lost their row to another ID."),
    ("table_expirations", "expiration_count", "IDs that lost their row after ttl_steps."),
    ("table_too_small", "is_too_small", "1 if live IDs lose or lack rows."),
)


class StatusCollector(Collector):
    def __init__(self, status: JobStatus) -> None:
        self.status = status

    def collect(self) -> Iterator[GaugeMetricFamily]:
        status = self.status
        for name, field, description in JOB_METRICS:
            if (value := getattr(status, field)) is not None:
                yield self.create_gauge(name, description, (), {(): value})
        for name, field, description in TABLE_METRICS if status.dynamic_tables else ():
            values = {(key,): getattr(each, field) for key, each in status.dynamic_tables.items()}
            yield self.create_gauge(name, description, ("table",), values)
        phases = {(phase,): phase == status.phase for phase in get_args(Phase)}
        yield self.create_gauge("phase", "1 for the current phase.", ("phase",), phases)
        yield from self.collect_evaluation()
        hosts = [host for host in status.hosts if host.host_index is not None]
        step_seconds = {
            (host.name, part): getattr(host.times, f"{part}_seconds")
            for host in hosts
            for part in STEP_PARTS
        }
        yield self.create_gauge(
            "host_step_seconds", "Recent mean time per step.", ("host", "part"), step_seconds
        )
        is_slow = {(host.name,): host.name in status.slow_hosts for host in status.hosts}
        yield self.create_gauge("host_slow", "1 if a resource is degraded.", ("host",), is_slow)
        slowdowns = {(each.name, each.resource): each.slowdown for each in status.stragglers}
        yield self.create_gauge(
            "host_slowdown", "Relative to the median host.", ("host", "resource"), slowdowns
        )

    def collect_evaluation(self) -> Iterator[GaugeMetricFamily]:
        for event in self.status.evaluations[-1:]:
            description = "The step of the latest evaluation."
            yield self.create_gauge("eval_step", description, (), {(): event.step})
            for name, title in METRIC_TITLES.items():
                values = {
                    (label,): value
                    for label, metrics in event.metrics.items()
                    if (value := getattr(metrics, name)) is not None
                }
                if values:
                    description = f"{title} in the latest evaluation."
                    yield self.create_gauge(f"eval_{name}", description, ("label",), values)

    def create_gauge(
        self, name: str, description: str, label_names: tuple[str, ...], samples: dict
    ) -> GaugeMetricFamily:
        gauge = GaugeMetricFamily(
            f"shardembed_{name}", description, labels=("job_id", *label_names)
        )
        for labels, value in samples.items():
            gauge.add_metric((self.status.job_id, *labels), float(value))
        return gauge


class MonitoringServer:
    """Serves from background threads until `close`. Port 0 selects a free port."""

    def __init__(
        self, address: str, get_status: Callable[[], JobStatus], is_healthy: Callable[[], bool]
    ) -> None:
        host, _, port = address.rpartition(":")

        class Handler(BaseHTTPRequestHandler):
            timeout = REQUEST_TIMEOUT_SECONDS

            def handle(self) -> None:
                with contextlib.suppress(ConnectionError):  # A TCP health check sends a reset.
                    super().handle()

            def do_GET(self) -> None:
                path = self.path.partition("?")[0]
                if path == "/metrics":
                    body = generate_latest(StatusCollector(get_status()))
                    self.send_body(HTTPStatus.OK, CONTENT_TYPE_LATEST, body)
                elif path != "/healthz":
                    self.send_body(HTTPStatus.NOT_FOUND, TEXT_CONTENT_TYPE, b"not found\n")
                elif is_healthy():
                    self.send_body(HTTPStatus.OK, TEXT_CONTENT_TYPE, b"ok\n")
                else:
                    self.send_body(HTTPStatus.SERVICE_UNAVAILABLE, TEXT_CONTENT_TYPE, b"stalled\n")

            def send_body(self, status: HTTPStatus, content_type: str, body: bytes) -> None:
                self.send_response(status)
                self.send_header("Content-Type", content_type)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, format: str, *arguments: object) -> None:
                """Standard error is reserved for the progress display."""

        class Server(ThreadingHTTPServer):
            address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
            request_queue_size = socket.SOMAXCONN
            connections: deque[socket.socket] = deque()  # noqa: RUF012

            def verify_request(self, request: Any, client_address: Any) -> bool:
                """End the oldest connection, so that idle clients cannot take all descriptors."""
                self.connections.append(request)
                if len(self.connections) > MAX_CONNECTION_COUNT:
                    with contextlib.suppress(OSError):  # It is usually closed already.
                        self.connections.popleft().shutdown(socket.SHUT_RDWR)
                return True

        try:
            self._server = Server((host.strip("[]"), int(port)), Handler)
        except (OSError, ValueError, OverflowError) as error:
            message = f"cannot serve metrics at {address!r} (expected HOST:PORT): {error}"
            raise InvalidJobError(message) from error
        self.address = f"{host}:{self._server.server_port}"
        threading.Thread(
            target=self._server.serve_forever,
            args=(SHUTDOWN_POLL_SECONDS,),
            name="monitoring",
            daemon=True,
        ).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()
