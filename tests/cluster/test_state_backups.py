import shutil


def test_verify_fails_a_copy_whose_database_is_ahead_of_its_files(harness):
    harness.write_job(12)
    backup = harness.directory / "backup"
    harness.start_train(1, "--set=training.max_steps=4").wait_for_exit()
    shutil.copytree(harness.state_directory, backup)
    harness.start_command("verify", backup).wait_for_exit()
    harness.start_train(1, "--set=training.max_steps=8").wait_for_exit()
    for path in backup.glob("metadata.sqlite*"):
        path.unlink()
    for path in harness.state_directory.glob("metadata.sqlite*"):
        shutil.copy(path, backup)
    message = harness.start_command("verify", backup).wait_for_exit(1).stderr
    assert "metadata.sqlite" in message and "step 8" in message

    for path in backup.glob("metadata.sqlite*"):  # The remedy that the message names.
        path.unlink()
    harness.start_command("verify", backup).wait_for_exit()
    harness.state_directory = backup
    harness.check_result(harness.start_train(1))


def test_directory_of_an_agent_is_not_taken_for_that_of_train(harness, etcd):
    harness.write_job(8)
    harness.start_agent("agent", etcd, 1, "--set=training.max_steps=4").wait_for_exit()
    root, harness.state_directory = harness.state_directory, harness.state_directory / "agent"
    assert "host-0" in harness.start_train(1).wait_for_exit(2).stderr

    harness.state_directory.rename(root / "host-0")  # The remedy that the message names.
    harness.state_directory = root
    harness.check_result(harness.start_train(1))
    assert harness.read_events("training_started")[-1]["step"] == 4

    harness.state_directory = root.parent
    assert "host-0" in harness.start_agent(root.name, etcd, 1).wait_for_exit(2).stderr
