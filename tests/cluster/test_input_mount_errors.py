"""An outage of one member's input mount pauses the job, and is no error of the input."""

import errno
import os
from dataclasses import replace

import pytest

from shardembed.cluster.common.failures import classify_error
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.data.input_files.files import InputUnavailableError, translate_read_errors
from shardembed.data.input_files.read_errors import FileKey, attach_file_key
from tests.cluster.test_decisions import IDS, POLICY, observe


@pytest.mark.parametrize("error_number", [errno.ESTALE, errno.EIO], ids=errno.errorcode.get)
@pytest.mark.parametrize("fixed_agent_count", [POLICY.fixed_agent_count, len(IDS)])
def test_input_outage_of_one_member_pauses_the_job(error_number, fixed_agent_count):
    with (
        pytest.raises(InputUnavailableError) as raised,
        attach_file_key(lambda: FileKey("train", 0, "0.parquet")),
        translate_read_errors("/mnt/train/0.parquet"),
    ):
        raise OSError(error_number, os.strerror(error_number))
    policy = replace(POLICY, fixed_agent_count=fixed_agent_count)
    # The error of a listing has no file key.
    for error in (raised.value, raised.value.__cause__):
        failure = classify_error(error, IDS)
        assert (failure.kind, failure.is_input_error) == ("storage", False)
        observation = observe(generation=GenerationView(IDS, failures=(("b", failure),)))
        assert isinstance(decide_action(observation, policy), decisions.Pause)
