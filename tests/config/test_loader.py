import msgspec
import pytest

from shardembed.config.identity import check_same_arithmetic, describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError

MINIMAL_JOB = """
[data]
train = "train/*.parquet"

[[tables]]
name = "item"
num_embeddings = 10
embedding_dim = 4
"""


@pytest.fixture
def load(tmp_path):
    def load_text(*overrides, text=MINIMAL_JOB):
        (tmp_path / "job.toml").write_text(text, encoding="utf-8")
        return load_job(tmp_path / "job.toml", overrides)

    return load_text


def test_paths_are_relative_to_the_job_file(load, tmp_path):
    job = load('data.eval=["../a", "s3://b/c"]', "commit.url=commits", "warm_start.path=/model")
    assert job.data.train == f"{tmp_path}/train/*.parquet"
    assert job.data.eval == (f"{tmp_path.parent}/a", "s3://b/c")
    assert (job.commit.url, job.warm_start.path) == (f"{tmp_path}/commits", "/model")
    assert job.base_directory == str(tmp_path)


def test_removed_setting_that_never_affected_the_model_is_ignored(load):
    assert load("commit.undo_fraction=1") == load()


def test_job_survives_serialization(load):
    job = load("tables.item.features.item.max_length=3", "data.label=['a', 'b']")
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(job), type=Job) == job


def test_byte_order_mark_and_windows_line_ends(load):
    assert load(text="\ufeff" + MINIMAL_JOB.replace("\n", "\r\n")) == load()


def test_overrides_are_toml_values_or_strings(load):
    job = load(
        "seed=7",
        "plan.route=grid",
        "optimizer.sparse.lr=1",
        "data.delimiter=;",
        "tables.item.hash=true",
        "training.deadline=2030-01-02T03:04:05Z",
    )
    assert (job.seed, job.plan.route, job.data.delimiter) == (7, "grid", ";")
    assert (job.optimizer.sparse.name, job.optimizer.sparse.lr) == ("rowwise_adagrad", 1.0)
    assert job.tables[0].hash
    assert job.training.deadline == "2030-01-02T03:04:05+00:00"


def test_table_defaults_and_name_ranges(load):
    text = """
    data = { train = "a", dense_features = ["x", "d{08..10}"] }
    table_defaults = { num_embeddings = 5, embedding_dim = 8 }
    tables = [{ name = "C{1..3}" }, { name = ["a", "b"], embedding_dim = 2 }]
    """
    job = load("tables.C2.num_embeddings=9", "tables.*.hash=true", text=text)
    assert job.data.dense_features == ("x", "d08", "d09", "d10")
    sizes = [(table.name, table.num_embeddings, table.embedding_dim) for table in job.tables]
    assert sizes == [("C1", 5, 8), ("C2", 9, 8), ("C3", 5, 8), ("a", 5, 2), ("b", 5, 2)]
    assert all(table.hash for table in job.tables)


@pytest.mark.parametrize(
    ("override", "fragments"),
    [
        ("training.batchsize=1", ["training.batchsize", "'batch_size'?"]),
        ("optimiser.dense.lr=1", ["optimiser", "'optimizer'?"]),
        ("tables.item.embeding_dim=1", ["tables.item.embeding_dim", "'embedding_dim'?"]),
        ("table_defaults.hashed=true", ["table_defaults.hashed", "'hash'?"]),
        ("tables.item.features.item.maxlength=1", ["'max_length'?"]),
        ("warm_start.pth=a", ["'path'?"]),
        ("tables.itm.hash=true", ["'itm'", "'item'?"]),
        ("tables.item.features.itm.pooling=sum", ["features.itm", "'item'?"]),
        ("plan.sharding=rowwise", ["plan.sharding = 'rowwise'", "'row_wise'?"]),
        ("model.name=transformer", ["model.name", "'deepfm'"]),
        ("training.batch_size=0", ["training.batch_size = 0"]),
        ("training.batch_size=3000000000", ["training.batch_size", "limit"]),
        ("tables.item.num_embeddings=many", ["tables.item.num_embeddings = 'many'"]),
        ("tables.item.max_length=2000000", ["tables.item.max_length = 2000000", "1048576"]),
        ("tables.item.name=__dense__", ["reserved"]),
        ("tables.item.feature_names=['a', 'a']", ["feature_names", "'a' 2 times"]),
        ("tables.item.feature_names=['a{1..999999}']", ["range"]),
        ("optimizer.dense.lr=inf", ["optimizer.dense.lr", "finite"]),
        ("optimizer.dense.betas=[0.9, 1.0]", ["optimizer.dense.betas"]),
        ("optimizer.dense.name=rowwise_adagrad", ["optimizer.dense.name"]),
        ("data.label=item", ["'item'", "label and a feature"]),
        ("data.train=[]", ["data.train"]),
        ("data.header=false", ["data.column_names"]),
        ("data.delimiter=\\t", ["data.delimiter", "double quotes"]),
        ("model.factory=build", ["package.module:function"]),
        ("training.stop_at_deadline=true", ["training.deadline"]),
        ("plan={relocation=true,route='direct'}", ["plan.relocation", "plan.route", '"direct"']),
        ("seed", ["section.key=value"]),
        ("data.train.x=1", ["train is not a section"]),
    ],
)
def test_invalid_setting_is_named(load, override, fragments):
    with pytest.raises(InvalidJobError) as error:
        load(override)
    for fragment in ["job.toml", *fragments]:
        assert fragment in str(error.value)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[data", "not a valid TOML"),
        ("", "Missing required key data"),
        ('[data]\ntrain = "a"', "at least one"),
        (MINIMAL_JOB.replace("[[tables]]", "[tables]"), "double brackets"),
        (MINIMAL_JOB.replace("embedding_dim = 4", ""), "tables.item: Missing .* embedding_dim"),
        (MINIMAL_JOB.replace('"item"', '["item", "item"]'), "'item' 2 times"),
    ],
)
def test_invalid_file(load, text, message):
    with pytest.raises(InvalidJobError, match=message):
        load(text=text)


def test_missing_file(tmp_path):
    with pytest.raises(InvalidJobError, match=r"absent\.toml"):
        load_job(tmp_path / "absent.toml")


def test_operational_settings_may_change_on_resume(load):
    changed = load(
        "training.epochs=3",
        "training.max_steps=9",
        "training.deadline=06:00",
        "plan.scheme=pooled",
        "tables.item.sharding=row_wise",
        "tables.item.feature_names=['item']",
        "commit.interval_steps=1",
        "data.train=/mounted/elsewhere",
    )
    assert describe_arithmetic(changed) == describe_arithmetic(load())


@pytest.mark.parametrize(
    "override",
    [
        "seed=2",
        "data.shuffle=true",
        "data.dense_transform=signed_log1p",
        "training.micro_batch_size=32",
        "optimizer.dense.lr=0.5",
        "model.hidden_sizes=[3]",
        "tables.item.num_embeddings=11",
        "tables.item.hash=true",
        "tables.item.lr=0.0",
        "tables.item.features={item={max_length=2}}",
    ],
)
def test_changed_arithmetic_is_refused_by_name(load, override):
    descriptions = [describe_arithmetic(load()), describe_arithmetic(load(override))]
    for stored, current in (descriptions, descriptions[::-1]):
        with pytest.raises(InvalidJobError, match=f"^{override.partition('=')[0]} is"):
            check_same_arithmetic(stored, current)


@pytest.mark.parametrize("name", ["user.item", '"user.item"', "*"])
def test_override_names_a_table_and_a_feature_with_dots(load, name):
    text = MINIMAL_JOB.replace('"item"', '"user.item"')
    overrides = [f"tables.{name}.hash=true", f"tables.{name}.features.user.item.max_length=3"]
    (table,) = load(*overrides, text=text).tables
    assert table.hash and table.features["user.item"].max_length == 3


@pytest.mark.parametrize("key", ["training.epochs", "commit.interval_steps"])
def test_integer_beyond_64_bits_is_refused(load, key):
    with pytest.raises(InvalidJobError, match=f"{key} = {2**64} exceeds"):
        load(f"{key}={2**64}")
