"""The process of one agent of a local cluster. Its standard input is a socket to the launcher.

Its argument is the descriptor of a file for its outcome, which can exceed the buffer of a socket.
"""

import os
import socket
import sys
import threading

import msgspec
from msgspec import Struct

from shardembed.cluster.common.settings import AgentSettings
from shardembed.config.job import Job
from shardembed.errors import ShardembedError
from shardembed.telemetry.error_stream import install_error_stream
from shardembed.telemetry.outcome import build_error_outcome


class LaunchRequest(Struct, frozen=True):
    job: Job
    settings: AgentSettings
    metadata_path: str
    cores: tuple[int, ...]


def exit_with_launcher(connection: socket.socket) -> None:
    try:
        connection.recv(1)
    finally:
        os._exit(75)


def main() -> None:
    install_error_stream()
    sys.stdout = sys.stderr  # Both are the log, in which a library must not print credentials.
    connection = socket.socket(fileno=os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    with connection.makefile("rb") as stream:
        request = msgspec.json.decode(stream.readline(), type=LaunchRequest)
    if request.cores:
        os.sched_setaffinity(0, request.cores)
    threading.Thread(target=exit_with_launcher, args=(connection,), daemon=True).start()

    from shardembed.cluster.agent.main import run_agent
    from shardembed.metadata.embedded import EmbeddedStore

    try:
        outcome = run_agent(
            request.job, request.settings, lambda: EmbeddedStore(request.metadata_path)
        )
    except ShardembedError as error:
        outcome = build_error_outcome(error, is_job_ended=False)
    with open(int(sys.argv[1]), "wb") as outcome_file:
        outcome_file.write(msgspec.json.encode(outcome))
    sys.stdout.flush()
    os._exit(outcome.exit_status)  # A thread of an aborted generation may still be blocked.


if __name__ == "__main__":
    main()
