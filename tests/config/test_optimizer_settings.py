import pytest

from shardembed.config.identity import check_same_arithmetic, describe_arithmetic
from shardembed.config.tables import build_table_layouts
from shardembed.errors import InvalidJobError
from tests.config.test_loader import MINIMAL_JOB, load  # noqa: F401

GROUPED_JOB = f"""{MINIMAL_JOB}
[[tables]]
name = "wide"
num_embeddings = 10
embedding_dim = 1
optimizer = "ftrl"

[optimizer.sparse]
lr = 0.5
l1 = 2

[[optimizer.dense.groups]]
pattern = "mlp.*"
lr_schedule = "linear"
"""


def test_table_takes_the_sparse_settings_that_its_optimizer_has(load):  # noqa: F811
    layouts = build_table_layouts(load(text=GROUPED_JOB), 1)
    assert [(x.optimizer.name, x.learning_rate, x.optimizer.l1) for x in layouts] == [
        ("rowwise_adagrad", 0.5, 0),
        ("ftrl", 0.5, 2),
        ("adam", 0.001, 0),
    ]


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ("tables.item.optimizer=ftlr", "tables.item.optimizer = 'ftlr'.*Did you mean 'ftrl'"),
        ("tables.item.optimizer=adamw", "tables.item.optimizer = 'adamw'"),
        ("tables.item.optimizer.name=adamw", "tables.item.optimizer.name = 'adamw'"),
        ("tables.item.optimizer.weight_decay=1", "Unknown key tables.item.optimizer.weight_decay"),
        ("tables.item.optimizer.l1=1", "tables.item.optimizer.l1 = 1.0 applies only to ftrl"),
        ("tables.item.optimizer.eps=inf", "tables.item.optimizer.eps = inf must be finite"),
        ("tables.item.optimizer.betas=[1,0]", "tables.item.optimizer.betas"),
        ("tables.item.optimizer.lr=1 tables.item.lr=1", "only one of tables.item.lr and"),
        ("optimizer.sparse.l2=1", "optimizer.sparse.l2 = 1.0 applies only to ftrl"),
        ("optimizer.sparse.name=ftrl optimizer.sparse.l1=-1", "optimizer.sparse.l1 = -1"),
        ("optimizer.dense.initial_accumulator_value=1", "but the optimizer is adam"),
        ("optimizer.sparse.groups=[{pattern='*'}]", "groups apply only to optimizer.dense"),
        ("optimizer.dense.groups=[{lr=1}]", "groups.0: Missing required key pattern"),
        ("optimizer.dense.groups=[{pattern='*',name='sgd'}]", "Unknown key optimizer.dense.groups"),
        ("optimizer.dense.groups=[{pattern='*',lr=inf}]", "groups.0.lr = inf must be finite"),
        ("optimizer.dense.groups=[{pattern='*',betas=[1,0]}]", "groups.0.betas"),
    ],
)
def test_invalid_setting_is_named(load, overrides, message):  # noqa: F811
    with pytest.raises(InvalidJobError, match=message):
        load(*overrides.split())


@pytest.mark.parametrize(
    ("override", "setting"),
    [
        ("tables.item.optimizer=sgd", "tables.item.optimizer"),
        ("tables.wide.optimizer={name='ftrl',l2=1}", "tables.wide.optimizer"),
        ("optimizer.sparse.initial_accumulator_value=1", "optimizer.sparse.initial_accumulator"),
        ("optimizer.dense.groups=[]", "optimizer.dense.groups"),
        ("training.epochs=2", "training.epochs"),  # The group's schedule ends at the last step.
    ],
)
def test_resume_refuses_a_change(load, override, setting):  # noqa: F811
    jobs = (load(text=GROUPED_JOB), load(override, text=GROUPED_JOB))
    with pytest.raises(InvalidJobError, match=f"^{setting}"):
        check_same_arithmetic(*map(describe_arithmetic, jobs))


def test_default_values_add_nothing_to_the_run_key(load):  # noqa: F811
    settings = describe_arithmetic(load())
    assert "optimizer" not in settings["tables.item"]
    keys = {key.rpartition(".")[2] for key in settings if key.startswith("optimizer.")}
    assert keys == {"name", "lr", "eps", "betas", "weight_decay"}


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ("table_defaults.optimizer=adam tables.item.optimizer.lr=2", ("adam", 2, 0)),
        ("table_defaults.optimizer={name='ftrl',l1=1} tables.item.optimizer.lr=2", ("ftrl", 2, 1)),
        ("table_defaults.optimizer={name='ftrl',l1=1} tables.item.optimizer=sgd", ("sgd", 1e-3, 0)),
        ("tables.item.optimizer=ftrl tables.item.optimizer.l1=1", ("ftrl", 1e-3, 1)),
    ],
)
def test_one_key_keeps_the_optimizer_of_a_table(load, overrides, expected):  # noqa: F811
    layout = build_table_layouts(load(*overrides.split()), 1)[0]
    assert (layout.optimizer.name, layout.learning_rate, layout.optimizer.l1) == expected
