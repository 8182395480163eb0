import pytest

from shardembed.errors import InvalidJobError
from tests.support.models import create_runner


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ({"hidden_sizes": [10**9]}, "model.hidden_sizes.* limit of 1048576"),
        ({"hidden_sizes": [8] * 1000}, "model.hidden_sizes.* limit of 256"),
        ({"hidden_sizes": [17000, 17000]}, r"\[17000, 17000\].*reduce model.hidden_sizes"),
        ({"name": "dlrm", "bottom_sizes": [17000, 17000]}, "more than .* parameters"),
        ({"name": "deepfm", "group_count": 10**9}, "model.group_count"),
        ({"name": "dcn_v2", "cross_layer_count": 10**9}, "model.cross_layer_count"),
        ({"name": "dcn_v2", "cross_rank": 10**9}, "model.cross_rank"),
    ],
)
def test_oversized_builtin_model_is_refused(tmp_path, model, message):
    with pytest.raises(InvalidJobError, match=message):
        create_runner(tmp_path, model=model)


def test_factory_beyond_the_memory_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("shardembed.models.construction.size_limit.MIN_BYTES_PER_PARAMETER", 2**30)
    with pytest.raises(InvalidJobError, match=r"Linear\.weight .* this machine's memory"):
        create_runner(tmp_path, "LinearModel", {"kwargs": {"width": 10000}})


def test_model_beyond_the_cgroup_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "shardembed.models.construction.size_limit.read_memory_limit", lambda: 2**30
    )
    with pytest.raises(InvalidJobError, match=r"\[10000, 10000\].* cgroups"):
        create_runner(tmp_path, model={"hidden_sizes": [10000, 10000]})
