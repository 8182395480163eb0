"""One ext4 file system per host on a loop device, for real power loss, ENOSPC and corruption."""

import contextlib
import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

DISK_BYTES = 2**28
# Only fsync commits the ext4 journal within this time.
MOUNT_OPTIONS = "loop,commit=600"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
FILLER_NAME = "filler"
CLONE_NEWNS = 0x20000


def run_command(*arguments, input_text=""):
    result = subprocess.run(
        list(map(str, arguments)), input=input_text, capture_output=True, text=True
    )
    if result.returncode:
        raise OSError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


def enter_private_mount_namespace():
    """Hide this thread's later mounts from other programs. They end with its last child."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    run_command("mount", "--make-rprivate", "/")


class LoopDisk:
    """Methods that unmount the disk require that its agent has exited."""

    def __init__(self, directory: Path):
        self._image_path = directory / "disk.img"
        self._backup_path = directory / "backup.img"
        self._mount_path = directory / "disk"
        self._mount_path.mkdir()
        self.state_directory = self._mount_path / "state"
        self._is_filled = False
        self.replace()

    @property
    def has_backup(self):
        return self._backup_path.exists()

    def replace(self):
        """Mount an empty disk."""
        self.unmount()
        self._image_path.unlink(missing_ok=True)
        with self._image_path.open("wb") as image:
            image.truncate(DISK_BYTES)
        run_command("mkfs.ext4", "-q", "-m0", "-b4096", "-N20000", self._image_path)
        self._mount()

    def lose_power(self):
        """Drop everything that fsync has not made durable."""
        assert self._mount_path.is_mount(), f"{self._mount_path} is not the loop device"
        descriptor = os.open(self._mount_path, os.O_RDONLY)
        try:
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        finally:
            os.close(descriptor)
        self.unmount()
        self._mount()
        # An fsync in `delete_filler` would also make the agent's pending changes durable.
        if not self._is_filled:
            (self._mount_path / FILLER_NAME).unlink(missing_ok=True)

    def save_backup(self):
        self.unmount()
        run_command("cp", "--sparse=always", self._image_path, self._backup_path)
        self._mount()

    def restore_backup(self):
        self.unmount()
        self._backup_path.replace(self._image_path)
        self._mount()

    def fill(self):
        """Take all free blocks. Files that the agent deletes free some until the next call."""
        self._is_filled = True
        with (self._mount_path / FILLER_NAME).open("ab") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, DISK_BYTES)

    @contextlib.contextmanager
    def block_writes(self):
        assert self._mount_path.is_mount(), f"{self._mount_path} is not the loop device"
        run_command("fsfreeze", "--freeze", self._mount_path)
        try:
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self._mount_path)

    def delete_filler(self):
        (self._mount_path / FILLER_NAME).unlink()
        self._is_filled = False

    def corrupt_files(self, rng, pattern="commits/*"):
        """Flip a bit in, truncate or delete each matching file, with a probability of 3 in 4."""
        for path in sorted(self.state_directory.glob(pattern)):
            corruption, position = rng.choice(["flip", "truncate", "delete", "none"]), rng.random()
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                offset = int(position * os.fstat(file.fileno()).st_size)
                if corruption == "flip" and (content := os.pread(file.fileno(), 1, offset)):
                    os.pwrite(file.fileno(), bytes([content[0] ^ 4]), offset)
                elif corruption == "truncate":
                    file.truncate(offset)
                elif corruption == "delete":
                    path.unlink()

    def unmount(self):
        if self._mount_path.is_mount():
            run_command("umount", self._mount_path)

    def _mount(self):
        run_command("mount", "-o", MOUNT_OPTIONS, self._image_path, self._mount_path)


class PlainDisk:
    """A directory on the machine's own disk, for measurements."""

    def __init__(self, directory: Path):
        self.state_directory = directory / "state"

    def unmount(self):
        shutil.rmtree(self.state_directory, ignore_errors=True)
