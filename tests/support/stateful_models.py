"""Writes jobs whose model is given by the statements of its constructor and its forward pass."""

import json
import textwrap

from tests.support.jobs import create_job

MODEL_TEMPLATE = """
import dataclasses, functools, json, math, types
from pathlib import Path

import numpy as np
import torch
from torch import nn


def read_setting():
    return json.loads(Path(__file__).with_name("setting.json").read_text())


{definitions}


class Model(nn.Module):
    def __init__(self, spec, **kwargs):
        super().__init__()
        self.head = nn.Linear(spec.padded_width + spec.dense_feature_count, 1)
{constructor}

    def forward(self, dense, embeddings):
        extra = 0
{forward}
        return self.head(torch.cat([embeddings.get_padded(), dense], dim=1))[:, 0] + extra

{methods}
"""


def write_setting(directory, value):
    (directory / "setting.json").write_text(json.dumps(value))


def write_model(directory, constructor="", forward="", definitions="", methods="", setting=0):
    directory.mkdir(parents=True, exist_ok=True)
    source = MODEL_TEMPLATE.format(
        definitions=definitions,
        constructor=textwrap.indent(constructor, " " * 8),
        forward=textwrap.indent(forward, " " * 8),
        methods=textwrap.indent(methods, " " * 4),
    )
    (directory / "stateful_ranking.py").write_text(source)
    write_setting(directory, setting)


def create_model_job(directory, *statements, model=None, job_options=None, **named_statements):
    write_model(directory, *statements, **named_statements)
    model = {"factory": "stateful_ranking:Model"} | (model or {})
    return create_job(directory, model=model, **job_options or {})
