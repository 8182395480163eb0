"""The named cases of compare.py, with their targets."""

from typing import NamedTuple

MLPERF_DCN = (
    "model.name=dcn_v2",
    "model.cross_layer_count=3",
    "model.cross_rank=512",
    "model.hidden_sizes=[1024,1024,512,256]",
)
ATTENTION = ('model={factory="benchmarks.throughput.attention_model:FeatureAttention"}',)


class Targets(NamedTuple):
    """The lowest acceptable ratios of committed samples per second."""

    torchrec: float | None = None
    checkout: float | None = None  # With release 0.2.0 as the checkout.


class Case(NamedTuple):
    workload: str  # A name of `shardembed generate`, or a job file.
    # An estimate of shardembed's samples per second. It only converts --seconds to steps.
    nominal_rate: int = 33_000
    targets: Targets = Targets()
    link_bandwidth: str = "5gbit"
    host_count: int = 4
    worker_count: int = 4
    overrides: tuple[str, ...] = ()


CASES = {
    "marketplace": Case("marketplace", 33_000, Targets(3, 1.4)),
    "marketplace_unlimited": Case("marketplace", 50_000, Targets(2.5, 1.7), "none"),
    "multihot": Case("multihot", 100_000, Targets(2.5, 1.7)),
    "uniform": Case("uniform", 28_000, Targets(2.5, 1.3)),
    "mixed": Case("mixed", 90_000, Targets(2)),
    "long_bags": Case("long_bags", 45_000, Targets(2)),
    "low_skew": Case("low_skew", 70_000, Targets(2)),
    "narrow": Case("narrow", 140_000, Targets(2)),
    "tapered": Case("tapered", 120_000, Targets(2)),
    "mlp": Case("marketplace", 8_000, Targets(2.5, 1.6), overrides=("model.name=mlp",)),
    "dcn_v2": Case("multihot", 10_000, Targets(1.5, 1.3), overrides=MLPERF_DCN),
    "attention": Case("multihot", 22_000, Targets(1.5, 1.3), overrides=ATTENTION),
    "one_worker": Case(
        "marketplace", 8_000, Targets(1.8, 1.4), "none", 1, 1, ("training.batch_size=256",)
    ),
    "one_host": Case("marketplace", 70_000, Targets(None, 1.5), "none", 1, 16),
}
# The geometric mean of these cases has targets of its own.
SHAPE_NAMES = ("mixed", "long_bags", "low_skew", "narrow", "tapered")
SHAPE_TARGETS = Targets(3, 1.6)
CASE_GROUPS = {"all": tuple(CASES), "shapes": SHAPE_NAMES}
