"""The bits of a PyTorch model depend on the CPU, so a fixture's commit resumes only on some."""

import re
from pathlib import Path

# By release, the CPUs that are known to compute the bits of its fixtures.
WRITER_CPUS = {
    "0.4.0": "AuthenticAMD",
    "0.4.1": "AuthenticAMD",
    "0.5.0": r"GenuineIntel\n.*\nmodel\s+: 207",
}


def list_resume_options(version):
    """Return no option on such a CPU, and the documented remedy on any other."""
    is_writer = re.search(WRITER_CPUS[version], Path("/proc/cpuinfo").read_text())
    return () if is_writer else ("--set=training.portable_arithmetic=true",)
