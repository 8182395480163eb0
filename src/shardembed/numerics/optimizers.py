"""The optimizers of embedding rows and dense rows. All arithmetic is float32, in one order."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, DENSE_TABLE_NAME, TableLayout
from shardembed.errors import NumericError
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.records import build_record
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import (
    FLOAT32_HEADER,
    FLOAT64_HEADER,
    allocate_scratch,
    get_magnitude_bits,
    load_floats,
    prefetch_range,
    prefetch_row_values,
    read_block,
)
from shardembed.numerics.row_format import read_row, store_block16
from shardembed.numerics.rows import mix_bits
from shardembed.system.addresses import Address

SGD, ADAGRAD, ROWWISE_ADAGRAD, ADAM, BUFFER_MEAN, FTRL = range(6)
OPTIMIZER_CODES = {
    "sgd": SGD,
    "adagrad": ADAGRAD,
    "rowwise_adagrad": ROWWISE_ADAGRAD,
    "adam": ADAM,
    "adamw": ADAM,
    "ftrl": FTRL,
}
DEFAULT_ADAMW_WEIGHT_DECAY = 0.01
# Below this decay, the difference from the previous moment would cancel a small squared gradient.
MIN_INCREMENTAL_BETA = 0.01
FLOAT32_INFINITY_BITS = 0x7F800000
ROW_PREFETCH_DISTANCE = 6

# How to update the rows of one shard.
UPDATE_RULE = np.dtype(
    [
        ("weights", np.int64),  # Offsets from a base address.
        ("state", np.int64),
        ("column_count", np.int64),
        ("weight_bytes", np.int64),  # Per row.
        ("weight_header", np.int32),
        ("is_block16", np.int32),
        ("state_width", np.int64),
        ("table_width", np.int64),
        ("optimizer", np.int64),
        ("buffer_row_start", np.int64),  # Later rows are module buffers, updated by BUFFER_MEAN.
        ("is_dense", np.int32),
        # Row-wise Adagrad of a table, without weight decay.
        ("is_plain_rowwise", np.int32),
        ("adam_step_offset", np.int64),
        ("learning_rate", np.float64),
        ("epsilon", np.float64),
        ("beta1", np.float64),
        ("beta2", np.float64),
        ("quantization_step", np.float32),
        ("weight_limit", np.float32),
        ("weight_decay", np.float64),
        ("l1", np.float64),
        ("l2", np.float64),
        # The offset of an int32 per row, or 0. The row's rule is that many records after this one.
        ("rule_distances", np.int64),
        ("decouples_decay", np.int32),
        # It is added where an accumulator is read, so an untrained row has a state of zeros.
        ("initial_accumulator", np.float32),
        ("step_size", np.float32),  # This field and the later ones are set for each step.
        ("step_epsilon", np.float32),
        ("step_decay", np.float32),
        ("rounding_key", np.int64),
    ],
    align=True,
)


def build_update_rule(
    layout: TableLayout,
    weights: int,
    state: int,
    column_count: int,
    buffer_row_start: int,
    adam_step_offset: int,
    is_decoded: bool = False,
) -> tuple[float, ...]:
    """Return one UPDATE_RULE record. With `is_decoded`, even block16 weights are float32."""
    optimizer = layout.optimizer
    is_adamw, weight_decay = optimizer.name == "adamw", optimizer.weight_decay
    if weight_decay is None:
        weight_decay = DEFAULT_ADAMW_WEIGHT_DECAY * is_adamw
    is_dense, is_rowwise = layout.name == DENSE_TABLE_NAME, optimizer.name == "rowwise_adagrad"
    return build_record(
        UPDATE_RULE,
        weights=weights,
        state=state,
        column_count=column_count,
        weight_bytes=4 * (column_count if is_decoded else layout.get_weight_words(column_count)),
        weight_header=FLOAT32_HEADER if is_decoded else layout.get_weight_header(column_count),
        is_block16=layout.is_block16,
        state_width=layout.get_state_width(column_count),
        table_width=layout.width,
        optimizer=OPTIMIZER_CODES[optimizer.name],
        buffer_row_start=buffer_row_start,
        is_dense=is_dense,
        is_plain_rowwise=is_rowwise and not (weight_decay or is_dense),
        adam_step_offset=adam_step_offset,
        learning_rate=layout.learning_rate,
        epsilon=optimizer.eps,
        beta1=optimizer.betas[0],
        beta2=optimizer.betas[1],
        quantization_step=layout.weight_quantization_step,
        weight_limit=layout.weight_limit,
        weight_decay=weight_decay,
        decouples_decay=is_adamw,
        initial_accumulator=optimizer.initial_accumulator_value,
        l1=optimizer.l1,
        l2=optimizer.l2,
        rule_distances=0,
        step_size=0.0,
        step_epsilon=0.0,
        step_decay=0.0,
        rounding_key=0,
    )


@inline_kernel
def raise_to_power(base: float, exponent: int) -> float:
    """Exponentiate by squaring. Unlike `pow`, this has the same bits with every libm."""
    result = 1.0
    while exponent:
        result = result * base if exponent & 1 else result
        base, exponent = base * base, exponent >> 1
    return result


@short_kernel
def set_step_sizes(rules: NDArray[Any], step: int, rate_factor: float) -> None:
    """Apply the schedule's `rate_factor`, and the bias corrections of `Adam` or `SparseAdam`."""
    for index in range(len(rules)):
        rule = rules[index]
        step_size = rule.learning_rate * rate_factor
        rule.step_decay = rule.weight_decay * (step_size if rule.decouples_decay else 1.0)
        epsilon = rule.epsilon
        if rule.optimizer == ADAM:
            adam_step = rule.adam_step_offset + step + 1
            correction = np.sqrt(1.0 - raise_to_power(rule.beta2, adam_step))
            step_size *= correction / (1.0 - raise_to_power(rule.beta1, adam_step))
            epsilon = epsilon * correction if rule.is_dense else epsilon
        rule.step_size = step_size
        rule.step_epsilon = epsilon
        rule.rounding_key = np.uint32(mix_bits(np.uint64(step + 1))) | 1


@inline_kernel
def scale_gradient(
    lanes: simd.Vector, address: Address, header: int, column_count: int, scale: float, target: int
) -> None:
    """Write the float32 gradient `sum * scale` of an encoded sum, in whole groups.

    `target` may be the address of a float64 sum.
    """
    for column in range(0, column_count, simd.count_lanes(lanes)):
        values = read_block(lanes, address, header, column, column_count) * scale
        gradient = simd.convert(values, np.float32)
        simd.store_groups(target + 4 * column, gradient, 4 * LANE_COUNT, np.float32)


@inline_kernel
def apply_weight_decay(
    lanes: simd.Vector, rule: Any, weights: int, gradient: int, column_count: int
) -> None:
    """Shrink the weights as AdamW does, or add the gradient of an L2 penalty."""
    lane_count = simd.count_lanes(lanes)
    for column in range(0, column_count, lane_count):
        values, count = load_floats(lanes, weights, column, column_count), column_count - column
        decay = values * rule.step_decay
        if rule.decouples_decay:
            simd.store_prefix(weights + 4 * column, values - decay, count)
        else:
            total = simd.load_block(lanes, gradient + 4 * column, np.float32, lane_count) + decay
            simd.store_prefix(gradient + 4 * column, total, count)


@inline_kernel
def sum_block_squares(gradient: int, start: int, column_count: int) -> np.float32:
    """Return the sum of squared gradients in the column block that begins at `start`."""
    values = simd.load(gradient + 4 * start, np.float32)
    squares, stop = values * values, min(start + COLUMN_BLOCK_WIDTH, column_count)
    for column in range(start + LANE_COUNT, stop, LANE_COUNT):
        values = simd.load(gradient + 4 * column, np.float32)
        squares += values * values
    return simd.reduce_sum(squares)


@inline_kernel
def sum_row_squares(gradient: int, column_count: int) -> np.float32:
    total = np.float32(0)
    for column in range(0, column_count, COLUMN_BLOCK_WIDTH):
        total += sum_block_squares(gradient, column, column_count)
    return total


@inline_kernel
def prefetch_row(base: Address, rule: Any, row: int, expected_width: int) -> None:
    width, state_width = rule.column_count, rule.state_width
    weights = base + rule.weights + row * rule.weight_bytes
    if rule.weight_header == FLOAT32_HEADER:
        prefetch_row_values(weights, expected_width, expected_width)
    else:
        prefetch_range(weights, min(4 * expected_width, rule.weight_bytes))
    prefetch_row_values(base + rule.state + 4 * row * state_width, state_width, width)


@inline_kernel
def compute_rowwise_step(
    base: Address, rule: Any, row: int, column_count: int, gradient: int, square_sum: np.float32
) -> tuple[np.float32, np.float32]:
    """Return the new moment and the step size of row-wise Adagrad. See `update_row`."""
    if square_sum < 0:
        square_sum = sum_row_squares(gradient, column_count)
    moment = simd.load_scalar(base + rule.state + 4 * row, np.float32)
    moment += square_sum / np.float32(rule.table_width)
    return moment, rule.step_size / (np.sqrt(moment + rule.initial_accumulator) + rule.step_epsilon)


@inline_kernel
def store_weights(
    address: Address, count: int, values: simd.Vector, quantization_step: float
) -> simd.Vector:
    """Round and store up to `count` weights, and return the bits of their magnitudes."""
    if quantization_step:
        reciprocal = np.float32(1) / quantization_step
        values = simd.round_to_even(values * reciprocal) * quantization_step + 0.0
    simd.store_prefix(address, values, count)
    return get_magnitude_bits(values)


@inline_kernel
def subtract_change(
    lanes: simd.Vector, address: Address, count: int, change: simd.Vector, quantization_step: float
) -> simd.Vector:
    """Update a block of up to `count` weights, and return the bits of their magnitudes."""
    values = simd.load_block(lanes, address, np.float32, count) - change
    return store_weights(address, count, values, quantization_step)


@inline_kernel
def is_in_range(rule: Any, largest_weights: simd.Vector, largest_state: np.int32) -> bool:
    """The arguments are bits of magnitudes."""
    limit_bits = simd.reinterpret(rule.weight_limit, np.int32)
    has_valid_weights = simd.reduce_maximum(largest_weights) < limit_bits
    return has_valid_weights & (largest_state < FLOAT32_INFINITY_BITS)


@inline_kernel
def open_weights(
    lanes: simd.Vector, base: Address, rule: Any, row: int, column_count: int, gradient: int
) -> int:
    """Return the address of a row's float32 weights. Block16 ones are decoded after `gradient`."""
    stored = base + rule.weights + row * rule.weight_bytes
    if not rule.is_block16:
        return stored
    weights = gradient + 4 * (column_count + LANE_COUNT - 1 & -LANE_COUNT)
    read_row(lanes, stored, rule.weight_header, weights, column_count)
    return weights


@inline_kernel
def close_weights(
    lanes: simd.Vector, base: Address, rule: Any, row: int, column_count: int, weights: int
) -> None:
    """Round and store the result of `open_weights`, unless that is the row itself."""
    if rule.is_block16:
        stored = base + rule.weights + row * rule.weight_bytes
        target = stored, rule.weight_header, np.int64(0), column_count
        rounding = rule.quantization_step, np.uint32(rule.rounding_key)
        store_block16(lanes, weights, column_count, *target, *rounding)


@inline_kernel
def update_rowwise_row(
    lanes: simd.Vector,
    base: Address,
    rule: Any,
    row: int,
    column_count: int,
    gradient: int,
    square_sum: np.float32,
) -> bool:
    """Do as `update_row` if `rule.is_plain_rowwise`."""
    moment, step_size = compute_rowwise_step(base, rule, row, column_count, gradient, square_sum)
    weights = open_weights(lanes, base, rule, row, column_count, gradient)
    quantization_step, largest = rule.quantization_step, simd.get_narrow_lanes()
    simd.store(base + rule.state + 4 * row, moment)
    for column in range(0, column_count, LANE_COUNT):
        change = simd.load(gradient + 4 * column, np.float32) * step_size
        group = (weights + 4 * column, column_count - column, change, quantization_step)
        largest = simd.maximum(subtract_change(simd.get_narrow_lanes(), *group), largest)
    close_weights(lanes, base, rule, row, column_count, weights)
    return is_in_range(rule, largest, simd.reinterpret(abs(moment), np.int32))


@inline_kernel
def clip_magnitudes(lanes: simd.Vector, values: simd.Vector, limits: simd.Vector) -> simd.Vector:
    excess = simd.maximum(get_magnitude_bits(values) - get_magnitude_bits(limits), lanes)
    return simd.reinterpret(simd.reinterpret(values, np.int32) - excess, np.float32)


# It is not inlined, so that it takes no registers from the other optimizers' loops.
@kernel
def update_ftrl_row(base: Address, rule: Any, row: int, gradient: int) -> bool:
    """Do as `update_row` with FTRL-Proximal (McMahan et al., 2013).

    The state has the residual `z + weight / rate` instead of the paper's `z`. A state of zeros then
    continues from any weights, and the rate may change. See journal/design/optimizers.md.
    """
    lanes = largest_weight = largest_state = simd.get_narrow_lanes()
    column_count, state = rule.column_count, base + rule.state + 4 * row * rule.state_width
    weights = open_weights(lanes, base, rule, row, column_count, gradient)
    if rule.step_decay:
        apply_weight_decay(lanes, rule, weights, gradient, column_count)
    step_sizes = simd.broadcast(rule.step_size, np.float32)
    reciprocal = np.float32(1) / rule.step_size if rule.step_size else np.float32(0)
    for column in range(0, column_count, LANE_COUNT):
        count, offset = column_count - column, 4 * column
        residual_address, accumulator_address = state + offset, state + 4 * column_count + offset
        gradients = simd.load(gradient + offset, np.float32)
        accumulators = simd.load_block(lanes, accumulator_address, np.float32, count)
        accumulators += gradients * gradients
        divisors = simd.square_root(accumulators + rule.initial_accumulator) + rule.step_epsilon
        rates = step_sizes / divisors
        gradients += simd.load_block(lanes, residual_address, np.float32, count)
        values = simd.load_block(lanes, weights + offset, np.float32, count) - gradients * rates
        shrinkage = clip_magnitudes(lanes, values, rates * rule.l1)
        # Adding 0.0 replaces -0.0.
        values = (values - shrinkage) / (rates * rule.l2 + 1.0) + 0.0
        residuals = (shrinkage * divisors * reciprocal + values * rule.l2) * -1.0 + 0.0
        simd.store_prefix(residual_address, residuals, count)
        simd.store_prefix(accumulator_address, accumulators, count)
        largest_state = simd.maximum(get_magnitude_bits(residuals), largest_state)
        largest_state = simd.maximum(get_magnitude_bits(accumulators), largest_state)
        magnitudes = store_weights(weights + offset, count, values, rule.quantization_step)
        largest_weight = simd.maximum(magnitudes, largest_weight)
    close_weights(lanes, base, rule, row, column_count, weights)
    return is_in_range(rule, largest_weight, simd.reduce_maximum(largest_state))


@inline_kernel
def update_row(
    lanes: simd.Vector,
    base: Address,
    rule: Any,
    row: int,
    column_count: int,
    scratch: int,
    square_sum: np.float32,
) -> bool:
    """Apply the result of `scale_gradient` in `scratch`. Return whether the results are in range.

    `square_sum` is the sum of squared gradients of the whole row if the shard has only some of its
    columns, and negative otherwise.
    """
    if rule.optimizer == FTRL and row < rule.buffer_row_start:
        return update_ftrl_row(base, rule, row, scratch)
    weights = open_weights(lanes, base, rule, row, column_count, scratch)
    state = base + rule.state + 4 * row * rule.state_width
    optimizer = BUFFER_MEAN if row >= rule.buffer_row_start else rule.optimizer
    if rule.step_decay and optimizer != BUFFER_MEAN:
        apply_weight_decay(lanes, rule, weights, scratch, column_count)
    step_size = np.float32(-1) if optimizer == BUFFER_MEAN else rule.step_size
    epsilon, quantization_step = rule.step_epsilon, rule.quantization_step
    largest_state, largest_weight = np.int32(0), lanes
    if optimizer == ROWWISE_ADAGRAD:
        moment, step_size = compute_rowwise_step(base, rule, row, column_count, scratch, square_sum)
        simd.store(state, moment)
        largest_state = simd.reinterpret(abs(moment), np.int32)
    lane_count = simd.count_lanes(lanes)
    for column in range(0, column_count, lane_count):
        count = column_count - column
        direction = simd.load_block(lanes, scratch + 4 * column, np.float32, lane_count)
        if optimizer == ADAGRAD or optimizer == ADAM:  # noqa: SIM109 (Numba compiles `in` slowly)
            address = state + 4 * column
            squares = direction * direction
            if optimizer == ADAM:
                first = simd.load_block(lanes, address, np.float32, count)
                direction = first + (direction - first) * (1.0 - rule.beta1)
                simd.store_prefix(address, direction, count)
                address += 4 * column_count
                second = simd.load_block(lanes, address, np.float32, count)
                if rule.beta2 < MIN_INCREMENTAL_BETA:
                    second = second * rule.beta2 + squares * (1.0 - rule.beta2)
                else:
                    second += (squares - second) * (1.0 - rule.beta2)
            else:
                second = simd.load_block(lanes, address, np.float32, count) + squares
            simd.store_prefix(address, second, count)
            largest_state = max(largest_state, simd.reduce_maximum(get_magnitude_bits(second)))
            if optimizer == ADAGRAD:
                second += rule.initial_accumulator
            direction /= simd.square_root(second) + epsilon
        block = (weights + 4 * column, count, direction * step_size, quantization_step)
        largest_weight = simd.maximum(subtract_change(lanes, *block), largest_weight)
    close_weights(lanes, base, rule, row, column_count, weights)
    return is_in_range(rule, largest_weight, largest_state)


def build_range_error(layout: TableLayout, step: int, is_relocated: bool = False) -> NumericError:
    subject = "the dense model" if layout.name == DENSE_TABLE_NAME else f"table {layout.name!r}"
    subject += " or of another relocated table" * is_relocated
    limit = f", or a weight of magnitude {layout.weight_limit:g} or more" * bool(
        layout.weight_quantization_step
    )
    return NumericError(
        f"step {step}: the update of {subject} produced NaN or infinity{limit}; "
        "lower the learning rate or normalize the dense features, and then train in a new "
        "state directory"
    )


@kernel
def update_summed_rows(
    rules: NDArray[Any],
    rows: NDArray[np.int64],
    gradient_sums: NDArray[np.float64],
    scale: float,
    scratch_array: NDArray[np.float64],
) -> bool:
    rule, scratch = rules[0], simd.get_address(scratch_array)
    lanes, width, is_valid = simd.get_narrow_lanes(), rule.column_count, True
    for index in range(len(rows)):
        prefetch_row(0, rule, rows[min(index + ROW_PREFETCH_DISTANCE, len(rows) - 1)], width)
        address = simd.get_address(gradient_sums) + 8 * index * width
        scale_gradient(lanes, address, np.int64(FLOAT64_HEADER), width, scale, scratch)
        row = (np.int64(0), rule, rows[index], width)
        is_valid &= update_row(lanes, *row, scratch, np.float32(-1))
    return is_valid


def apply_row_gradients(
    layout: TableLayout,
    step: int,
    divisor: float,
    rate_factor: float,
    weights: NDArray[np.float32],
    state: NDArray[np.float32],
    rows: NDArray[np.int64],
    gradient_sums: NDArray[np.float64],
    is_buffer: bool = False,
    adam_step_offset: int = 0,
) -> None:
    """Update the distinct `rows` of C-contiguous arrays with `gradient_sums / divisor`."""
    buffer_row_start = 0 if is_buffer else len(weights)
    rule = build_update_rule(
        layout,
        weights.ctypes.data,
        state.ctypes.data,
        layout.width,
        buffer_row_start,
        adam_step_offset,
        is_decoded=True,
    )
    rules = np.array([rule], UPDATE_RULE)
    set_step_sizes(rules, step, rate_factor)
    scratch = allocate_scratch(layout.width)
    if not update_summed_rows(rules, rows, gradient_sums, 1 / divisor, scratch):
        raise build_range_error(layout, step)
