"""An S3 server that each host reaches through its own proxy, which can fail single prefixes."""

import contextlib
import ctypes
import os
import re
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from pyarrow import fs

from shardembed.config.loader import load_job
from shardembed.launcher.namespaces import NAMESPACE_DIRECTORY
from shardembed.reference.trainer import run_reference
from tests.fault_injection.workload import write_fault_job
from tests.support.s3 import BUCKET, connect_arrow_client
from tests.support.s3_outage import ProxyHandler

CLONE_NEWNET = 0x40000000
PROXY_ADDRESS = ("127.0.0.1", 9000)
PROXY_ENVIRONMENT = {
    "AWS_ENDPOINT_URL": "http://{}:{}".format(*PROXY_ADDRESS),
    "AWS_ENDPOINT_URL_S3": "http://{}:{}".format(*PROXY_ADDRESS),
    "no_proxy": PROXY_ADDRESS[0],
}
INPUT, WARM_START, COMMITS, OUTPUT = PREFIXES = tuple(
    f"{name}-storage" for name in ("input", "warm-start", "commit", "output")
)
WARM_START_STEP_COUNT = 5
REQUEST_LINE_PATTERN = re.compile(rb"[A-Z]+ /\S* HTTP/1\.1\r\n")


def get_storage_url(prefix):
    return f"s3://{BUCKET}/{prefix}"


def upload_job(job_directory, options, exchange_bits):
    """Store the input and a warm start on S3, and return the overrides of the job file for them."""
    filesystem, path = connect_arrow_client(get_storage_url(INPUT))
    fs.copy_files(str(job_directory), path, destination_filesystem=filesystem)
    previous_options = options | {"data_seed": 1}
    previous_path = write_fault_job(job_directory / "previous", previous_options, exchange_bits)
    previous_job = load_job(previous_path, [f"training.max_steps={WARM_START_STEP_COUNT}"])
    run_reference(previous_job, get_storage_url(WARM_START))
    return [
        f"data.train={get_storage_url(INPUT)}/train/*.parquet",
        f"data.eval={get_storage_url(INPUT)}/eval/*.parquet",
        f"warm_start.path={get_storage_url(WARM_START)}",
        f"commit.url={get_storage_url(COMMITS)}",
        # The job overfits its input. The gate must read its baseline, but not withhold the model.
        "export.max_log_loss_increase=1000",
    ]


class PrefixHandler(ProxyHandler):
    def get_outage_response(self, content):
        # A request's body may name the other prefixes.
        if not (request_line := REQUEST_LINE_PATTERN.match(content)):
            return None
        for prefix, response in self.server.outage_responses.items():
            if prefix.encode() in request_line[0]:
                self.server.failed_request_count += 1
                return response
        return None


class StorageProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self):
        super().__init__(PROXY_ADDRESS, PrefixHandler)
        endpoint = urlsplit(os.environ["AWS_ENDPOINT_URL"])
        self.upstream_address = (endpoint.hostname, endpoint.port)
        # By prefix. Other threads read it, so it is replaced and never modified.
        self.outage_responses = {}
        self.failed_request_count = 0


def create_proxy(host):
    """Move this thread to the network namespace of `host`, and listen there."""
    with (NAMESPACE_DIRECTORY / host.network_host.namespace).open() as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns(CLONE_NEWNET) failed")
    return StorageProxy()


@contextlib.contextmanager
def start_proxies(hosts):
    """Use inside `start_s3`. Yield the proxies by host."""
    with contextlib.ExitStack() as stack:
        with ThreadPoolExecutor(1) as executor:
            proxies = dict(zip(hosts, executor.map(create_proxy, hosts), strict=True))
        for proxy in proxies.values():
            stack.enter_context(proxy)
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            stack.callback(proxy.shutdown)
        yield proxies
