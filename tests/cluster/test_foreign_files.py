"""A state directory may be the root of a volume on which the user has files."""


def test_files_of_the_user_remain_in_every_subdirectory(harness):
    harness.write_job(8)
    names = ("etcd.db", "a.record", "1.attempt", "0123abcd-c000001-g1-h0-0123abcd.full")
    paths = [
        harness.state_directory / "host-0" / directory / name
        for directory in ("commits", "snapshots", "listing")
        for name in names
    ]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("a file of the user")
    harness.check_result(harness.start_train(1))
    assert [path for path in paths if not path.exists()] == []
