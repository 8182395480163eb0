# A fork could deadlock the parent server

**Found by** an independent model-run test of models and serving. No release has it.

**Symptom.** A fork never returned while another thread's eager model submitted to a `ThreadPoolExecutor`.

**Cause.** The handlers before a fork run in the reverse order of their registration. That of `concurrent.futures` took its lock, and ours then waited for a call that needed it.

**Fix.** A call registers our handler again if modules were imported since the last registration. Importing that one module first would have left `logging` and any other library.
An audit hook runs before all handlers, but would slow the whole server.

**Test.** `tests/export/test_forked_predictions.py`.

## A library that the running call imported still came first

**Cause.** Its handler was registered after the call had begun. `load_model` also imported its modules outside any call, so a child could inherit the lock of an unfinished import.

**Fix.** `os.register_at_fork` is wrapped, so that each later handler first waits for the calls. This replaces the count of modules, and costs a call nothing.
Registering ours again after each one would leave a window between the two. The imports of `load_model` count as a call.

**Failed attempt.** Counting the whole load as a call blocked all predictions during a download, once a fork was waiting. An independent model-run test found that.

**Test.** `test_fork_waits_before_a_later_library_takes_its_lock` and `test_fork_waits_for_the_imports_of_a_first_load`.

**Open.** No handler exists yet while the first `load_model` imports the barrier itself. Importing it with the package would wrap `os.register_at_fork` in every agent and worker.
A library that is imported while a fork waits also runs its later handlers without its first, which prints an ignored error about a lock.

## A fork during a load from S3

**Found by** an independent model-run test. A child that was forked during the first import of boto3 hung in its own load. A child that ended with `sys.exit` deleted its parent's download, as in 0.5.0.

**Cause.** The S3 modules were imported outside the barrier, and the child ran the exit handler of `TemporaryDirectory`.

**Fix.** `load_model` imports those modules inside the barrier, and the download uses `mkdtemp`. The creation of the client stays outside, because it may request credentials over the network.

**Cost.** A process that exits while a daemon thread downloads leaves that directory behind.

**Test.** `test_fork_waits_for_the_imports_of_a_first_load` and `test_exit_of_a_child_keeps_the_download_of_its_parent`.
