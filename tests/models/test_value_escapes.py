"""A graph has every effect of a tensor's values on the code, or the model is refused."""

import re

import numpy as np
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.support.model_changes import EAGER, describe_host
from tests.support.stateful_models import create_model_job

DEFINITIONS = """
import copy, io, logging, pickle, pprint, string, sys, warnings
OFFSETS, NAMES, LOGGER = {"5000": 1.0}, [], logging.getLogger(__name__)
def describe(value): return f"{value}"
def report(rank, text):
    if rank == 0: LOGGER.debug("scene %s", text)
def log(text): NAMES[:] = [text]
def add_offset(row, scene): row += OFFSETS.get(str(scene), 0.0)
def add_offset_to_view(rows, scene): row = rows[0]; row += OFFSETS.get(str(scene), 0.0)
def add_in_place(row, scene): row = row.add_(OFFSETS.get(str(scene), 0.0))
def append_key(keys, scene): keys.append(str(scene))
def extend_keys(keys, scene): keys += [str(scene)]
def print_suffixed(prefix, scene): prefix += f" {scene}"; print(prefix)
store = lambda text: NAMES.append(text)
ignore = lambda *args: None
debug_lambda = lambda text: LOGGER.debug(text)
print_error, trace = functools.partial(print, file=sys.stderr), print
BUFFER = io.StringIO()
print_buffer = functools.partial(print, file=BUFFER)
@dataclasses.dataclass
class Features: scenes: torch.Tensor
class Monitor(nn.Module):
    def report(self, text): LOGGER.debug(text)
PARENT = nn.ModuleDict({"monitor": Monitor()})
"""
SCENE = "scenes = dense[:, 0].long()\nscene = scenes[0].item()\n"
RETURN = "\nreturn 0 * self.head.bias + 0 * embeddings['item'].sum(1) + extra"


def create_job(directory, forward, model=None):
    options = {"training": {"max_steps": 0}}
    return create_model_job(
        directory, "", forward + RETURN, DEFINITIONS, model=model, job_options=options
    )


def predict_logits(directory, values, model=None):
    count = len(values)
    request = {"user": [1] * count, "item": [1] * count, "history": [[1]] * count}
    request |= {"tag": [1] * count, "dense_0": values, "dense_1": [0.0] * count}
    scores = (model or shardembed.load_model(directory / "model")).predict(request)
    return np.log(scores / (1 - scores))


@pytest.mark.parametrize(
    "statement",
    [
        "key = str(scene)",
        "key = f'{scene:d}'",
        "key = '%s' % scene",
        "key = repr(scenes.tolist())",
        "key = f'{scenes[0]}'",
        "key = str(scenes)",
        "key = string.Template('$x').substitute(x=scene)",
        "key = pprint.pformat(scene)",
        "key = str(pickle.loads(pickle.dumps(scene)))",
        "key = describe(scene)",
        "key = str(copy.copy(scene)); print(key)",
        "log(str(scene)); key = NAMES[0]",
        "text = io.StringIO(); print(scene, file=text); key = text.getvalue().strip()",
        "add_offset(dense[:, 0] * 1, scene); key = ''",
        "add_offset_to_view(dense * 1, scene); key = ''",
        "add_in_place(dense[:, 0] * 1, scene); key = ''",
        "keys = []; append_key(keys, scene); key = keys[0]",
        "keys = []; extend_keys(keys, scene); key = keys[0]",
        "keys = []; alias = keys; keys.append(str(scene)); key = alias[0]",
        "keys = alias = {}; keys[0] = str(scene); key = alias[0]",
        "store(str(scene)); key = NAMES.pop()",
        "print_buffer(scene); key = BUFFER.getvalue()",
        "key = str(Features(scenes))",
    ],
)
def test_text_that_may_select_a_layer_is_refused(tmp_path, statement):
    job = create_job(tmp_path, f"{SCENE}{statement}\nextra = OFFSETS.get(key, 0.0)")
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*value.*ranking\.py, line"):
        describe_host(job)


MESSAGES = """
print(scene, f"{scenes[0]:>4} {dense.shape}", ", ".join(str(x) for x in (scene, 1)))
LOGGER.info(f"{dense.mean().item():.3f}")
logging.getLogger("ranker").warning("%s", scenes)
sys.stderr.write("{}".format(scene))
report(0, describe(scene))
torch._assert(len(dense) < 10**6, f"scene {scene}")
message = "scene " + str(scene)
message += repr(dense.size(0))
warnings.warn(message, DeprecationWarning)
assert len(dense) < 10**6, message
with torch.profiler.record_function(f"batch {dense.size(0)}"): pass
parts, fields = [], {}
parts.append(f"{dense.mean():.3f}")
fields["scene"] = str(scene)
LOGGER.debug(", ".join(parts), extra=fields)
LOGGER.debug(f"{Features(scenes)}")
PARENT.monitor.report(f"{scene}")
print_suffixed("scene", scene)
ignore(f"{scene}")
debug_lambda(f"{scene}")
print_error(scene)
trace(scene)
if self.training: NAMES[:] = [str(scene)]
"""


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_messages_are_accepted(tmp_path):
    run_reference(create_job(tmp_path, f"{SCENE}{MESSAGES}extra = dense[:, 0]"), tmp_path / "model")
    np.testing.assert_allclose(predict_logits(tmp_path, [2.0, -1.0]), [2, -1], atol=1e-5)


def test_text_of_a_constant_size_keeps_the_hash(tmp_path):
    hashes = [
        describe_host(create_job(tmp_path / name, f"extra = {{'2': 1.0}}[{key}]"))[0].graphs
        for name, key in (("text", "str(dense.shape[1])"), ("literal", "'2'"))
    ]
    assert hashes[0].scoring_hash == hashes[1].scoring_hash


def test_text_of_an_unbounded_length_is_refused(tmp_path):
    forward = "extra = OFFSETS.get(str(embeddings.get_sequence('a').mask.shape[1]), 0.0)"
    table = {"num_embeddings": 50, "embedding_dim": 4}
    options = {"tables": [table | {"name": "item"}, table | {"name": "a", "pooling": "none"}]}
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*Set max_length"):
        describe_host(create_model_job(tmp_path, "", forward, DEFINITIONS, job_options=options))


@pytest.mark.parametrize("key", ["str(scene)", "f'{scenes[0]}'"])
def test_text_in_training_is_not_compiled(tmp_path, key):
    forward = f"{SCENE}if self.training: extra = OFFSETS.get({key}, 0.0)"
    with pytest.raises(InvalidJobError, match=f"cannot be compiled: .* text .*{re.escape(key)}"):
        ReferenceTrainer(create_job(tmp_path, forward, {"execution": "compiled"}))


def test_serving_refuses_what_its_program_lacks(tmp_path):
    job = create_job(tmp_path, f"{SCENE}extra = OFFSETS.get(str(scene), 0.0)", EAGER)
    run_reference(job, tmp_path / "model")
    with pytest.raises(InvalidJobError, match="to a text"):
        write_serving_export(tmp_path / "model", tmp_path / "serving")


@pytest.mark.parametrize(
    "statement",
    [
        "for each in buckets.unique(): extra += each",
        "extra = len(buckets.bincount().tolist())",
        "extra = len(torch.arange(buckets.max().item() + 1).unbind())",
        "extra = len(torch.arange(buckets.max().tolist() + 1).unbind())",
        "extra = len(nn.functional.one_hot(buckets).unbind(1))",
        "for each in torch.arange(3)[(buckets[:, None] == torch.arange(3)).any(0)]: extra += each",
        "m = torch.zeros(2) > 0; m[buckets] = True; extra = len(dense[:, ~m].unbind(1))",
        "m = dense.new_zeros(2) > 0; m[buckets] = True; extra = len(torch.ones(2)[m].unbind())",
        "extra = len(torch.ones_like(buckets.unique()).nonzero().unbind())",
        "extra = len(buckets.bincount(minlength=1).tolist())",
        "extra = len((5000 - dense).clamp(max=0).argmax(1).bincount(minlength=1).tolist())",
        "i = dense.argmax(1); i += 2 * buckets; extra = len(i.bincount(minlength=2).tolist())",
    ],
)
def test_count_that_all_fixed_inputs_share_is_no_constant(tmp_path, statement):
    job = create_job(tmp_path, f"buckets = (dense[:, 0] > 5000).long()\n{statement}")
    with pytest.raises(InvalidJobError, match=f"cannot be traced.*{re.escape(statement)}"):
        describe_host(job)


@pytest.mark.parametrize(
    "selection",
    [
        "dense[:, torch.tensor([True, False])]",
        "dense[:, self.selected]",
        "dense.repeat_interleave(torch.tensor([1, 0]), 1)",
        "dense[:, : torch.tensor(1)]",
        "dense[:, dense.new_ones(2, 2).tril()[0].bool()]",
        "dense[:, torch.ones_like(dense[0]).cumsum(0) < 2]",
        "dense[:, torch.tensor([1, 0]).type_as(dense).bool()]",
        "dense[:, self.weights > 0]",
        "dense[:, : len(dense.argmax(1).bincount(minlength=2).tolist()) - 1]",
        "dense[:, : len(dense.topk(2)[1].T.flatten().bincount(minlength=2).tolist()) - 1]",
    ],
)
def test_count_of_a_constant_selection_is_accepted(tmp_path, selection):
    constructor = "self.register_buffer('selected', torch.tensor([True, False]))"
    constructor += "\nself.register_buffer('weights', torch.tensor([1.0, 0.0]))"
    forward = f"extra = sum({selection}.unbind(1)){RETURN}"
    options = {"training": {"max_steps": 0}}
    job = create_model_job(tmp_path, constructor, forward, job_options=options)
    run_reference(job, tmp_path / "model")
    np.testing.assert_allclose(predict_logits(tmp_path, [2.0, -1.0]), [2, -1], atol=1e-5)


@pytest.mark.parametrize("update", ["self.weights.mul_(0.5)", "self.weights = 0.5 * self.weights"])
def test_count_that_a_changing_buffer_selects_is_no_constant(tmp_path, update):
    constructor = "self.register_buffer('weights', torch.tensor([1.0, 0.0]))"
    forward = f"if self.training: {update}\nextra = len(dense[:, self.weights > 0.1].unbind(1))"
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*unbind"):
        describe_host(create_model_job(tmp_path, constructor, forward))


def test_count_that_a_changing_integer_buffer_selects_is_no_constant(tmp_path):
    constructor = "self.register_buffer('gates', torch.tensor([2, 9]))"
    forward = "if self.training: self.gates -= 1\nextra = len(dense[:, self.gates > 0].unbind(1))"
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*unbind"):
        describe_host(create_model_job(tmp_path, constructor, forward))


@pytest.mark.xfail(strict=True, reason="README.md", raises=pytest.fail.Exception)
def test_count_of_the_indices_of_a_changing_buffer_is_no_constant(tmp_path):
    constructor = "self.register_buffer('gates', torch.tensor([2, 9]))"
    forward = "if self.training: self.gates -= 1\n"
    forward += "extra = sum(dense[:, i] for i in (self.gates > 0).nonzero().flatten())" + RETURN
    with pytest.raises(InvalidJobError, match=r"cannot be traced.*nonzero"):
        describe_host(create_model_job(tmp_path, constructor, forward))


BUFFER_MASK = "self.register_buffer('gates', torch.tensor(kwargs['gates']))"
FROZEN_MASK = "self.gates = nn.Parameter(torch.tensor(kwargs['gates']), requires_grad=False)"


def create_warm_mask_job(directory, constructor, gates):
    """The export in `first` has the mask [1, 0]."""
    forward = "extra = sum(dense[:, self.gates > 0].unbind(1))" + RETURN
    options = {
        "model": {"kwargs": {"gates": [1.0, 0.0]}},
        "job_options": {"training": {"max_steps": 0}},
    }
    run_reference(create_model_job(directory, constructor, forward, **options), directory / "first")
    overrides = ["warm_start.path=first", f"model.kwargs.gates={gates}"]
    return shardembed.load_job(directory / "job.toml", overrides)


@pytest.mark.parametrize("constructor", [BUFFER_MASK, FROZEN_MASK], ids=["buffer", "parameter"])
def test_warm_start_with_a_mask_of_another_count_is_refused(tmp_path, constructor):
    job = create_warm_mask_job(tmp_path, constructor, [1.0, 1.0])
    with pytest.raises(InvalidJobError, match=r"warm start has other values for 'gates'.*unbind"):
        run_reference(job, tmp_path / "model")
    assert not (tmp_path / "model/model.json").exists()


def test_cluster_refuses_a_mask_of_another_count(tmp_path):
    job = create_warm_mask_job(tmp_path, BUFFER_MASK, [1.0, 1.0])
    with pytest.raises(InvalidJobError, match="warm start has other values for 'gates'"):
        shardembed.train(job, state_dir=tmp_path / "state", output=tmp_path / "model")
    assert not (tmp_path / "model/model.json").exists()


@pytest.mark.parametrize(
    ("constructor", "gates"), [(FROZEN_MASK, [1.0, 0.0]), (BUFFER_MASK, [0.0, 1.0])]
)
def test_warm_start_may_load_a_mask_with_the_same_count(tmp_path, constructor, gates):
    run_reference(create_warm_mask_job(tmp_path, constructor, gates), tmp_path / "model")
    np.testing.assert_allclose(predict_logits(tmp_path, [2.0, -1.0]), [2, -1], atol=1e-5)


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("x = dense[:, 0]; x.data = x.data.clamp(max=5000); extra = dense[:, 0] - x", 2),
        ("x = dense[:, 0] * 1; y = x.data; x.data = x.clamp(max=5000); extra = y - x", 2),
        ("x, y = dense.T * 1; y.data = x; x.clamp_(max=5000); extra = dense[:, 0] - y", 2),
        ("x, y = dense.T * 1; y.data = x; y.clamp_(max=5000); extra = dense[:, 0] - x", 2),
        ("x = dense * 1; x.data = x[:, 0].clamp(max=5000); extra = dense[:, 0] - x", 2),
        ("x = dense[:, 0] * 1; x.data = x.data.clamp(max=5000); extra = x - 4999", 1),
    ],
)
def test_data_assignment_changes_only_that_tensor(tmp_path, statements, expected):
    run_reference(create_job(tmp_path, statements), tmp_path / "model")
    np.testing.assert_allclose(predict_logits(tmp_path, [5002.0] * 2), [expected] * 2, atol=1e-5)


DATA_ACCESSES = """
x = dense[:, 0]; y = x.data; x.data = x.clamp(max=5000); assigned = y - x
z = dense[:, 0] * 1; z.data -= 5000; z.data.mul_(0.5)
dense.data = dense.data[:, 0].clamp(max=0.25)
extra = assigned + z + dense + 0 * self.head.weight.data.sum()"""


@pytest.mark.parametrize("model", [None, EAGER], ids=["traced", "eager"])
def test_serving_has_the_effects_of_data_accesses(tmp_path, model):
    run_reference(create_job(tmp_path, DATA_ACCESSES, model), tmp_path / "model")
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    logits = predict_logits(tmp_path, [5002.0, 4998.0], ServingModel(tmp_path / "serving"))
    np.testing.assert_allclose(logits, [2 + 1 + 0.25, 0 - 1 + 0.25], atol=1e-5)


INDIRECT_DEFINITIONS = """
import contextlib, textwrap, traceback
from torch.utils.dlpack import to_dlpack as export_tensor
def check_scene(scene): raise KeyError(str(scene))
def raise_text(text): raise KeyError(text)
def store_exception(text):
    try: raise KeyError(text)
    except LookupError as error: NAMES[:] = error.args
def store_and_return(text): NAMES[:] = [text]; return text
def select_by_text(text):
    if text == "5000": NAMES.append("5000")
    return text
def convert(tensor, export=torch.to_dlpack): return torch.from_dlpack(export(tensor))
def shorten(text):
    if len(text) > 80: text = text[:77] + "..."
    return text
class SceneError(ValueError):
    def __init__(self, text): self.text = text
class Formatter:
    count = 0
    def add_count(self, text):
        self.count += 1
        return self.indent(f"{self.count}: {text}")
    def indent(self, text): return textwrap.indent(shorten(text), "  ")
    def select(self, text): self.key = text; return text
FORMATTER = Formatter()
def require(condition, text):
    if not condition: raise SceneError(text)
def check_finite(tensor, text):
    assert tensor.isfinite().all(), text
    return tensor
def shift(tensor, text): return tensor + OFFSETS.get(text, 0.0)
class Router:
    def route(self, key, label, tensor): LOGGER.debug(label); return shift(tensor, key)
    def route_named(this, label, key, tensor): LOGGER.debug(label); return shift(tensor, key)
def if_verbose(function):
    @functools.wraps(function)
    def call(*args, **kwargs):
        if args[0].verbose: return function(*args, **kwargs)
    return call
def log_once(function, texts=set()):
    @functools.wraps(function)
    def call(text):
        if text not in texts: texts.add(text); function(text)
    return call
def insert_label(function):
    @functools.wraps(function)
    def call(self, *args): return function(self, "tower", *args)
    return call
class Reporter(Router):
    verbose, route_labeled = True, insert_label(Router.route_named)
    @if_verbose
    def report(self, text): LOGGER.debug(text)
@log_once
def report_new_text(text): LOGGER.debug(text)
REPORTER = Reporter()
def add_offsets(function):
    @functools.wraps(function)
    def call(tensor, text): return shift(function(tensor, text), text)
    return call
def skip_other_ranks(function):
    @functools.wraps(function)
    def call(*args, **kwargs):
        if not NAMES: return function(*args, **kwargs)
    return call
check_and_shift, report_once = add_offsets(check_finite), skip_other_ranks(report)
LOGGED_LAYER = nn.Identity()
LOGGED_LAYER.register_forward_hook(lambda layer, inputs, output: LOGGER.debug(f"{output.mean()}"))
"""
CATCH = "try: {}\nexcept KeyError as error: key = error.args[0]"


def create_indirect_job(directory, forward, model=None):
    definitions, options = DEFINITIONS + INDIRECT_DEFINITIONS, {"training": {"max_steps": 0}}
    return create_model_job(
        directory, "", SCENE + forward + RETURN, definitions, model=model, job_options=options
    )


@pytest.mark.parametrize(
    "statement",
    [
        CATCH.format("raise KeyError(str(scene))"),
        CATCH.format("check_scene(scene)"),
        CATCH.format("raise_text(str(scene))"),
        "try: assert False, str(scene)\nexcept Exception: key = traceback.format_exc()[-5:-1]",
        "store_exception(str(scene)); key = NAMES[0]",
        "try: _ = OFFSETS[str(scene)]; key = '5000'\nexcept KeyError: key = ''",
        "key = ''\nwith contextlib.suppress(KeyError): print(OFFSETS[str(scene)]); key = '5000'",
        "unused = log(str(scene)); key = NAMES[0]",
        "print(store_and_return(str(scene))); key = NAMES[0]",
        "NAMES[:] = ['']; print(select_by_text(str(scene))); key = NAMES[-1]",
        "LOGGER.debug(FORMATTER.select(str(scene))); key = FORMATTER.key",
        "keys = {}; unused = keys.setdefault(0, str(scene)); key = keys[0]",
        "unused = setattr(self, 'key', str(scene)); key = self.key",
        "unused = [log(each) for each in [str(scene)]]; key = NAMES[0]",
        "unused = list(map(log, [str(scene)])); key = NAMES[0]",
        "NAMES[:] = ['']; unused = str(scene) == '5000' and log('5000'); key = NAMES[0]",
        "key = str(torch.from_dlpack(torch.utils.dlpack.to_dlpack(scenes)).tolist()[0])",
        "key = str(torch.from_dlpack(export_tensor(scenes)).tolist()[0])",
        "dense = shift(dense, str(scene)); key = ''",
        "key = ''; dense = (lambda: torch.log(shift(dense, str(scene))))()",
        "dense = Router.route(Router(), str(scene), 'tower', dense); key = ''",
        "dense = REPORTER.route_named('tower', str(scene), dense); key = ''",
        pytest.param(
            "dense = REPORTER.route_labeled(str(scene), dense); key = ''",
            marks=pytest.mark.xfail(strict=True, reason="README.md", raises=pytest.fail.Exception),
        ),
        "dense = check_and_shift(dense, str(scene)); key = ''",
        "key = str(convert(scenes).tolist()[0])",
    ],
)
def test_value_that_returns_indirectly_is_refused(tmp_path, statement):
    job = create_indirect_job(tmp_path, f"{statement}\nextra = OFFSETS.get(key, 0.0)")
    with pytest.raises(InvalidJobError, match=r"cannot be traced: it (converts|passes|reads)"):
        describe_host(job)


INDIRECT_MESSAGES = """
print(shorten(f"{scenes}").strip().upper(), json.dumps({"scene": str(scene)}))
LOGGER.debug(FORMATTER.add_count(f"{scene}"))
LOGGER.debug(f"{scene}" if LOGGER.isEnabledFor(10) else "", OFFSETS.get(str(scene)))
fields = {"scene": str(scene)}
LOGGER.debug(" ".join(f"{name}={text.rjust(8)}" for name, text in fields.items()))
require(True, f"scene {scene}")
report_once(0, f"scene {scene}")
REPORTER.report(f"scene {scene}")
print(Path("scenes").joinpath(str(scene)))
try: require(False, f"scene {scene}")
except SceneError as error: LOGGER.debug("%s %s", error, traceback.format_exc())
except OSError as cause: NAMES[:] = [cause.errno]
if self.training: export_tensor(scenes)
weights = torch.from_dlpack(export_tensor(torch.tensor([1.0, 0.0])))
extra = check_finite(LOGGED_LAYER(dense), f"scene {scene}") @ weights"""


@pytest.mark.xfail(strict=True, reason="README.md", raises=InvalidJobError)
def test_decorator_may_skip_repeated_messages(tmp_path):
    describe_host(create_indirect_job(tmp_path, "report_new_text(f'{scene}'); extra = dense[:, 0]"))


def test_indirect_messages_are_accepted(tmp_path):
    run_reference(create_indirect_job(tmp_path, INDIRECT_MESSAGES), tmp_path / "model")
    np.testing.assert_allclose(predict_logits(tmp_path, [2.0, -1.0]), [2, -1], atol=1e-5)


IS_IN_RANGE = "(dense - self.offset).abs().max() < 1e4"


def run_shifted_warm_start(directory, forward, gates):
    """The fixed inputs fail `IS_IN_RANGE` with the loaded `offset`, which real inputs need not."""
    constructor = BUFFER_MASK + "; self.register_buffer('offset', torch.tensor(kwargs['offset']))"
    forward += "\nif self.training: self.offset += 2e4" + RETURN
    options = {
        "model": {"kwargs": {"gates": [1.0, 0.0], "offset": 0.0}},
        "job_options": {"training": {"max_steps": 1}, "data": {"eval": None}},
    }
    run_reference(create_model_job(directory, constructor, forward, **options), directory / "first")
    overrides = ["warm_start.path=first", f"model.kwargs.gates={gates}", "training.max_steps=0"]
    run_reference(shardembed.load_job(directory / "job.toml", overrides), directory / "model")


def test_check_of_a_size_and_of_values_in_one_line_is_no_mask(tmp_path):
    forward = f"assert len(dense) > 0 and {IS_IN_RANGE}\nextra = dense[:, 0] - self.offset"
    run_shifted_warm_start(tmp_path, forward, [1.0, 0.0])
    assert (tmp_path / "model/model.json").exists()


def test_mask_after_a_failed_check_of_values_is_refused(tmp_path):
    forward = f"assert {IS_IN_RANGE}\nextra = sum(dense[:, self.gates > 0].unbind(1))"
    with pytest.raises(InvalidJobError, match=r"warm start has other values for 'gates'.*unbind"):
        run_shifted_warm_start(tmp_path, forward, [1.0, 1.0])
