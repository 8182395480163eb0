"""The file system on which a path is."""

import os
from pathlib import Path

import psutil


def find_mount_point(path: str | Path) -> str:
    """`path` need not exist."""
    real_path = Path(os.path.realpath(path))
    mount_points = (each.mountpoint for each in psutil.disk_partitions(all=True))
    return max(filter(real_path.is_relative_to, mount_points), key=len, default="/")
