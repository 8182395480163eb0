"""What an operator does with the records of a job in etcd."""

import contextlib

from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.errors import InvalidJobError
from shardembed.launcher.control import fetch_status
from shardembed.metadata.etcd import EtcdStore
from tests.support.clusters import JOB_ID, TOKEN, wait_until


def start_control_command(harness, etcd, *arguments):
    return harness.start_command(*arguments, "--etcd", etcd.urls[0], "--job-id", JOB_ID)


def delete_records(etcd):
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        store.transact({}, {}, list(store.list_prefix(JobMetadata(store, JOB_ID).prefix)))


def fetch_job_status(etcd):
    """Return None while etcd has no record of the job."""
    with contextlib.closing(EtcdStore(etcd.urls)) as store, contextlib.suppress(InvalidJobError):
        return fetch_status(store, JOB_ID, TOKEN)
    return None


def resume_from_disk(harness, etcd):
    """Continue the commit of the only disk that `status` lists."""
    (disk,) = wait_until(lambda: (status := fetch_job_status(etcd)) and status.disks, "a disk")
    start_control_command(harness, etcd, "resume", "--from-commit", disk.commit_id).wait_for_exit()
