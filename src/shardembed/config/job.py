"""The schema of the job file."""

from functools import cached_property
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field

from shardembed.config.table_source import InputSources
from shardembed.config.transforms import Transform, resolve_transforms

PositiveInt = Annotated[int, Meta(gt=0)]
NonNegativeInt = Annotated[int, Meta(ge=0)]
PositiveFloat = Annotated[float, Meta(gt=0)]
NonNegativeFloat = Annotated[float, Meta(ge=0)]

Pooling = Literal["sum", "mean", "none"]
Sharding = Literal["table_wise", "row_wise", "column_wise", "row_column_wise", "replicated"]
Scheme = Literal["dedup", "pooled"]
Route = Literal["direct", "host", "grid"]
Auto = Literal["auto"]
Schedule = Literal["constant", "linear", "cosine"]
SparseOptimizerName = Literal["sgd", "adagrad", "rowwise_adagrad", "adam", "ftrl"]
SequenceNulls = Literal["keep", "drop", "unrecorded"]

# A step's gradient quantization coarsens with its longest bag. See journal/design/long-bags.md.
MAX_BAG_LENGTH = 2**20
MAX_ROW_COUNT = 2**40
MAX_EMBEDDING_DIM = 2**14
# A key of a dynamic table has one of the consecutive rows of its bucket.
BUCKET_ROW_COUNT = 128
# The keys of [data] that describe files. The others are part of the model.
FORMAT_KEYS = (
    "format",
    "directory_format",
    "delimiter",
    "header",
    "quoting",
    "backslash_escapes",
    "check_quotes",
    "column_names",
    "list_separator",
)
FUNCTION_PATTERN = r"[\w.]+:[\w.]+"

SamplingRate = Annotated[float, Meta(ge=1e-6, le=1)]
# The update kernels compute in float32.
OptimizerTerm = Annotated[float, Meta(ge=0, le=1e30)]
BagLength = Annotated[int, Meta(gt=0, le=MAX_BAG_LENGTH)]


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A section of the job file."""


class SequenceGroup(Section, frozen=True, kw_only=True):
    """An entry of `[[data.sequences]]`: parallel lists, which have one length in each row."""

    name: str
    max_length: BagLength
    features: tuple[str, ...] = ()  # Lists of IDs, which tables look up.
    dense_features: tuple[str, ...] = ()  # Lists of numbers.

    @property
    def column_names(self) -> tuple[str, ...]:
        return (*self.features, *self.dense_features)

    @property
    def value_count(self) -> int:
        """The group's columns in `SampleBatch.sequence_values`."""
        return 1 + self.max_length * len(self.dense_features)


class DataConfig(Section, frozen=True, kw_only=True):
    train: InputSources
    eval: InputSources | None = None
    # The values of columns in the files that lack them.
    column_defaults: dict[str, bool | int | float | str] = {}
    label: str | tuple[str, ...] = "label"
    sample_weight: str | None = None
    # Lets a model compute user-side features once per request. It is unset because the model must
    # call `get_requests`. See journal/design/compiled-execution.md.
    request_column: Annotated[str, Meta(min_length=1)] | None = None
    # The share of the rows whose first label is 0 that `train` has kept, and that `eval` has.
    negative_sampling_rate: SamplingRate = 1.0
    eval_negative_sampling_rate: SamplingRate = 1.0
    dense_features: tuple[str, ...] = ()
    dense_transform: Literal["none", "signed_log1p"] = "none"
    transforms: tuple[Transform, ...] = ()
    sequences: tuple[SequenceGroup, ...] = ()
    # The share of the rows at the end of `train` that is held out for evaluation.
    eval_fraction: Annotated[float, Meta(gt=0, lt=1)] | None = None
    shuffle: bool = False
    shuffle_buffer_size: PositiveInt = 32768
    format: Literal["auto", "parquet", "orc", "csv", "tsv"] = "auto"
    # "auto" refuses directories that are named like those of a transactional Hive table.
    directory_format: Literal["auto", "plain"] = "auto"
    delimiter: str | None = None
    header: bool | None = None
    quoting: bool = True
    # Reads the CSV of Spark and MySQL. Off because standard CSV keeps backslashes; the listing
    # says when a file needs it. See journal/design/invalid-rows.md.
    backslash_escapes: bool = False
    check_quotes: bool = True
    column_names: tuple[str, ...] = ()
    list_separator: str | None = None
    # Reads `NA` as null in hashed tables too. It is off because `NA` is a common ID, such as a
    # country code. Turn it on for files that R has written. See journal/design/id-decoding.md.
    # Jobs stored before 0.4.0 have "unrecorded", which decodes as true.
    na_is_null: bool | Literal["unrecorded"] = False
    # Not a key of the job file. Jobs stored before 0.4.1 have "unrecorded": they hash `-0.0`, and
    # list elements such as `UUID('...')`, as text.
    id_notations: Literal["0.4.1", "unrecorded"] = "0.4.1"
    # Not a key of the job file. Jobs stored before 0.5.1 have "unrecorded": their transforms read
    # a text file's cells as bytes, and the type in each batch says whether a null is a list.
    cell_rules: Literal["0.5.1", "unrecorded"] = "0.5.1"
    # Not a key of the job file. The inputs of crosses that the training files have as lists. None
    # before those were read. See journal/design/cell-types.md.
    list_columns: tuple[str, ...] | None = None
    # Whether an element without a lookup keeps its index in a sequence. None is "keep", but refuses
    # a list in which trailing `padding_idx` elements would displace IDs beyond `max_length`. Jobs
    # stored before 0.5.0 have "unrecorded", which decodes as "drop".
    # See journal/design/id-decoding.md.
    sequence_nulls: SequenceNulls | None = None
    # Lets a job pass a few corrupt rows. 0 by default, because an invalid row usually means a wrong
    # job file; raise it after reading the error. See journal/design/invalid-rows.md.
    max_invalid_rows: NonNegativeInt = 0
    # Lets a warm start train on its ancestors' files. Off because a retry would then train on them
    # twice. Turn it on for a window or a second stage. See journal/design/publication.md.
    allow_repeated_files: bool = False

    @property
    def label_names(self) -> tuple[str, ...]:
        return (self.label,) if isinstance(self.label, str) else self.label

    @property
    def dense_sequence_names(self) -> list[str]:
        return [name for group in self.sequences for name in group.dense_features]

    @property
    def sequence_value_count(self) -> int:
        return sum(group.value_count for group in self.sequences)

    @property
    def has_sample_weights(self) -> bool:
        rates = (self.negative_sampling_rate, self.eval_negative_sampling_rate)
        return bool(self.sample_weight) or rates != (1, 1)

    def get_sampling_rate(self, is_evaluation: bool) -> float:
        has_own_files = is_evaluation and not self.eval_fraction
        return self.eval_negative_sampling_rate if has_own_files else self.negative_sampling_rate

    @property
    def has_current_cell_rules(self) -> bool:
        return self.cell_rules != "unrecorded"

    @property
    def has_header(self) -> bool:
        return not self.column_names if self.header is None else self.header


class TrainingConfig(Section, frozen=True, kw_only=True):
    batch_size: PositiveInt = 4096
    micro_batch_size: PositiveInt = 64
    # "auto" interleaves only for a model that mixes samples. See journal/design/sample-mixing.md.
    micro_batch_order: Literal[Auto, "consecutive", "interleaved"] = "auto"
    epochs: PositiveInt = 1
    max_steps: NonNegativeInt | None = None
    warmup_steps: NonNegativeInt = 0
    lr_schedule: Schedule = "constant"
    max_gradient_norm: PositiveFloat | None = None
    # Gives PyTorch the same bits on all x86 CPUs. It is off because it slows PyTorch's matrix
    # products; turn it on for hosts of different CPU types. See journal/design/arithmetic.md.
    portable_arithmetic: bool = False
    # Rounds rows as read, pooled vectors and their gradients to this many bits per value. 16 sends
    # about 35% fewer bytes. It is unset because it changes the model's bits; set it when the link
    # limits a job. See journal/design/exchange-bits.md.
    exchange_bits: Annotated[int, Meta(ge=4, le=23)] | None = None
    # Equal for all attempts of one run, such as a scheduler's logical date.
    run_name: Annotated[str, Meta(min_length=1, max_length=200)] | None = None
    deadline: str | None = None
    stop_at_deadline: bool = False
    # Training stops this long before `deadline`. It is required with `stop_at_deadline`.
    deadline_reserve_seconds: NonNegativeFloat | None = None


class ModelConfig(Section, frozen=True, kw_only=True):
    name: Literal["deepfm", "mlp", "dlrm", "dcn_v2"] | None = None
    factory: str | None = None
    kwargs: dict[str, Any] = {}
    loss: str | None = None
    # The labels that are served without a sigmoid. It is required with `loss`.
    raw_outputs: tuple[str, ...] | None = None
    # "auto" traces the user's code. Set "eager" for code that branches on the values of tensors:
    # each load then needs it. See journal/design/model-identity.md.
    # "auto" also compiles the training passes of a large job.
    # See journal/design/compiled-execution.md.
    execution: Literal["auto", "compiled", "traced", "eager"] = "auto"
    # "bfloat16" rounds the operands of training's matrix products, so a wide model's passes take
    # 60% of the time. It is off because it changes every gradient and needs AVX512-BF16. Turn it on
    # if products dominate and an evaluation shows equal quality.
    # See journal/design/pytorch-products.md.
    precision: Literal["float32", "bfloat16"] = "float32"
    # What may differ in a model without a graph: `$VARIABLE`, a file, or a constant that a refusal
    # names. Each may be a glob pattern.
    ignored_constants: tuple[str, ...] = ()
    # Buffers that no pass changes, to store in their own dtype. Set it for a warm start with values
    # that float32 cannot hold.
    exact_buffers: tuple[str, ...] = ()
    group_count: PositiveInt = 8
    hidden_sizes: tuple[PositiveInt, ...] = (256, 128)
    bottom_sizes: tuple[PositiveInt, ...] = (128,)
    cross_layer_count: PositiveInt = 3
    cross_rank: PositiveInt = 64

    @property
    def resolved_name(self) -> str:
        """`factory`, or the name of the built-in model."""
        return self.factory or self.name or "deepfm"

    @property
    def is_traced(self) -> bool:
        return bool(self.factory or self.loss) and self.execution != "eager"

    @property
    def is_eager(self) -> bool:
        return bool(self.factory or self.loss) and self.execution == "eager"

    @property
    def may_compile(self) -> bool:
        """Whether `execution` lets a program replace PyTorch's training passes."""
        return self.execution in ("auto", "compiled") and not self.has_own_kernels

    @property
    def has_own_kernels(self) -> bool:
        """Whether the model runs in kernels on the CPU, and not in PyTorch."""
        return self.factory is None and self.name in (None, "deepfm", "mlp")


# With `omit_defaults`, a new key of these two sections changes no stored run key.
class ParameterGroup(Section, frozen=True, kw_only=True, omit_defaults=True):
    """Overrides of [optimizer.dense] and [training] for the dense parameters that match."""

    pattern: Annotated[str, Meta(min_length=1)]
    lr: NonNegativeFloat | None = None
    eps: PositiveFloat | None = None
    betas: tuple[float, float] | None = None
    weight_decay: NonNegativeFloat | None = None
    warmup_steps: NonNegativeInt | None = None
    lr_schedule: Schedule | None = None


class TableOptimizer(Section, frozen=True, kw_only=True, omit_defaults=True):
    """Overrides of [optimizer.sparse] for one table."""

    name: SparseOptimizerName | None = None
    lr: NonNegativeFloat | None = None
    eps: PositiveFloat | None = None
    betas: tuple[float, float] | None = None
    initial_accumulator_value: OptimizerTerm | None = None
    l1: OptimizerTerm | None = None
    l2: OptimizerTerm | None = None


class OptimizerConfig(Section, frozen=True, kw_only=True):
    name: Literal[SparseOptimizerName, "adamw"]
    lr: NonNegativeFloat = 0.001
    eps: PositiveFloat = 1e-8
    betas: tuple[float, float] = (0.9, 0.999)
    # None is the default of `torch.optim`: 0.01 for AdamW, otherwise 0.
    weight_decay: NonNegativeFloat | None = None
    # Damps the first updates of rare rows: 1e-6 gained 0.003 AUC on `demo`. It is 0, as in
    # `torch.optim`, because the best value depends on the gradients.
    # See journal/design/optimizers.md.
    initial_accumulator_value: OptimizerTerm = 0.0
    l1: OptimizerTerm = 0.0
    l2: OptimizerTerm = 0.0
    groups: tuple[ParameterGroup, ...] = ()

    @property
    def is_adam(self) -> bool:
        return self.name in ("adam", "adamw")


class OptimizersConfig(Section, frozen=True, kw_only=True):
    sparse: OptimizerConfig = OptimizerConfig(name="rowwise_adagrad")
    dense: OptimizerConfig = OptimizerConfig(name="adam")


class CommitConfig(Section, frozen=True, kw_only=True):
    interval_seconds: Auto | PositiveFloat = "auto"
    interval_steps: PositiveInt | None = None
    url: str | None = None
    redundancy: Literal["auto", "copies", "parity"] = "auto"
    # The copy-on-write buffer, relative to a host's shards. About a fifth of the rows are updated
    # before a commit has read them. With a smaller buffer, steps wait for the commit.
    buffer_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.25
    # Lets a recovery undo a step whose updates had begun. "auto" means true. False saves 1% on a
    # slow link and up to 8% on a fast one, but about half of all broken connections and stopped
    # workers, and a few killed workers, then cost a rollback. See journal/design/killed-workers.md.
    pre_images: Auto | bool = "auto"
    # The interval of snapshots to the local disk, or 0 for none.
    # See journal/design/local-snapshots.md.
    local_snapshot_seconds: Auto | NonNegativeFloat = "auto"


class PlanConfig(Section, frozen=True, kw_only=True):
    sharding: Literal[Auto, Sharding] = "auto"
    scheme: Literal[Auto, Scheme] = "auto"
    # "auto" never chooses "direct", whose deduplication per worker sends more bytes.
    # Use it only as the baseline of a comparison. See journal/design/exchange-choices.md.
    route: Literal[Auto, Route] = "auto"
    hot_rows: Auto | NonNegativeInt = "auto"
    round_count: Auto | PositiveInt = "auto"
    packing: Auto | bool = "auto"
    relocation: Auto | bool = "auto"
    # Sends rows that the previous step does not update during that step, for 2% more CPU time. It
    # gained 6% to 9% on 16 hosts without relocation and nothing with it, so "auto" is off with
    # relocation and on few hosts. See journal/design/lookahead.md.
    early_replies: Auto | bool = "auto"


class WarmStartConfig(Section, frozen=True, kw_only=True):
    path: str
    # "auto" refuses to load dense tensors whose features or labels have changed their index.
    dense_tensors: Literal[Auto, "load", "initialize"] = "auto"
    check_rollback: bool = True  # Whether publication waits until `path` shows no rollback.
    # Columns that have the export's values, although a transform was added, removed or redirected.
    equivalent_columns: tuple[str, ...] = ()


class EvaluationConfig(Section, frozen=True, kw_only=True):
    # Shows quality during training, also in TensorBoard. It is off because training pauses for each
    # evaluation. Set it for a long job with few evaluation samples.
    # See journal/design/evaluation.md.
    interval_steps: PositiveInt | None = None
    group_column: Annotated[str, Meta(min_length=1)] | None = None


def get_masked_name(name: str, mask: str | None) -> str:
    return name if mask is None else f"{name}|{mask}"


class GateMetric(Section, frozen=True, kw_only=True):
    """Either `label` and `metric`, or `function`, which returns a loss for each sample."""

    label: str | None = None
    metric: Literal["log_loss", "auc", "grouped_auc", "rmse", "mae"] | None = None
    function: str | None = None
    mask: str | None = None  # A label. The samples in which it is 0 do not count.

    @property
    def masked_label(self) -> str:
        """The key in `EvaluationResult.labels`."""
        return get_masked_name(str(self.label), self.mask)

    @property
    def name(self) -> str:
        return get_masked_name(self.function or f"{self.metric} of {self.label}", self.mask)

    @property
    def is_auc(self) -> bool:
        return self.metric in ("auc", "grouped_auc")


class ExportConfig(Section, frozen=True, kw_only=True):
    # Empty selects the labels' log losses, which only a job without `model.loss` may do.
    gate_metrics: tuple[GateMetric, ...] = ()
    # A fraction of the warm start's value of each gate metric, or of 1 minus an AUC.
    max_log_loss_increase: Literal["off"] | NonNegativeFloat = 0.02
    # The fraction of its AUC above 0.5 that the warm start may lose on this job's evaluation data.
    max_data_shift: Literal["off"] | PositiveFloat = 0.5
    # The exports that the output keeps for `rollback`, including the published one.
    keep_count: PositiveInt = 3
    # Limits of the training input, relative to that of the warm start's job.
    max_label_rate_change: Literal["off"] | NonNegativeFloat = 0.3
    max_coverage_drop: Literal["off"] | Annotated[float, Meta(ge=0, le=1)] = 0.5
    min_sample_ratio: Literal["off"] | NonNegativeFloat = 0.1
    # The labels and features to which those limits do not apply.
    unchecked_columns: tuple[str, ...] = ()

    @property
    def checks_input(self) -> bool:
        limits = {self.max_label_rate_change, self.max_coverage_drop, self.min_sample_ratio}
        return self.max_log_loss_increase != "off" and limits != {"off"}


class TrackingConfig(Section, frozen=True, kw_only=True):
    experiment: Annotated[str, Meta(min_length=1)]
    url: str | None = None  # Of the MLflow server. None is that of MLFLOW_TRACKING_URI.


class FeatureConfig(Section, frozen=True, kw_only=True):
    """Overrides for one feature of a table."""

    pooling: Pooling | None = None
    max_length: BagLength | None = None
    weight_column: str | None = None


class TableConfig(Section, frozen=True, kw_only=True):
    name: str
    num_embeddings: Annotated[int, Meta(gt=0, le=MAX_ROW_COUNT)]
    embedding_dim: Annotated[int, Meta(gt=0, le=MAX_EMBEDDING_DIM)]
    feature_names: tuple[str, ...] = ()
    features: dict[str, FeatureConfig] = {}
    pooling: Pooling = "sum"
    max_length: BagLength | None = None
    hash: bool = False
    # Gives each ID a row of its own, and makes `num_embeddings` a capacity. Off because bounded
    # integer IDs need no directory. Turn it on instead of `hash`.
    # See journal/design/dynamic-tables.md.
    dynamic: bool = False
    # The occurrences after which an ID gets a row. Raise it if IDs that occur once fill the table.
    admission_threshold: Annotated[int, Meta(ge=1, le=16)] = 1
    eviction_policy: Literal["lru", "none"] = "lru"
    # An unused ID loses its row after this many steps, across warm starts. 0 disables it, because
    # LRU frees rows as they are needed. Set it if an old vector is worse than none.
    ttl_steps: Annotated[int, Meta(ge=0, le=2**30)] = 0
    # An ID, before hashing, that means no lookup. A negative value is not counted from the end.
    padding_idx: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] | str | None = None
    # Makes `None`, `true`, `7.00` and `[1, 2]` ordinary string IDs. Off because one value then
    # selects different rows from different file formats. Turn it on for a table whose real IDs have
    # these forms. See journal/design/id-decoding.md.
    # Tables stored before 0.3.0 have "unrecorded", which selects the rules of those releases.
    verbatim_ids: bool | Literal["unrecorded"] = False
    # "block16" stores a weight in 16.25 bits, which nearly halves a row in memory and on
    # the links. Off because it rounds every update. Turn it on if memory or links limit the job.
    # See journal/design/block16.md.
    weight_dtype: Literal["float32", "block16"] = "float32"
    lr: NonNegativeFloat | None = None
    optimizer: SparseOptimizerName | TableOptimizer | None = None
    frozen: bool = False
    initializer: Literal["uniform", "normal", "constant"] = "uniform"
    initializer_scale: float = 0.01
    # None selects the value in [plan].
    sharding: Literal[Auto, Sharding] | None = None
    scheme: Literal[Auto, Scheme] | None = None
    route: Literal[Auto, Route] | None = None
    hot_rows: Auto | NonNegativeInt | None = None

    @property
    def has_keys(self) -> bool:
        """Whether an ID is any string or 64-bit integer, instead of a row index."""
        return self.hash or self.dynamic

    @property
    def row_count(self) -> int:
        """`num_embeddings`, which for a dynamic table is rounded up to whole buckets."""
        return self.num_embeddings + -self.num_embeddings % BUCKET_ROW_COUNT * self.dynamic


class Feature(Struct, frozen=True):
    """One input column looked up in one table. A column that feeds two tables is two features."""

    name: str
    table_index: int
    embedding_dim: int
    pooling: Pooling
    max_length: int | None
    weight_column: str | None

    @property
    def is_per_id(self) -> bool:
        """Whether the dense model receives one vector per ID instead of one sum per bag."""
        return self.pooling == "none" or self.weight_column is not None


class Job(Section, frozen=True, kw_only=True, dict=True):
    """A validated job. Paths are absolute. `msgspec` round-trips it between processes."""

    data: DataConfig
    tables: tuple[TableConfig, ...]
    seed: NonNegativeInt = 0
    training: TrainingConfig = field(default_factory=TrainingConfig)
    model: ModelConfig = field(default_factory=ModelConfig)
    optimizer: OptimizersConfig = field(default_factory=OptimizersConfig)
    commit: CommitConfig = field(default_factory=CommitConfig)
    plan: PlanConfig = field(default_factory=PlanConfig)
    warm_start: WarmStartConfig | None = None
    evaluation: EvaluationConfig = field(default_factory=EvaluationConfig)
    export: ExportConfig = field(default_factory=ExportConfig)
    tracking: TrackingConfig | None = None
    # The directory of the job file. `model.factory` and `model.loss` are imported relative to it.
    base_directory: str = "."

    @cached_property
    def features(self) -> tuple[Feature, ...]:
        """All features, ordered by table and then by `feature_names`."""
        group_lengths = {name: x.max_length for x in self.data.sequences for name in x.features}
        return tuple(
            Feature(
                name=name,
                table_index=table_index,
                embedding_dim=table.embedding_dim,
                pooling=override.pooling or ("none" if group_length else table.pooling),
                max_length=override.max_length or group_length or table.max_length,
                weight_column=override.weight_column,
            )
            for table_index, table in enumerate(self.tables)
            for name in table.feature_names or (table.name,)
            for override in [table.features.get(name, FeatureConfig())]
            for group_length in [override.pooling in (None, "none") and group_lengths.get(name)]
        )

    @cached_property
    def dynamic_table_indices(self) -> list[int]:
        return [index for index, table in enumerate(self.tables) if table.dynamic]

    @cached_property
    def masked_feature_indices(self) -> list[int]:
        return [index for index, feature in enumerate(self.features) if self.has_mask(feature)]

    @cached_property
    def defaulted_feature_names(self) -> list[str]:
        """The sparse and dense features that depend on the `default` of a transform."""
        data, names = self.data, set[str]()
        for transform in data.transforms:
            if transform.default is not None or not names.isdisjoint(transform.input_names):
                names.add(transform.name)
        features = (
            *(x.name for x in self.features),
            *data.dense_features,
            *data.dense_sequence_names,
        )
        return sorted(names.intersection(features))

    def has_mask(self, feature: Feature) -> bool:
        """Return whether `feature` is a sequence in which a null element keeps its index."""
        return feature.pooling == "none" and self.data.sequence_nulls in (None, "keep")

    def get_column_names(self, has_labels: bool = True) -> list[str]:
        """Return the distinct input columns that the job reads."""
        return resolve_transforms(self.data.transforms, self.get_model_column_names(has_labels))[1]

    def get_model_column_names(self, has_labels: bool = True) -> list[str]:
        """Return the distinct columns that the model gets, after `data.transforms`."""
        names = [
            *((*self.data.label_names, self.data.sample_weight) if has_labels else ()),
            *self.data.dense_features,
            *self.data.dense_sequence_names,
            *(feature.name for feature in self.features),
            *(feature.weight_column for feature in self.features),
            self.data.request_column if has_labels else None,
        ]
        return [name for name in dict.fromkeys(names) if name is not None]
