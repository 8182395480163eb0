"""The entry point of `shardembed` and `python -m shardembed`."""

import signal
import sys

from shardembed.faults import reach_fault_point


def main() -> None:
    if sys.argv[1:2] == ["agent"]:
        # A preempted agent must hand over its commit files, even if it is still importing modules.
        # The signal stays pending until `catch_stop_signals`.
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
        reach_fault_point("agent.launched")

    from shardembed.cli import main as cli
    from shardembed.system.floating_point import reset_floating_point_mode
    from shardembed.telemetry.error_stream import install_error_stream

    reset_floating_point_mode()
    install_error_stream()
    cli.main()


if __name__ == "__main__":
    main()
