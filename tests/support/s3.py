"""A real S3 server (SeaweedFS) on loopback."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pyarrow.fs
import pytest

from tests.support.etcd import reserve_addresses

START_TIMEOUT_SECONDS = 120
BUCKET = "test-bucket"
ACCESS_KEY, SECRET_KEY, REGION = "test-access-key", "test-secret-key", "us-east-1"
SECOND_ACCESS_KEY, SECOND_SECRET_KEY = "second-access-key", "second-secret-key"
PORT_OPTIONS = [
    f"-{service}.{option}"
    for service in ("s3", "filer", "master", "volume")
    for option in ("port", "port.grpc")
]


def find_weed():
    tools_directory = Path(__file__).parents[2] / ".tools" / "bin"
    if path := shutil.which("weed") or shutil.which("weed", path=tools_directory):
        return path
    pytest.skip("SeaweedFS is not installed; scripts/test.sh installs it with micromamba")


def connect_arrow_client(url):
    """Return a client that shares no code with the product's, and the path of `url`."""
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ["AWS_ENDPOINT_URL"]
    filesystem = pyarrow.fs.S3FileSystem(region=REGION, endpoint_override=endpoint)
    return filesystem, url.removeprefix("s3://")


def wait_until_writable(process, endpoint, log_path):
    filesystem = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=SECRET_KEY,
        region=REGION,
        endpoint_override=endpoint,
        allow_bucket_creation=True,
        retry_strategy=pyarrow.fs.AwsStandardS3RetryStrategy(max_attempts=1),
    )
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            filesystem.create_dir(BUCKET)
            with filesystem.open_output_stream(f"{BUCKET}/probe") as stream:
                stream.write(bytes(4096))
            filesystem.delete_file(f"{BUCKET}/probe")
            return
        time.sleep(0.1)
    raise RuntimeError(f"SeaweedFS did not start:\n{log_path.read_text()[-4000:]}")


@contextlib.contextmanager
def start_s3(directory):
    """Yield the URL of an empty bucket. Meanwhile the AWS environment variables select it."""
    weed = find_weed()
    directory.mkdir(parents=True, exist_ok=True)
    addresses = reserve_addresses(len(PORT_OPTIONS))
    credentials = [
        {"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY},
        {"accessKey": SECOND_ACCESS_KEY, "secretKey": SECOND_SECRET_KEY},
    ]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    environment = {
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": f"http://{addresses[0]}",
        "AWS_ENDPOINT_URL_S3": f"http://{addresses[0]}",
        "AWS_REGION": REGION,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "no_proxy": addresses[0].split(":")[0],
    }
    with (
        pytest.MonkeyPatch.context() as monkeypatch,
        tempfile.TemporaryDirectory() as socket_directory,  # A socket's path has at most 107 bytes.
        open(directory / "weed.log", "wb") as log,
    ):
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.delenv("AWS_SESSION_TOKEN", raising=False)
        arguments = [
            *(weed, "-logtostderr", "server", "-s3", f"-dir={directory}"),
            f"-s3.config={directory / 's3.json'}",
            f"-ip={addresses[0].split(':')[0]}",
            f"-filer.localSocket={socket_directory}/filer",
            f"-s3.localSocket={socket_directory}/s3",
            *("-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none"),
            *("-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=64MiB"),
            *(
                f"{option}={address.split(':')[1]}"
                for option, address in zip(PORT_OPTIONS, addresses, strict=True)
            ),
        ]
        process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
        try:
            wait_until_writable(process, environment["AWS_ENDPOINT_URL"], directory / "weed.log")
            yield f"s3://{BUCKET}"
        finally:
            process.kill()
            process.wait()
            for address in addresses:  # No option moves these sockets.
                for path in Path("/tmp").glob(f"seaweedfs-*-grpc-{address.split(':')[1]}.sock"):
                    path.unlink()
