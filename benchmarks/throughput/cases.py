"""The named cases of compare.py, with their targets."""

from typing import NamedTuple

REQUEST_LOG = "request_log"
# After a name of `shardembed generate`: the same samples with 64-bit IDs, in dynamic tables.
DYNAMIC_SUFFIX = "_dynamic"
SHARED_HSTU = (
    'model={factory="benchmarks.throughput.models:SharedHstuRanker"}',
    "data.request_column=request_id",
)
MLPERF_DCN = (
    "model.name=dcn_v2",
    "model.cross_layer_count=3",
    "model.cross_rank=512",
    "model.hidden_sizes=[1024,1024,512,256]",
)


class Targets(NamedTuple):
    """The lowest acceptable ratios of committed samples per second."""

    torchrec: float | None = None
    checkout: float | None = None  # With release 0.4.1 as the checkout.


class Case(NamedTuple):
    workload: str  # A name of `shardembed generate`, REQUEST_LOG, or a job file.
    # An estimate of shardembed's samples per second. It only converts --seconds to steps.
    nominal_rate: int = 33_000
    targets: Targets = Targets()
    link_bandwidth: str = "5gbit"
    host_count: int = 4
    worker_count: int = 4
    overrides: tuple[str, ...] = ()


def create_model_case(workload: str, nominal_rate: int, class_name: str) -> Case:
    model = f'model={{factory="benchmarks.throughput.models:{class_name}"}}'
    return Case(workload, nominal_rate, Targets(1.5), overrides=(model,))


def create_full_host_case(workload: str, nominal_rate: int, targets: Targets) -> Case:
    return Case(workload, nominal_rate, targets, "none", 4, 8, ("training.batch_size=8192",))


MODEL_CASES = {
    "dcn": create_model_case("multihot", 12_000, "MlperfDcn"),
    "attention": create_model_case("multihot", 28_000, "FeatureAttention"),
    "din_mmoe": create_model_case(REQUEST_LOG, 40_000, "DinMmoe"),
    "hstu": create_model_case(REQUEST_LOG, 90_000, "HstuRanker"),
}
UNLIMITED_MODEL_CASES = {
    f"{name}_unlimited": case._replace(targets=Targets(1.7), link_bandwidth="none")
    for name, case in MODEL_CASES.items()
}
CASES = {
    "marketplace": Case("marketplace", 33_000, Targets(3.8)),
    "marketplace_unlimited": Case("marketplace", 50_000, Targets(2), "none"),
    "marketplace_8_workers": create_full_host_case("marketplace", 100_000, Targets(2)),
    "marketplace_dynamic": Case(f"marketplace{DYNAMIC_SUFFIX}", 33_000),
    "multihot": Case("multihot", 100_000, Targets(2)),
    "uniform": Case("uniform", 28_000, Targets(2)),
    "uniform_8_workers": create_full_host_case("uniform", 80_000, Targets(2, 2.1)),
    "mixed": Case("mixed", 90_000, Targets(2)),
    "long_bags": Case("long_bags", 45_000, Targets(2)),
    "low_skew": Case("low_skew", 70_000, Targets(2)),
    "narrow": Case("narrow", 140_000, Targets(2)),
    "tapered": Case("tapered", 120_000, Targets(2)),
    "requests": Case("requests", 90_000, Targets(2, 1.5)),
    "mlp": Case("marketplace", 8_000, Targets(2), overrides=("model.name=mlp",)),
    "dcn_v2": Case("multihot", 12_000, Targets(1.5), overrides=MLPERF_DCN),
    **MODEL_CASES,
    **UNLIMITED_MODEL_CASES,
    "hstu_shared": Case(REQUEST_LOG, 100_000, link_bandwidth="none", overrides=SHARED_HSTU),
    "one_worker": Case(
        "marketplace", 8_000, Targets(2), "none", 1, 1, ("training.batch_size=256",)
    ),
    "one_host": Case("marketplace", 70_000, Targets(), "none", 1, 16),
}
CASE_GROUPS = {
    "all": tuple(CASES),
    "shapes": ("mixed", "long_bags", "low_skew", "narrow", "tapered"),
    "models": tuple(MODEL_CASES),
    "models_unlimited": tuple(UNLIMITED_MODEL_CASES),
}
# The targets of the geometric mean over a group.
GROUP_TARGETS = {"shapes": Targets(3), "models": Targets(), "models_unlimited": Targets(2)}
