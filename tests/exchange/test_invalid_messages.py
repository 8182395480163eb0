"""An invalid message or plan from another host raises PeerError."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest

from shardembed.config.tables import build_table_layouts
from shardembed.errors import PeerError
from shardembed.exchange.relocation.location_kernels import ACCESS, encode_order
from shardembed.exchange.relocation.move_kernels import decode_order
from shardembed.exchange.request_messages import Incoming
from shardembed.exchange.sums.messages import locate_vectors
from shardembed.numerics.codec import ABSENT_HEADER
from shardembed.storage.plan import MAX_POOL_ROW_COUNT, MAX_RELOCATED_ROW_COUNT
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Arena
from tests.support.hosts import build_plan
from tests.support.jobs import create_job
from tests.support.parser_fuzzer import MUTATION_COUNT

PARSER_NAMES = [
    "samples",
    "queries",
    "locations",
    "requests",
    "relayed_requests",
    "vectors",
    "replicas",
    "differences",
    "block_sums",
    "metrics",
]


def test_mutated_messages_are_rejected_or_stay_in_bounds(tmp_path, pytestconfig):
    cache_directory = pytestconfig.cache.mkdir("bounds_checked_kernels")
    environment = os.environ | {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CACHE_DIR": str(cache_directory)}
    command = [sys.executable, "-Xfaulthandler", "-m", "tests.support.parser_fuzzer", tmp_path]
    output = subprocess.check_output(
        command + PARSER_NAMES, env=environment, cwd=pytestconfig.rootpath
    )
    rejection_counts = json.loads(output)
    assert all(100 < rejection_counts[name] < MUTATION_COUNT - 10 for name in PARSER_NAMES), output


def is_vector_accepted(incoming, header, byte_count, is_gradient=False):
    message = np.array([header & 255, header >> 8, *[0] * byte_count], np.uint8)
    return locate_vectors(
        message.ctypes.data, 0, message.nbytes, incoming.widths, incoming.references, is_gradient
    )


@pytest.fixture
def incoming():
    return Incoming(np.zeros(1, np.int64), np.full(1, 16, np.int16), np.array([0, 1]))


def test_only_headers_that_the_encoder_writes_are_accepted(incoming):
    accepted = {
        (header, byte_count)
        for header in range(128)
        for byte_count in range(130)
        if is_vector_accepted(incoming, header, byte_count)
    }
    packed = {(exponent << 6 | bits, 2 * bits) for bits in range(24, 53) for exponent in (0, 1)}
    packed |= {(1 << 6 | bits, 2 * bits) for bits in range(3, 24)}
    with_block_exponents = {(bits, 2 * bits + 1) for bits in range(3, 24)}
    assert accepted == {(0, 64), (1, 128), (ABSENT_HEADER, 0), *packed, *with_block_exponents}


def test_only_gradients_may_be_expansions(incoming):
    accepted = {
        (term_count, is_gradient)
        for term_count in range(1024)
        for is_gradient in (False, True)
        if is_vector_accepted(incoming, term_count << 6 | 63, 128 * term_count, is_gradient)
    }
    assert accepted == {(term_count, True) for term_count in range(2, 17)}


def test_absent_vector_keeps_its_reference(incoming):
    incoming.references[0] = 7
    assert is_vector_accepted(incoming, ABSENT_HEADER, 0)
    assert incoming.references[0] == 7


@pytest.mark.parametrize("host_count", [2, 3, 128, 1000])
def test_order_for_the_last_slot_fits_in_32_bits(host_count):
    slot = MAX_RELOCATED_ROW_COUNT + MAX_POOL_ROW_COUNT - 1
    index, manager = divmod(slot, host_count)
    order = encode_order(index, host_count, host_count - 1, ACCESS)
    assert decode_order(order % 2**32, host_count, manager) == (slot, host_count - 1, ACCESS)


@pytest.mark.parametrize(
    ("row_count", "relocation_pool_row_count", "message"),
    [(10, 2**30, "1073741824 spare slots"), (2**33, 10, "4294967296 relocated rows")],
)
def test_plan_that_overflows_the_directory_is_refused(
    tmp_path, row_count, relocation_pool_row_count, message
):
    tables = [{"name": "item", "num_embeddings": row_count, "embedding_dim": 1}]
    job, arena = create_job(tmp_path, tables=tables), Arena()
    layouts = build_table_layouts(job, 1)
    plan = build_plan(
        layouts,
        2,
        8,
        1,
        {"is_relocated": True},
        relocation_pool_row_count=relocation_pool_row_count,
    )
    with pytest.raises(PeerError, match=message):
        ShardStore(arena, layouts).assign_shards(plan, 0)
