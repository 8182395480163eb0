"""Which directories below a location have its commit."""

import pytest

from shardembed.checkpoint.reader import find_stores

HEAD_NAME = "0123abcd-c000001-g1-head"


@pytest.mark.parametrize(
    ("directories", "expected"),
    [
        ([".", "commits", "experiment/commits"], ["."]),
        (["commits", "host-0/commits", "backup/commits"], ["commits", "host-0/commits"]),
        (["a/commits", "b/commits"], ["a/commits", "b/commits"]),
    ],
)
def test_subdirectory_hides_no_commit_of_the_location(tmp_path, directories, expected):
    for directory in directories:
        (tmp_path / directory).mkdir(parents=True, exist_ok=True)
        (tmp_path / directory / HEAD_NAME).touch()
    assert [store.path for store in find_stores(tmp_path)] == [tmp_path / name for name in expected]
