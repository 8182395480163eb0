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
