"""Keeps on host 0 what a successor of the coordinator needs to adopt the running generation.

One copy suffices, because the loss of any member ends the generation.
"""

from shardembed.cluster.common.job_metadata import GenerationRecord
from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.errors import PeerError

# The number and the nonce of a generation.
RecordKey = tuple[int, str]


class TrainingRecords:
    def __init__(self, control_rpc: ControlRpcClient, timeout: float) -> None:
        self._control_rpc, self._timeout = control_rpc, timeout
        self._latest: tuple[RecordKey, bytes] = (-1, ""), b""
        control_rpc.register_method("store_record", tuple[RecordKey, bytes], self._handle_store)
        control_rpc.register_method("fetch_record", RecordKey, self._handle_fetch)

    def store_record(self, address: str, generation: GenerationRecord, content: bytes) -> None:
        request = (generation.number, generation.nonce), content
        self._control_rpc.call(address, "store_record", request, None, self._timeout)

    def fetch_record(self, address: str, generation: GenerationRecord) -> bytes:
        key = generation.number, generation.nonce
        return self._control_rpc.call(address, "fetch_record", key, bytes, self._timeout)

    async def _handle_store(self, request: tuple[RecordKey, bytes]) -> None:
        self._latest = max(self._latest, request)

    async def _handle_fetch(self, key: RecordKey) -> bytes:
        if key != self._latest[0]:
            raise PeerError(f"host 0 has no record of generation {key[0]}")
        return self._latest[1]
