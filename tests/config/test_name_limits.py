import pytest

from shardembed.config.loader import build_job
from shardembed.errors import InvalidJobError

FEATURES = {"feature_names": ["f{1..60000}"]}


@pytest.mark.parametrize(
    ("document", "message"),
    [
        ({"tables": [{"name": "t{1..60000}"} | FEATURES]}, "feature_names, over all tables"),
        ({"tables": [{"name": "t{1..60000}"}], "table_defaults": FEATURES}, "feature_names, over"),
        ({"tables": [{"name": "t{1..60000}"}] * 1000}, "tables.name, over all tables"),
        ({"data": {"dense_features": ["d{1..60000}"] * 1000}}, "more than 100000 names"),
        ({"tables": [{"name": "t{1..9}_{1..9}"}]}, "more than one range"),
        ({"tables": [{"name": "t{1..{1..9}}"}]}, "more than one range"),
    ],
)
def test_ranges_that_multiply_are_refused(document, message):
    with pytest.raises(InvalidJobError, match=message):
        build_job(document, ".")
