"""Decoding of integer ID columns from Parquet pages, straight into the arrays of a SampleBatch.

Only pages without a checksum, with plain or dictionary values, uncompressed or with Snappy, are
handled. The kernels return False for everything else, malformed input included, and Arrow then
reads the row group. Field IDs are from parquet.thrift in https://github.com/apache/parquet-format.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_BAG_LENGTH
from shardembed.data.kernels.arrow_bags import (
    SUCCESS,
    count_skipped_keys,
    filter_lists,
    filter_sequences,
    find_invalid_key,
    find_max_length,
)
from shardembed.data.kernels.bit_packing import unpack_value, write_bit_stops
from shardembed.data.kernels.keys import hash_key
from shardembed.data.kernels.snappy import SLACK_BYTES, decompress_snappy
from shardembed.data.kernels.thrift import (
    ABSENT,
    SCRATCH_LENGTH,
    get_container,
    read_list_header,
    read_struct,
    read_varint,
)
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record
from shardembed.jit.simd import get_address, store
from shardembed.system.addresses import Address

FILE_ROW_GROUPS, GROUP_COLUMNS = 4, 1
CHUNK_FILE_PATH, CHUNK_METADATA = 1, 3
COLUMN_CODEC, COLUMN_VALUE_COUNT, COLUMN_UNCOMPRESSED_SIZE, COLUMN_SIZE = 4, 5, 6, 7
COLUMN_DATA_OFFSET, COLUMN_DICTIONARY_OFFSET = 9, 11
PAGE_TYPE, PAGE_UNCOMPRESSED_SIZE, PAGE_SIZE, PAGE_CHECKSUM = 1, 2, 3, 4
PAGE_V1_HEADER, PAGE_DICTIONARY_HEADER, PAGE_V2_HEADER = 5, 7, 8
VALUE_COUNT = 1
V1_ENCODING, V1_DEFINITION_ENCODING, V1_REPETITION_ENCODING = 2, 3, 4
V2_ENCODING, V2_DEFINITION_SIZE, V2_REPETITION_SIZE, V2_IS_COMPRESSED = 4, 5, 6, 7

V1_PAGE, DICTIONARY_PAGE, V2_PAGE = 0, 2, 3
PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY = 0, 2, 3, 8
UNCOMPRESSED, SNAPPY = 0, 1
MAX_RUN_LENGTH = 2**28


CHUNK_DTYPE = define_record("start", "size", "uncompressed_size", "level_count", "codec")
# A definition level below `element_definition` is a null or empty list.
# With `declines_null_elements`, a list with a null element leaves the row group to Arrow.
COLUMN_DTYPE = define_record(
    "value_bytes", "max_definition", "is_list", "element_definition", "declines_null_elements"
)
# All fields after `encoding` are addresses.
PAGE_DTYPE = define_record(
    *("type", "count", "encoding", "repetitions", "repetitions_end"),
    *("definitions", "definitions_end", "values", "values_end"),
)
# A `struct ArrowArray` whose null count and offset are 0.
ARRAY_WITHOUT_NULLS = np.zeros(10, np.int64)
LOW_BITS = 0x0101010101010101
# A product with this has the low bit of each byte of the other factor in its top byte.
BIT_GATHER_FACTOR = 0x0102040810204080


@kernel
def read_chunk_table(footer: NDArray[np.uint8], chunks: NDArray) -> bool:
    """Fill `chunks[row_group, leaf_column]` from the bytes of a `FileMetaData` struct."""
    fields = np.empty(SCRATCH_LENGTH, np.int64)
    end = get_address(footer) + len(footer)
    read_struct(get_address(footer), end, fields)
    group_count, _, group = read_list_header(get_container(fields, FILE_ROW_GROUPS), end)
    if group_count != len(chunks):
        return False
    for group_index in range(group_count):
        group = read_struct(group, end, fields)
        column_count, _, column = read_list_header(get_container(fields, GROUP_COLUMNS), end)
        if column_count != chunks.shape[1]:
            return False
        for chunk in chunks[group_index]:
            column = read_struct(column, end, fields)
            is_external = fields[CHUNK_FILE_PATH] != ABSENT
            if read_struct(get_container(fields, CHUNK_METADATA), end, fields) > end or is_external:
                return False
            chunk.start = fields[COLUMN_DATA_OFFSET]
            if 0 < fields[COLUMN_DICTIONARY_OFFSET] < chunk.start:
                chunk.start = fields[COLUMN_DICTIONARY_OFFSET]
            chunk.size = fields[COLUMN_SIZE]
            chunk.uncompressed_size = fields[COLUMN_UNCOMPRESSED_SIZE]
            chunk.level_count = fields[COLUMN_VALUE_COUNT]
            chunk.codec = fields[COLUMN_CODEC]
    return True


@kernel
def expand_levels(address: Address, stop: int, width: int, levels: NDArray[np.uint8]) -> bool:
    """Fill `levels`, which needs padding, from runs of repeated or packed values of 1 or 2 bits."""
    output = get_address(levels)
    output_end = output + len(levels)
    half_mask = ((1 << 4 * width) - 1) * 0x0000000100000001
    quarter_mask = ((1 << 2 * width) - 1) * 0x0001000100010001
    byte_mask = ((1 << width) - 1) * LOW_BITS
    while output < output_end:
        header, address = read_varint(address, stop)
        length = header >> 1
        if header & 1:
            if not 0 < length <= stop - address or address + length * width > stop:
                return False
            for group in range(min(length, (output_end - output + 7) >> 3)):
                bits = load_word(address + group * width) & ((1 << 8 * width) - 1)
                bits = (bits | bits << 32 - 4 * width) & half_mask
                bits = (bits | bits << 16 - 2 * width) & quarter_mask
                store(output, (bits | bits << 8 - width) & byte_mask)
                output += 8
            address += length * width
        else:
            if not 0 < length <= output_end - output:
                return False
            if address >= stop or (load_word(address) & 255) >> width:
                return False
            bits = (load_word(address) & 255) * LOW_BITS
            for start in range(output, output + length, 32):
                store(start, bits)
                store(start + 8, bits)
                store(start + 16, bits)
                store(start + 24, bits)
            address += 1
            output += length
    return address == stop


@inline_kernel
def read_plain_values(page: Record, value_bytes: int, output: NDArray[np.int64]) -> bool:
    address = page.values
    if address + value_bytes * len(output) != page.values_end:
        return False
    if value_bytes == 8:
        for index in range(len(output)):
            output[index] = load_word(address + 8 * index)
    else:
        for index in range(len(output)):
            output[index] = load_word(address + 4 * index) << 32 >> 32
    return True


@kernel
def read_dictionary_values(
    address: Address, end: int, dictionary: NDArray[np.int64], output: NDArray[np.int64]
) -> bool:
    width = load_word(address) & 255
    address += 1
    while len(output):
        header, address = read_varint(address, end)
        is_packed = header & 1
        # Only a packed run may end with padding.
        if header >> 1 > (MAX_RUN_LENGTH if is_packed else len(output)):
            return False
        length = header >> 1 << 3 * is_packed
        run = output[:length]
        # A repeated value is read as if it were packed with a stride of zero.
        byte_count = ((length if is_packed else 1) * width + 7) >> 3
        if width > 32 or len(run) == 0 or address + byte_count > end:
            return False
        entry_width = width if is_packed else 8 * byte_count
        for index in range(len(run)):
            entry = unpack_value(address, index * is_packed, entry_width)
            if entry >= len(dictionary):
                return False
            run[index] = dictionary[entry]
        address += byte_count
        output = output[len(run) :]
    return address >= end


@inline_kernel
def count_levels(levels: NDArray[np.uint8], level: int) -> int:
    count = np.int32(0)
    for index in range(len(levels)):
        count = np.int32(count + (levels[index] == np.uint8(level)))
    return int(count)


@inline_kernel
def continues_empty_list(
    repetitions: NDArray[np.uint8], definitions: NDArray[np.uint8], column: Record
) -> bool:
    limit = np.uint8(column.element_definition)
    is_invalid = np.uint8(repetitions[0] & (definitions[0] < limit))
    for index in range(len(definitions) - 1):
        is_empty = min(definitions[index], definitions[index + 1]) < limit
        is_invalid = np.uint8(is_invalid | repetitions[index + 1] & is_empty)
    return bool(is_invalid)


@inline_kernel
def write_stops(
    repetitions: NDArray[np.uint8],
    definitions: NDArray[np.uint8],
    max_definition: int,
    stops: NDArray[np.int32],
) -> int:
    """Write the end offsets of a page's bags. `stops[0]` belongs to the bag before the page.

    Return the number of bags that begin in the page, or -1 if `stops` cannot hold them.
    """
    start_count = count_levels(repetitions, 0) if len(repetitions) else len(definitions)
    if start_count >= len(stops):
        return -1
    cursor = np.int64(stops[0])
    if start_count == len(definitions):
        for block in range(len(definitions) >> 3):
            differences = (
                load_word(get_address(definitions) + 8 * block) ^ max_definition * LOW_BITS
            )
            is_defined = np.uint64(~(differences | differences >> 1) & LOW_BITS)
            bits = np.int64(is_defined * np.uint64(BIT_GATHER_FACTOR) >> np.uint64(56))
            cursor = write_bit_stops(bits, cursor, get_address(stops) + 4 + 32 * block)
        for index in range(len(definitions) & -8, len(definitions)):
            cursor += definitions[index] == max_definition
            stops[index + 1] = cursor
    else:
        address = get_address(stops)
        for index in range(len(definitions)):
            address += 4 * (repetitions[index] == 0)
            cursor += definitions[index] == max_definition
            store(address, np.int32(cursor))
    return start_count


@inline_kernel
def find_prefixed_levels(address: Address, end: int, is_present: int) -> tuple[int, int]:
    """Return the bounds of the levels of a version 1 page, which follow their 4-byte size."""
    if not is_present or address > end:
        return address, address
    return address + 4, address + 4 + (load_word(address) & 0xFFFFFFFF)


@kernel
def open_page(
    address: Address,
    chunk_end: int,
    codec: int,
    column: Record,
    fields: NDArray[np.int64],
    page_buffer: NDArray[np.uint8],
    page: Record,
) -> int:
    """Decompress the page at `address` and fill `page`. Return the address after it, or 0."""
    start = read_struct(address, chunk_end, fields)
    size, output_size = fields[PAGE_SIZE], fields[PAGE_UNCOMPRESSED_SIZE]
    page.type = fields[PAGE_TYPE]
    if not 0 <= size <= chunk_end - start or fields[PAGE_CHECKSUM] != ABSENT:
        return 0
    header_field = PAGE_V1_HEADER if page.type == V1_PAGE else PAGE_DICTIONARY_HEADER
    header = get_container(fields, PAGE_V2_HEADER if page.type == V2_PAGE else header_field)
    if read_struct(header, chunk_end, fields) > chunk_end:
        return 0
    page.count, page.encoding = fields[VALUE_COUNT], fields[V1_ENCODING]
    page.values, page.values_end = start, start + size
    is_compressed = codec == SNAPPY
    if page.type == V2_PAGE:
        repetition_size, definition_size = fields[V2_REPETITION_SIZE], fields[V2_DEFINITION_SIZE]
        if not (0 <= repetition_size <= size and 0 <= definition_size <= size - repetition_size):
            return 0
        page.encoding = fields[V2_ENCODING]
        page.repetitions = start
        page.repetitions_end = page.definitions = start + repetition_size
        page.definitions_end = page.values = page.definitions + definition_size
        output_size -= page.values - start
        is_compressed = is_compressed and fields[V2_IS_COMPRESSED] != 0
    if is_compressed and page.values < page.values_end:
        output = get_address(page_buffer)
        if not 0 <= output_size <= len(page_buffer) - SLACK_BYTES:
            return 0
        if not decompress_snappy(page.values, page.values_end, output, output + output_size):
            return 0
        page.values, page.values_end = output, output + output_size
    if page.values_end - page.values != output_size:
        return 0
    if page.type == V1_PAGE:
        if (column.is_list and fields[V1_REPETITION_ENCODING] != RLE) or (
            column.max_definition and fields[V1_DEFINITION_ENCODING] != RLE
        ):
            return 0
        page.repetitions, page.repetitions_end = find_prefixed_levels(
            page.values, page.values_end, column.is_list
        )
        page.definitions, page.definitions_end = find_prefixed_levels(
            page.repetitions_end, page.values_end, column.max_definition
        )
        page.values = page.definitions_end
    return start + size if page.values <= page.values_end else 0


@kernel
def decode_chunk(
    address: Address,
    chunk: Record,
    column: Record,
    fields: NDArray[np.int64],
    page_buffer: NDArray[np.uint8],
    page: Record,
    levels: NDArray[np.uint8],
    stops: NDArray[np.int32],
    ids: NDArray[np.int64],
) -> bool:
    """Decode the column chunk at `address`. Its IDs begin at `ids[stops[0]]`."""
    chunk_end, remaining_count = address + chunk.size, chunk.level_count
    dictionary = np.empty(0, np.int64)
    row = 0
    while remaining_count > 0:
        address = Address(
            open_page(address, chunk_end, chunk.codec, column, fields, page_buffer, page)
        )
        if not address or not 0 <= page.count <= remaining_count:
            return False
        if page.type == DICTIONARY_PAGE:
            dictionary = np.empty(page.count, np.int64)
            is_plain = page.encoding in (PLAIN, PLAIN_DICTIONARY)
            if row or not is_plain or not read_plain_values(page, column.value_bytes, dictionary):
                return False
            continue
        if page.type not in (V1_PAGE, V2_PAGE):
            return False
        remaining_count -= page.count
        repetitions = levels[: page.count * column.is_list]
        definitions = levels[len(levels) // 2 :][: page.count]
        width = (column.max_definition + 2) >> 1
        if not column.max_definition:
            definitions[:] = 0
        elif not expand_levels(page.definitions, page.definitions_end, width, definitions):
            return False
        if not expand_levels(page.repetitions, page.repetitions_end, column.is_list, repetitions):
            return False
        if column.max_definition == 2 and count_levels(definitions, 3):
            return False
        if column.declines_null_elements and count_levels(definitions, column.element_definition):
            return False
        first = stops[row]
        start_count = write_stops(repetitions, definitions, column.max_definition, stops[row:])
        if start_count < 0 or (row == 0 and len(repetitions) > 0 and repetitions[0] != 0):
            return False
        if start_count < page.count and continues_empty_list(repetitions, definitions, column):
            return False
        row += start_count
        page_ids = ids[first : stops[row]]
        if page.encoding in (PLAIN_DICTIONARY, RLE_DICTIONARY):
            if not read_dictionary_values(page.values, page.values_end, dictionary, page_ids):
                return False
        elif page.encoding != PLAIN or not read_plain_values(page, column.value_bytes, page_ids):
            return False
    return row == len(stops) - 1 and address == chunk_end


@inline_kernel
def truncate_keys(keys: NDArray[np.int64], integer_format: int) -> None:
    """Convert sign-extended Parquet values to the column's type, as Arrow does."""
    shift = 64 - 8 * abs(integer_format)
    mask = -1 if integer_format < 0 else (1 << (64 - shift) % 64) - 1
    for index in range(len(keys) if shift else 0):
        keys[index] = keys[index] << shift >> shift & mask


@kernel
def convert_keys(
    feature: Record,
    stops: NDArray[np.int32],
    ids: NDArray[np.int64],
    mask_stops: NDArray[np.int32],
    masks: NDArray[np.int64],
) -> int:
    """Filter and hash one feature in place. Return its unseen ID count, or -1 if it is invalid."""
    first, longest, unseen_count = stops[0], find_max_length(stops), 0
    keys = ids[first : stops[-1]]
    truncate_keys(keys, feature.value_format)
    if feature.has_mask or count_skipped_keys(feature, keys) or 0 < feature.max_length < longest:
        array, bounds = get_address(ARRAY_WITHOUT_NULLS), stops.astype(np.int64)
        element_indices = np.empty(0, np.float32)
        if feature.has_mask:
            status, _, unseen_count = filter_sequences(
                array, array, feature, keys, bounds, element_indices, mask_stops, masks
            )
            if status != SUCCESS:
                return -1
        else:
            unseen_count = filter_lists(array, array, feature, keys, bounds, element_indices)
        for index in range(len(stops)):
            stops[index] = first + bounds[index]
        keys, longest = keys[: bounds[-1]], find_max_length(stops)
    for index in range(len(keys) if feature.is_hashed and not feature.defers_hashing else 0):
        keys[index] = hash_key(keys[index], feature.row_count)
    is_in_range = feature.is_hashed != 0 or find_invalid_key(keys, feature.row_count) < 0
    return unseen_count if is_in_range and longest <= MAX_BAG_LENGTH else -1


@kernel
def decode_chunks(
    content: NDArray[np.uint8],
    chunks: NDArray,
    columns: NDArray,
    features: NDArray,
    page_buffer: NDArray[np.uint8],
    levels: NDArray[np.uint8],
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    mask_offsets: NDArray[np.int32],
    masks: NDArray[np.int64],
) -> int:
    """Decode one chunk per feature. Return the number of skipped unseen IDs, or -1 on failure.

    The `start` of a chunk is an index into `content`. `content`, `page_buffer` and each half of
    `levels` need SLACK_BYTES of padding. Each half of `levels` must hold the levels of any chunk,
    `ids` those of all chunks, and `masks` those of the features with `has_mask`.
    """
    fields, pages = np.empty(SCRATCH_LENGTH, np.int64), np.zeros(1, PAGE_DTYPE)
    sample_count = (len(offsets) - 1) // len(columns)
    offsets[0] = mask_offsets[0] = total_unseen_count = 0
    for feature in range(len(columns)):
        chunk, column = chunks[feature], columns[feature]
        stops = offsets[feature * sample_count : (feature + 1) * sample_count + 1]
        address = get_address(content) + chunk.start
        if not decode_chunk(
            address, chunk, column, fields, page_buffer, pages[0], levels, stops, ids
        ):
            return -1
        unseen_count = convert_keys(features[feature], stops, ids, mask_offsets, masks)
        mask_offsets = mask_offsets[sample_count * features[feature].has_mask :]
        if unseen_count < 0:
            return -1
        total_unseen_count += unseen_count
    return total_unseen_count
