"""Settings that give the tables and the dense parameters of one job different optimizers."""

FTRL = {"name": "ftrl", "l1": 0.002, "l2": 0.1, "initial_accumulator_value": 1e-4}
# The first four can be relocated. They differ in their state width or only in a setting.
TABLE_OPTIMIZERS = [
    None,
    "sgd",
    {"initial_accumulator_value": 0.01},
    {"eps": 0.1},
    FTRL,
    "adam",
    {"name": "adagrad", "initial_accumulator_value": 0.01},
]
# For the built-in `mlp` with one hidden layer, whose last weight is in no group.
DENSE_GROUPS = [
    {"pattern": "*.bias", "lr": 0.03, "weight_decay": 0.0, "warmup_steps": 3},
    {"pattern": "mlp.0.*", "lr": 0.002, "lr_schedule": "cosine"},
]


def list_mixed_tables(width, row_count=128, **settings):
    table = {"num_embeddings": row_count, "embedding_dim": width} | settings
    return [
        table | {"name": f"table_{index}", "optimizer": optimizer}
        for index, optimizer in enumerate(TABLE_OPTIMIZERS)
    ]


def build_grouped_optimizer(name="adamw"):
    return {"dense": {"name": name, "lr": 0.01, "weight_decay": 0.1, "groups": DENSE_GROUPS}}
