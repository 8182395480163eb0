"""A process may be forked while one of its threads is inside `ExportedModel.predict`."""

import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from shardembed import load_model
from shardembed.config.loader import load_job
from shardembed.export.inference import fork_barrier
from shardembed.export.inference.fork_barrier import delay_forks
from shardembed.reference.trainer import run_reference
from tests.support.clusters import wait_until

JOB = (
    '[data]\ntrain = "train.csv"\n'
    '[[tables]]\nname = "item"\nnum_embeddings = 4\nembedding_dim = 4\n'
)


def test_child_predicts_after_a_fork_during_a_call(tmp_path, monkeypatch):
    (tmp_path / "train.csv").write_text("item,label\n1,0\n2,1\n")
    (tmp_path / "job.toml").write_text(JOB)
    run_reference(load_job(tmp_path / "job.toml"), tmp_path / "model")
    model, request = load_model(tmp_path / "model"), {"item": [1, 2]}
    model.predict(request)
    is_inside, is_forked = threading.Event(), threading.Event()
    run_micro_batches = model._run_micro_batches

    def run_after_fork(*arguments, **keywords):
        if not is_inside.is_set():
            is_inside.set()
            is_forked.wait(5)  # A fork that waits for the call continues after this timeout.
        return run_micro_batches(*arguments, **keywords)

    monkeypatch.setattr(model, "_run_micro_batches", run_after_fork)
    (thread := threading.Thread(target=model.predict, args=(request,))).start()
    is_inside.wait()
    if (process_id := os.fork()) == 0:
        exit_code = 1
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(60)  # Only a deadlock takes this long.
            model.predict(request)
            exit_code = 0
        finally:
            os._exit(exit_code)
    is_forked.set()
    thread.join()
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 0


@pytest.mark.parametrize("is_imported_in_call", [False, True])
def test_fork_waits_before_a_later_library_takes_its_lock(is_imported_in_call):
    script = """
import os, sys, threading, time
from shardembed.export.inference import fork_barrier

library_lock, is_inside = threading.Lock(), threading.Event()
fork_barrier.delay_forks(int)()

def import_library():
    sys.modules["library"] = sys
    os.register_at_fork(before=library_lock.acquire, after_in_parent=library_lock.release)

if sys.argv[1] == "False":
    import_library()

@fork_barrier.delay_forks
def use_library():
    if sys.argv[1] == "True":
        import_library()
    is_inside.set()
    while not fork_barrier.registry_lock.locked():
        time.sleep(0.001)
    if library_lock.locked():
        os._exit(1)

threading.Thread(target=use_library).start()
is_inside.wait()
os.fork()
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script, str(is_imported_in_call)], check=True)


KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, reason="README.md", raises=subprocess.CalledProcessError
)


@pytest.mark.parametrize(
    ("module_name", "url"),
    [
        ("export.inference.model", "model"),
        ("filesystems.s3.filesystem", "s3://bucket/model"),
        pytest.param("export.inference.fork_barrier", "model", marks=KNOWN_ISSUE),
    ],
)
def test_fork_waits_for_the_imports_of_a_first_load(monkeypatch, module_name, url):
    """A child would wait forever for the lock of a module that another thread was importing."""
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")  # The load ends before it has a client.
    script = """
import os, sys, threading
import shardembed

is_importing, is_forked, is_resumed = (threading.Event() for _ in range(3))

def block_import(frame, event, argument):
    if frame.f_globals.get("__name__") == f"shardembed.{sys.argv[1]}":
        is_importing.set()
        barrier = sys.modules.get("shardembed.export.inference.fork_barrier")
        lock = getattr(barrier, "registry_lock", threading.Lock())
        while not (is_forked.wait(0.001) or lock.locked()):
            pass
        is_resumed.set()
        sys.exit()

threading.setprofile(block_import)
os.register_at_fork(after_in_parent=is_forked.set)
threading.Thread(target=shardembed.load_model, args=(sys.argv[2],)).start()
is_importing.wait()
if (process_id := os.fork()) == 0:
    os._exit(0 if is_resumed.is_set() else 1)
os._exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
"""
    subprocess.run([sys.executable, "-c", script, module_name, url], check=True)


def test_fork_inside_a_call_does_not_wait_for_that_call():
    if (process_id := delay_forks(delay_forks(os.fork))()) == 0:
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0


def test_no_call_begins_while_a_fork_waits():
    """Otherwise, a thread that predicts in a loop takes its lock again before the fork does."""

    def fork_child():
        if (process_id := os.fork()) == 0:
            os._exit(0)
        os.waitpid(process_id, 0)

    @delay_forks
    def block_call(is_inside, is_released):
        is_inside.set()
        is_released.wait()

    early_calls = []
    with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
        for executor in (first, second):
            executor.submit(delay_forks(int)).result()
        for busy, idle in ((first, second), (second, first)):  # The order of the locks is unknown.
            is_inside, is_released, is_due = (threading.Event() for _ in range(3))
            busy.submit(block_call, is_inside, is_released)
            is_inside.wait()
            idle.submit(is_due.wait)
            call = idle.submit(delay_forks(int))
            (forking_thread := threading.Thread(target=fork_child)).start()
            wait_until(fork_barrier.registry_lock.locked, "the start of the fork")
            is_due.set()
            early_calls += wait([call], timeout=1).done
            is_released.set()
            forking_thread.join()
    assert not early_calls


def test_load_delays_no_fork_after_its_imports(monkeypatch):
    """A waiting fork blocks all predictions, and a download can take minutes."""
    monkeypatch.setattr(
        "shardembed.export.inference.model.load_model",
        lambda *_, **__: fork_barrier.thread_state.call_lock.locked(),
    )
    assert load_model("model") is False


def test_end_of_a_greenlet_is_no_exit_of_the_main_thread():
    """With gevent, each request has its own `threading.local` in the main thread."""
    script = """
import sys
from shardembed.export.inference import thread_exits

thread_exits.track_thread_exit()
thread_exits.thread_state.marker = None
sys.exit(len(thread_exits.exiting_threads))
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_exit_of_a_child_keeps_the_download_of_its_parent(tmp_path):
    script = """
import os, sys, threading
from unittest import mock
from shardembed.export.inference import model

is_downloading, has_exited, paths = threading.Event(), threading.Event(), []

def block_download(directory, index, path):
    paths.append(path)
    is_downloading.set()
    has_exited.wait()

def open_remote_export():
    with model.open_export("model", verify_checksums=False):
        pass

model.ExportDirectory = lambda url: mock.Mock(is_local=False)
model.download_weights = block_download
(thread := threading.Thread(target=open_remote_export)).start()
is_downloading.wait()
if (process_id := os.fork()) == 0:
    sys.exit()
os.waitpid(process_id, 0)
is_kept = os.path.isdir(paths[0])
has_exited.set()
thread.join()
assert is_kept and not os.path.exists(paths[0])
"""
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", script], check=True, env=environment)
