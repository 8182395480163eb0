import pytest

from shardembed import faults
from shardembed.export_format import parts


@pytest.fixture
def small_blocks(monkeypatch):
    """Give tiny tables several blocks and parts."""
    monkeypatch.setattr(parts, "BLOCK_BYTES", 1024)
    monkeypatch.setattr(parts, "PART_BYTES", 8192)


@pytest.fixture
def fault_handlers(monkeypatch):
    monkeypatch.setattr(faults, "fault_handlers", [])
    return faults.fault_handlers
