"""Conversion of Arrow data to validated sample batches."""

import ctypes
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.config.job import MAX_BAG_LENGTH, Feature, Job
from shardembed.config.suggestions import suggest_name
from shardembed.data.batch import (
    SampleBatch,
    allocate_bags,
    concatenate_batches,
    create_empty_batch,
    trim_masks,
)
from shardembed.data.decoding import columns, nested
from shardembed.data.decoding.columns import InvalidValueError, count_list_elements, format_value
from shardembed.data.decoding.ids import (
    compute_padding_key,
    convert_ids,
    convert_unrecorded_ids,
    describe_out_of_range_id,
    has_current_notations,
    has_unrecorded_rules,
    split_unrecorded_text,
)
from shardembed.data.decoding.key_columns import build_key_job, extract_keys
from shardembed.data.decoding.list_text import split_text
from shardembed.data.decoding.null_cells import NullCellResolver, list_group_sources
from shardembed.data.decoding.sequence_groups import (
    copy_last_numbers,
    get_common_lengths,
    split_sequence_values,
)
from shardembed.data.decoding.transforms import (
    ColumnTransformer,
    CrossSizeError,
    RowFlags,
    TransformError,
)
from shardembed.data.kernels import arrow_bags
from shardembed.data.kernels.bags import Bags
from shardembed.data.kernels.keys import apply_signed_log1p
from shardembed.errors import InvalidInputError

get_capsule_pointer = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)

Conversion = Callable[[pa.Array], pa.Array]
Converted = TypeVar("Converted")


class RawRows(NamedTuple):
    """Rows as the reader of a file returns them."""

    batch: pa.RecordBatch
    source: str
    first_row: int = 0
    # The line number of each row of a text file. None for typed input.
    line_numbers: NDArray[np.int64] | None = None
    # Why the only row, a record of a text file, has no values.
    parse_error: str | None = None
    # The index of each row in its file, if a table's deletes or filter exclude others.
    stored_indices: NDArray[np.int64] | None = None

    def slice_rows(self, start: int, stop: int) -> "RawRows":
        return self._replace(
            batch=self.batch[start:stop],
            first_row=self.first_row + start,
            line_numbers=None if self.line_numbers is None else self.line_numbers[start:stop],
            stored_indices=None if self.stored_indices is None else self.stored_indices[start:stop],
        )

    def describe_error(self, index: int, subject: str, problem: str) -> InvalidInputError:
        line = "" if self.line_numbers is None else f" (line {self.line_numbers[index]})"
        row = self.first_row + index if self.stored_indices is None else self.stored_indices[index]
        return InvalidInputError(f"{self.source}, row {row}{line}, {subject}: {problem}.")


class SchemaPlan(NamedTuple):
    """How to decode one schema. Converted columns are appended to the record batch."""

    schema: pa.Schema
    is_text: bool
    conversions: list[tuple[str, Conversion]]
    feature_indices: list[int]


def check_columns(required: Sequence[str], available: Sequence[str], source: str) -> None:
    """Raise InvalidInputError unless each required column occurs exactly once."""
    counts = Counter(available)
    for name in required:
        if counts[name] == 0:
            unused = [other for other in available if other not in required] or available
            raise InvalidInputError(
                f"{source} has no column {name!r}. {suggest_name(name, unused)}"
            )
        if counts[name] > 1:
            raise InvalidInputError(f"{source} has {counts[name]} columns named {name!r}.")


def append_nested_columns(job: Job, names: Sequence[str], rows: RawRows) -> RawRows:
    """Return `rows` with a column for each struct field and vector element in `names`."""
    if not names or set(rows.batch.schema.names).issuperset(names):
        return rows
    rows = rows._replace(batch=nested.append_struct_fields(rows.batch))
    arrays, array_names = rows.batch.columns, rows.batch.schema.names
    null_fields = nested.find_null_fields(names, rows.batch)
    arrays += null_fields.values()
    array_names += null_fields
    vectors = nested.find_vector_elements(job.data.dense_features, set(array_names))
    check_columns(list(vectors), array_names, rows.source)
    for name, indices in vectors.items():
        convert = partial(
            nested.convert_vectors, width=max(indices) + 1, separator=job.data.list_separator
        )
        matrix = convert_column(rows, name, convert)
        arrays += [pa.array(matrix[index]) for index in indices]
        array_names += [f"{name}[{index}]" for index in indices]
    return rows._replace(batch=pa.record_batch(arrays, array_names))


def convert_text_columns(names: Collection[str], rows: RawRows) -> RawRows:
    """The reader of a text file returns bytes, which unlike strings would be verbatim IDs."""
    schema, arrays = rows.batch.schema, rows.batch.columns
    for index, name in enumerate(schema.names):
        if name in names and columns.is_binary(arrays[index].type):
            arrays[index] = convert_column(rows, name, columns.convert_text)
    return rows._replace(batch=pa.record_batch(arrays, schema.names))


def append_transforms(
    transformer: ColumnTransformer, rows: RawRows, defaulted_rows: RowFlags | None = None
) -> RawRows:
    if not transformer.transforms:
        return rows
    check_columns(transformer.source_names, rows.batch.schema.names, rows.source)
    try:
        return rows._replace(batch=transformer.transform_batch(rows.batch, defaulted_rows))
    except TransformError as error:
        subject = f"column {error.column_name!r}"
        if error.index < 0:  # Its type is invalid.
            raise InvalidInputError(f"{rows.source}: {subject} {error}.") from None
        raise rows.describe_error(error.index, subject, str(error)) from None


def decode_in_parts(
    decode: Callable[[RawRows], SampleBatch], rows: RawRows
) -> Iterator[SampleBatch]:
    """Yield `decode(rows)`, or that of smaller parts while it raises CrossSizeError."""
    start, row_count = 0, rows.batch.num_rows
    part_size, part = row_count, rows
    while True:
        try:
            batches = [decode(part)]
        except CrossSizeError:
            part_size = part.batch.num_rows // 2
        else:
            yield batches.pop()  # The suspended generator must not keep the batch alive.
            if (start := start + part_size) >= row_count:
                return
        part = rows.slice_rows(start, start + part_size)


def trim_bags(bags: Bags) -> Bags:
    """Remove the unused capacity. A small view would retain all of it, so that is copied."""
    offsets, ids, id_weights = bags
    is_copied = 2 * int(offsets[-1]) < len(ids)
    ids, id_weights = ids[: offsets[-1]], id_weights[: offsets[-1]]
    return (offsets, ids.copy(), id_weights.copy()) if is_copied else (offsets, ids, id_weights)


def check_schema(job: Job, schema: pa.Schema, source: str, has_labels: bool) -> None:
    """Raise InvalidInputError if a column of `job` is missing or has an unsupported type."""
    nested_names = nested.select_nested_names(job.get_column_names(has_labels))
    if nested_names or job.data.transforms:
        rows = RawRows(nested.create_empty_record_batch(schema), source)
        rows = append_nested_columns(job, nested_names, rows)
        schema = append_transforms(ColumnTransformer(job, has_labels), rows).batch.schema
    check_model_schema(job, schema, source, has_labels)


def check_model_schema(job: Job, schema: pa.Schema, source: str, has_labels: bool) -> None:
    """`schema` has the struct fields, the vector elements and the results of transforms."""
    names = job.get_model_column_names(has_labels)
    check_columns(names, schema.names, source)
    scalar_names = {*job.data.label_names, job.data.sample_weight, *job.data.dense_features}
    number_list_names = {*job.data.dense_sequence_names, *(x.weight_column for x in job.features)}
    for name in names:
        data_type = schema.field(name).type
        if name in scalar_names:
            is_valid, expected = columns.is_numeric(data_type), "a number"
        elif name in number_list_names:
            is_valid = columns.is_numeric(columns.get_element_type(data_type))
            expected = "a number or a list of numbers"
        else:
            is_valid = columns.is_id_type(columns.get_element_type(data_type))
            expected = "a number, a string, a date, a UUID or a list of them"
        if is_valid:
            continue
        if pa.types.is_struct(struct := columns.get_element_type(data_type)) and struct.num_fields:
            expected += f'. Name one of its fields, such as "{name}.{struct[0].name}"'
        elif columns.is_any_list(data_type) and name in job.data.dense_features:
            expected += f". {columns.DENSE_VECTOR_HINT.format(name=name)}"
        raise InvalidInputError(
            f"{source}: column {name!r} has type {data_type}, but must hold {expected}."
        )


def get_integer_format(data_type: pa.DataType) -> int:
    """Return the format of the integers, or of the list or string offsets, of `data_type`."""
    if pa.types.is_integer(data_type):
        return data_type.byte_width * (-1 if pa.types.is_signed_integer(data_type) else 1)
    if pa.types.is_list(data_type) or data_type == pa.string():
        return -4
    if pa.types.is_large_list(data_type) or data_type == pa.large_string():
        return -8
    raise TypeError(f"The kernels cannot read the buffers of {data_type}.")


class SampleDecoder:
    """Decodes record batches for one job. Work per column is done once per distinct schema.

    With `skips_unseen_ids`, an ID outside a table without `hash` means no lookup instead of an
    error, and each successful `decode` adds the number of such IDs to `unseen_id_count`.
    """

    def __init__(self, job: Job, has_labels: bool = True, skips_unseen_ids: bool = False) -> None:
        self.job = job
        self.has_labels = has_labels
        self.skips_unseen_ids = skips_unseen_ids
        self.unseen_id_count = 0
        self.max_element_rate = 0.0  # Of a batch's IDs per sample, before `max_length` applies.
        # Leaves the keys of hashed tables in `ids`, for `hash_bags`. Set it before any decoding.
        self.defers_hashing = False
        self.nested_names = nested.select_nested_names(job.get_column_names(has_labels))
        self.transformer = ColumnTransformer(job, has_labels)
        self.defaulted_names = job.defaulted_feature_names if has_labels else []
        data = job.data
        self.null_cell_resolvers = [NullCellResolver(job, group) for group in data.sequences]
        # The columns that are read before the features, which convert their own text.
        sources = [x.name for group in data.sequences for x in list_group_sources(job, group)]
        self.text_names = {*sources, *self.transformer.source_names}
        self.request_decoder: SampleDecoder | None = None
        if has_labels and data.request_column:
            self.request_decoder = SampleDecoder(build_key_job(job, data.request_column), False)
        weight_names = [data.sample_weight] if data.sample_weight else []
        target_names = [*data.label_names, *weight_names] if has_labels else []
        self.number_names = [*data.dense_features, *target_names]
        self.weighted_features = [
            (index, feature) for index, feature in enumerate(job.features) if feature.weight_column
        ]
        # String columns are read in place until one of their values needs `convert_ids`.
        self.converted_names: set[str] = set()
        self.plan: SchemaPlan | None = None
        self.descriptors: NDArray | None = None
        # The schema after the conversions, whose result types depend on the values.
        self.described_schema: pa.Schema | None = None

    def decode(self, rows: RawRows) -> SampleBatch:
        """Raise InvalidInputError with the file, row, column and value of an invalid entry."""
        batches = list(decode_in_parts(self.decode_bounded, rows))
        return batches[0] if len(batches) == 1 else concatenate_batches(batches)

    def decode_bounded(self, rows: RawRows) -> SampleBatch:
        """Like `decode`, but raise CrossSizeError instead of dividing the rows."""
        if rows.parse_error:
            raise InvalidInputError(rows.parse_error)
        rows = append_nested_columns(self.job, self.nested_names, rows)
        if (
            self.text_names
            and rows.line_numbers is not None
            and self.job.data.has_current_cell_rules
        ):
            rows = convert_text_columns(self.text_names, rows)
        for resolver in self.null_cell_resolvers:
            batch = resolver.resolve_cells(rows.batch, partial(convert_column, rows))
            rows = rows._replace(batch=batch)
        flags: RowFlags | None = {} if self.defaulted_names else None
        samples = self.decode_model_columns(append_transforms(self.transformer, rows, flags))
        if not flags:
            return samples
        return samples._replace(is_defaulted=np.stack([flags[x] for x in self.defaulted_names], 1))

    def decode_model_columns(self, rows: RawRows) -> SampleBatch:
        schema, is_text = rows.batch.schema, rows.line_numbers is not None
        plan = self.plan
        if plan is None or plan.is_text != is_text or not plan.schema.equals(schema):
            plan = self.plan = self.plan_schema(schema, is_text, rows.source)
            self.descriptors = None
        if not rows.batch.num_rows:
            return create_empty_batch(self.job)
        batch = rows.batch
        if plan.conversions:
            arrays = [
                convert_column(rows, name, convert, "feature") for name, convert in plan.conversions
            ]
            names = [*schema.names, *(name for name, _ in plan.conversions)]
            batch = pa.record_batch([*batch.columns, *arrays], names)
        if self.descriptors is None or not batch.schema.equals(self.described_schema):
            self.descriptors = self.describe_features(batch.schema, plan.feature_indices)
            self.described_schema = batch.schema
        labels, weights, dense, dense_nulls = self.decode_numbers(rows)
        if bags := self.decode_bags(rows, batch, self.descriptors):
            keys = extract_keys(self.request_decoder.decode(rows)) if self.request_decoder else None
            sequence_values = self.decode_sequence_groups(rows) if self.job.data.sequences else None
            return SampleBatch(labels, weights, dense, *bags, dense_nulls, keys, sequence_values)
        for index in np.flatnonzero(self.descriptors["needs_conversion"]):
            self.converted_names.add(self.job.features[index].name)
        self.plan = None
        return self.decode_model_columns(rows)

    def decode_table(
        self, table: pa.Table | pa.RecordBatch, source: str = "The input", first_row: int = 0
    ) -> SampleBatch:
        batches = [create_empty_batch(self.job)]
        if not table.num_rows:
            check_schema(self.job, table.schema, source, self.has_labels)
        for batch in table.to_batches() if isinstance(table, pa.Table) else [table]:
            batches.append(self.decode(RawRows(batch, source, first_row)))
            first_row += batch.num_rows
        return concatenate_batches(batches)

    def plan_schema(self, schema: pa.Schema, is_text: bool, source: str) -> SchemaPlan:
        check_model_schema(self.job, schema, source, self.has_labels)
        plan = SchemaPlan(schema, is_text, [], [])
        data = self.job.data
        separator = data.list_separator

        def select_column(name: str, conversion: Conversion | None) -> int:
            if conversion is None:
                return schema.get_field_index(name)
            plan.conversions.append((name, conversion))
            return len(schema) + len(plan.conversions) - 1

        def split_strings(values: pa.Array, feature: Feature) -> pa.Array:
            has_text = is_text and not columns.is_any_list(values.type)
            return self.split_cells(columns.convert_text(values) if has_text else values, feature)

        def convert_bags(values: pa.Array, feature: Feature) -> pa.Array:
            table = self.job.tables[feature.table_index]
            convert = partial(
                convert_ids,
                table=table,
                na_is_null=bool(data.na_is_null),
                uses_current_notations=has_current_notations(data),
            )
            if has_unrecorded_rules(table):
                is_delimited = is_text or separator is not None or data.format in ("csv", "tsv")
                convert = partial(convert_unrecorded_ids, table=table, is_text=is_delimited)
            return columns.convert_elements(split_strings(values, feature), convert)

        for feature in self.job.features:
            data_type = schema.field(feature.name).type
            element_type = data_type.value_type if columns.is_list(data_type) else data_type
            conversion: Conversion | None = partial(convert_bags, feature=feature)
            if pa.types.is_integer(element_type):
                conversion = None
            elif feature.name not in self.converted_names:
                if is_text or (separator and columns.is_any_string(data_type)):
                    conversion = partial(split_strings, feature=feature)
                elif element_type in (pa.string(), pa.large_string()):
                    conversion = None
            plan.feature_indices.append(select_column(feature.name, conversion))
        return plan

    def split_cells(self, values: pa.Array, feature: Feature) -> pa.Array:
        data, has_mask = self.job.data, self.job.has_mask(feature)
        if has_unrecorded_rules(self.job.tables[feature.table_index]):
            return split_unrecorded_text(values, data.list_separator)
        return split_text(values, data.list_separator, has_current_notations(data), has_mask)

    def describe_features(self, schema: pa.Schema, column_indices: list[int]) -> NDArray:
        descriptors = []
        for feature, column_index in zip(self.job.features, column_indices, strict=True):
            table = self.job.tables[feature.table_index]
            data_type = schema.field(column_index).type
            element_type = columns.get_element_type(data_type)
            padding_key = compute_padding_key(table, self.job.data)
            descriptors.append(
                (
                    column_index,
                    get_integer_format(data_type) if columns.is_list(data_type) else 0,
                    get_integer_format(element_type),
                    not pa.types.is_integer(element_type),
                    table.has_keys and bool(table.verbatim_ids),
                    False,
                    table.has_keys,
                    feature.weight_column is not None,
                    padding_key is not None,
                    padding_key or 0,
                    self.skips_unseen_ids and not table.has_keys,
                    table.num_embeddings,
                    feature.max_length or 0,
                    self.job.has_mask(feature),
                    self.job.data.sequence_nulls is None,
                    self.defers_hashing or table.dynamic,
                )
            )
        return np.array(descriptors, arrow_bags.FEATURE_DTYPE)

    def decode_numbers(
        self, rows: RawRows
    ) -> tuple[NDArray[np.float32], NDArray[np.float32], NDArray[np.float32], NDArray | None]:
        """Return the `labels`, `sample_weights`, `dense` and `dense_nulls` of a batch."""
        data, sample_count = self.job.data, rows.batch.num_rows
        batch = rows.batch.select(self.number_names)
        if not all(map(columns.is_native_number, set(batch.schema.types))):
            arrays = [
                convert_column(rows, name, columns.convert_numbers) for name in self.number_names
            ]
            batch = pa.record_batch(arrays, self.number_names)
        values = np.empty((sample_count, 0), np.float32)
        if batch.num_columns:
            with np.errstate(over="ignore"):
                values = batch.to_tensor(null_to_nan=True).to_numpy().astype(np.float32)
        dense_count, label_count = len(data.dense_features), len(data.label_names)

        def require(is_valid: NDArray[np.bool_], first_column: int, expected: str) -> None:
            if not is_valid.all():
                index, column = (int(position) for position in np.argwhere(~is_valid)[0])
                name = self.number_names[first_column + column]
                value = format_value(rows.batch[name][index].as_py())
                raise rows.describe_error(index, f"column {name!r}", f"{value} is not {expected}")

        dense_nulls = None
        if not np.isfinite(values).all():
            dense_nulls = np.isnan(values[:, :dense_count])
            np.copyto(values[:, :dense_count], 0, where=dense_nulls)
            require(np.isfinite(values), 0, "a finite float32 number")
        dense = np.ascontiguousarray(values[:, :dense_count])
        if data.dense_transform == "signed_log1p":
            apply_signed_log1p(dense.reshape(-1))
        labels = np.zeros((sample_count, label_count), np.float32)
        weights = np.ones(sample_count, np.float32)
        if self.has_labels:
            labels[:] = values[:, dense_count : dense_count + label_count]
            if self.job.model.loss is None:
                require((labels >= 0) & (labels <= 1), dense_count, "a label between 0 and 1")
            if data.sample_weight:
                weights[:] = values[:, -1]
                require(weights[:, None] >= 0, dense_count + label_count, "a weight of 0 or more")
            if (rate := data.get_sampling_rate(is_evaluation=self.skips_unseen_ids)) < 1:
                with np.errstate(over="ignore"):
                    weights[labels[:, 0] == 0] *= np.float32(1 / rate)
                is_finite = np.isfinite(weights[:, None])
                require(is_finite, dense_count + label_count, "finite after its sampling weight")
        return labels, weights, dense, dense_nulls

    def decode_sequence_groups(self, rows: RawRows) -> NDArray[np.float32]:
        """Return the `sequence_values` of a batch."""
        data = self.job.data
        values = np.zeros((rows.batch.num_rows, data.sequence_value_count), np.float32)
        views = split_sequence_values(data.sequences, values)
        applies_log1p = data.dense_transform == "signed_log1p"

        def split_cells(cells: pa.Array) -> pa.Array:
            return split_text(cells, data.list_separator, has_current_notations(data), True)

        for group, (numbers, kept_lengths) in zip(data.sequences, views, strict=True):
            lists = {name: convert_column(rows, name, split_cells) for name in group.column_names}
            subject = f"sequence {group.name!r}"
            try:
                lengths = get_common_lengths({x: count_list_elements(lists[x]) for x in lists})
                for index, name in enumerate(group.dense_features):
                    subject = f"column {name!r}"
                    copy_last_numbers(lists[name], lengths, numbers[:, :, index], applies_log1p)
            except InvalidValueError as error:
                raise rows.describe_error(error.index, subject, str(error)) from None
            kept_lengths[:] = np.minimum(lengths, group.max_length)
        return values

    def decode_bags(
        self, rows: RawRows, batch: pa.RecordBatch, descriptors: NDArray
    ) -> tuple[NDArray[np.int32], NDArray[np.int64], NDArray[np.float32], Bags | None] | None:
        """Return None after setting `needs_conversion` in one or more of `descriptors`."""
        sample_count = batch.num_rows
        capsules = batch.__arrow_c_array__()  # They own the structs until this method returns.
        address = get_capsule_pointer(capsules[1], b"arrow_array")
        offsets, ids, id_weights = allocate_bags(
            len(descriptors) * sample_count,
            arrow_bags.count_elements(address, descriptors, sample_count),
            bool(self.weighted_features),
        )
        sequences = descriptors.take(self.job.masked_feature_indices)
        element_count = arrow_bags.count_elements(address, sequences, sample_count)
        masks = allocate_bags(len(sequences) * sample_count, element_count, False)
        status, feature_index, index, value = arrow_bags.convert_bags(
            address, descriptors, sample_count, offsets, ids, id_weights, *masks[:2]
        )
        if status == arrow_bags.NEEDS_CONVERSION:
            return None
        if status != arrow_bags.SUCCESS:
            feature = self.job.features[feature_index]
            problem = self.describe_bag_problem(
                status, feature, rows.batch[feature.name][index], value
            )
            raise rows.describe_error(index, f"feature {feature.name!r}", problem)
        for feature_index, feature in self.weighted_features:
            bounds = offsets[feature_index * sample_count : (feature_index + 1) * sample_count + 1]
            self.gather_weights(rows, feature, np.diff(bounds), id_weights[bounds[0] : bounds[-1]])
        self.unseen_id_count += value
        self.max_element_rate = max(self.max_element_rate, len(ids) / sample_count)
        return *trim_bags((offsets, ids, id_weights)), trim_masks(trim_bags(masks))

    def describe_bag_problem(
        self, status: int, feature: Feature, cell: pa.Scalar, value: int
    ) -> str:
        if status == arrow_bags.BAG_TOO_LONG:
            return (
                f"the bag has {value} IDs, more than the limit of {MAX_BAG_LENGTH}. "
                "Set max_length to truncate it"
            )
        if status == arrow_bags.DISPLACED_BY_PADDING:
            return (
                f"the list of {value} elements ends with padding_idx, so max_length = "
                f"{feature.max_length} would keep padding and discard IDs. Add "
                'data.sequence_nulls = "drop" if the lists are padded, or '
                'data.sequence_nulls = "keep" if padding_idx marks a missing element'
            )
        if columns.get_element_type(cell.type) == pa.uint64():
            value %= 2**64
        return describe_out_of_range_id(value, self.job.tables[feature.table_index])

    def gather_weights(
        self, rows: RawRows, feature: Feature, bag_lengths: NDArray, weights: NDArray[np.float32]
    ) -> None:
        """Replace each entry of `weights`, the index of an ID in its list, by the ID's weight."""
        name = str(feature.weight_column)

        def convert(values: pa.Array) -> pa.Array:
            values = self.split_cells(values, feature)
            return columns.convert_elements(values, columns.convert_numbers)

        values = convert_column(rows, name, convert)
        counts = count_list_elements(values)
        id_counts = count_list_elements(self.split_cells(rows.batch[feature.name], feature))
        if len(mismatches := np.flatnonzero((counts != id_counts) & (bag_lengths > 0))):
            index = int(mismatches[0])
            problem = f"{counts[index]} weights for {id_counts[index]} IDs of {feature.name!r}"
            raise rows.describe_error(index, f"column {name!r}", problem)
        elements = values.flatten() if columns.is_list(values.type) else values.drop_null()
        samples = np.repeat(np.arange(len(counts)), bag_lengths)
        positions = (np.cumsum(counts) - counts)[samples] + weights.astype(np.int64)
        with np.errstate(over="ignore"):
            weights[:] = elements.to_numpy(zero_copy_only=False)[positions]
        if len(invalid := np.flatnonzero(~np.isfinite(weights))):
            value = format_value(elements[positions[invalid[0]]].as_py())
            problem = f"{value} is not a finite float32 number"
            raise rows.describe_error(int(samples[invalid[0]]), f"column {name!r}", problem)


def convert_column(
    rows: RawRows, name: str, convert: Callable[[pa.Array], Converted], subject: str = "column"
) -> Converted:
    try:
        return convert(rows.batch[name])
    except InvalidValueError as error:
        raise rows.describe_error(error.index, f"{subject} {name!r}", str(error)) from None


def decode_table(
    job: Job,
    table: pa.Table | pa.RecordBatch,
    source: str = "The input",
    first_row: int = 0,
    has_labels: bool = True,
) -> SampleBatch:
    """Decode all rows of `table`. Errors name `source` and count rows from `first_row`.

    Without `has_labels`, label and sample weight columns are not read: labels are 0, weights 1.
    """
    return SampleDecoder(job, has_labels).decode_table(table, source, first_row)
