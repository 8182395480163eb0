"""Ordinary losses, with the type of output that their author expects to be served."""

import pytest
import torch
from torch.nn import functional

from shardembed.models.output_types import is_raw_output

DEFINITIONS = {
    "torch": torch,
    "F": functional,
    "bce": lambda x, y, **options: functional.binary_cross_entropy_with_logits(
        x, y, reduction="none", **options
    ),
    "huber": lambda x, y: functional.huber_loss(x, y, reduction="none"),
    "log_cosh": lambda e: e - functional.logsigmoid(2 * e),
    "mean_pairs": lambda losses, y: (losses * (y[:, None] > y)).mean(1),
    "differences": lambda x: x[:, None] - x,
    "probability": lambda x: x.clamp(1e-6, 1 - 1e-6),
    "skip_one_class": lambda losses, y: losses if y.min() < y.max() else 0 * losses,
    "task_weight": torch.tensor(0.3, requires_grad=True),
}
BPR = "mean_pairs(-F.logsigmoid(differences(x)), y)"
RANKNET = "mean_pairs(F.softplus(-differences(x)), y)"
LISTNET = "-y.softmax(0) * x.log_softmax(0)"
SOFTMAX = "-y * x.log_softmax(0)"
SQUARED_MARGIN = "mean_pairs((1 - differences(x)).relu() ** 2, y)"
HINGE_MARGIN = "mean_pairs((1 - differences(x)).relu(), y)"
RANKING_LOSSES = [BPR, RANKNET, LISTNET, SOFTMAX]

ERRORS = [
    "(x - y) ** 2",
    "0.01 * (x - y) ** 2",
    "(x - y).abs()",
    "0.01 * huber(x, y)",
    "(x - y.log1p()) ** 2",
    "(x - y.clamp(max=300) / 60) ** 2",
    "(x - (y - 30) / 5) ** 2",
    "(y > 1) * (x - y) ** 2",
    "(y >= 30) * (x - y).abs()",
    "click * (x - y) ** 2",
    "(1 + y) * (x - y) ** 2",
    "torch.maximum(0.9 * (y - x), 0.1 * (x - y))",
    "((x - y) ** 2 + 1).sqrt()",
    "0.5 * (x - y) ** 2 + 0.5 * (x - y).abs()",
    "log_cosh(x - y)",
    "log_cosh(x - y.log1p())",
    "(y > 1) * log_cosh(x - y)",
    "(x - y) + F.softplus(-2 * (x - y))",
    "-F.logsigmoid(x - y) - F.logsigmoid(y - x)",
    "0.01 * (F.softplus(x) - y) ** 2",
    "0.01 * (x.exp() - y * x)",
]
OTHER_RAW_LOSSES = [
    "(x - y).cosh().log()",
    "(x - y).abs() / (y.abs() + 1)",
    "(x - y) * (x - y).tanh()",
    "(x.exp() - y) ** 2",
    "F.poisson_nll_loss(x, y, reduction='none')",
    "F.poisson_nll_loss(x.clamp(min=1e-3), y, log_input=False, reduction='none')",
    "2 * y * (-0.5 * x).exp() + 2 * (0.5 * x).exp()",  # Tweedie
    "F.gaussian_nll_loss(x, y, torch.ones_like(x), reduction='none')",
    "(1 - (2 * y - 1) * x).relu()",
    "F.binary_cross_entropy(x.clamp(1e-6, 1 - 1e-6), y, reduction='none')",
    "F.cross_entropy(-((x[:, None] - y) ** 2) / 2, torch.arange(len(x)), reduction='none')",
    "(x - y) ** 2 + bce(x - 30, (y > 30).float())",
    f"(x - y) ** 2 + 100 * {BPR}",
    f"(x - y) ** 2 + {BPR} * len(x) / (y[:, None] > y).sum()",
    f"(differences(x) - differences(y)).square().mean(1) + {BPR}",
    HINGE_MARGIN,
    "log_cosh(x - 1000 * y)",
    "(F.softplus(x / 4) - y).abs() / click",
    "(x - y.sqrt()) ** 2 + 3 * y * (x.exp().sum().log() - x)",
    "(x - y) ** 2 + 0.1 * x**2 + F.softplus(-x)",
    "(x - y.log1p()) ** 2 + F.softplus(-x)",
]
CLASSIFICATION_LOSSES = [
    "bce(x, y)",
    "bce(x, y, pos_weight=torch.tensor(20.0))",
    "bce(x, 0.9 * y + 0.05)",
    "bce(x, (y >= 30).float())",
    "bce(x, 0.8 * (y > 3).float() + 0.1)",
    "bce(x, (y / 60).clamp(0, 1))",
    "bce(x / 20, y)",
    "bce(x - 2.3, y)",
    "bce(x - 0.5 * y, y)",
    "click * bce(x, y)",
    "(1 + y) * bce(x, (y > 0).float())",
    "bce(x, y) * (y / y.sum() + (1 - y) / (1 - y).sum())",
    "(x.sigmoid() - y) ** 2",
    "(x.sigmoid() - y).abs()",
    "(x.sigmoid() - y) ** 2 * bce(x, y)",
    "(1 - (-bce(x, y)).exp()) ** 2 * bce(x, y)",
    "F.binary_cross_entropy(x.sigmoid(), y, reduction='none')",
    "F.soft_margin_loss(x, 2 * y - 1, reduction='none')",
    "-F.logsigmoid((2 * y - 1) * x)",
    "-y * F.logsigmoid(x) - F.logsigmoid(-x)",
    "F.softplus(x) - y * x",
    "F.softplus((1 - 2 * y) * x)",
    "x.clamp(min=0) - y * x + (-x.abs()).exp().log1p()",
    "((1 - 2 * y) * x).exp()",
    "F.cross_entropy(torch.stack([0 * x, x], 1), y.long(), reduction='none')",
]
RAW_LOSSES = [
    *OTHER_RAW_LOSSES,
    *(
        error + ranking + penalty
        for error in ERRORS
        for ranking in ("", *(f" + {each}" for each in RANKING_LOSSES))
        for penalty in ("", " + 0.001 * x**2")
    ),
]
LOGIT_LOSSES = [
    *(
        loss + term
        for loss in CLASSIFICATION_LOSSES
        for term in ("", " + 0.001 * x**2", " + 0.001 * x.abs()", f" + {BPR}", f" + {SOFTMAX}")
    ),
    *(loss + penalty for loss in (BPR, RANKNET, SOFTMAX) for penalty in ("", " + 0.001 * x**2")),
    "bce(x, y) + 0.5 * x**2",
    "(click == 2) * bce(x, y)",
    "(click == 2) * bce(x, y) + 0.001 * x**2",
    "(click == 77) * bce(x, y)",
    "(click == 77) * bce(x, y) + 0.001 * x**2",
    "bce(x, y) + 0.1 * (x - 2 * click) ** 2",
    "bce(x, y) + 0.1 * (1 - (2 * y - 1) * x).relu()",
    f"bce(x, y) + {SQUARED_MARGIN}",
    f"bce(x, y) + {SQUARED_MARGIN} + 0.1 * x**2",
    f"bce(x, y) + {HINGE_MARGIN}",
    "bce(x, y) + 10 * (differences(x) - differences(y)).square().mean(1)",
    "bce(x, y) + (x.sigmoid().mean() - y.mean()) ** 2",
    "bce(differences(x), (y[:, None] > y).float()).mean(1)",
]
UNCLEAR_LOSSES = [
    LISTNET,  # It fits the differences of the outputs to those of the labels, at any level.
    "(click > 70) * (click < 80) * bce(x, y) + 0.001 * x**2",  # No sample shows the masked term.
    # Each is a cross-entropy with a penalty, and also an error with a smooth penalty.
    "F.softplus(x) - y * x + 0.2 * x**2",
    "(2 - y) * (F.softplus(x) - y * x + 0.2 * x**2)",
    "F.softplus(x) - y * x + 0.2 * (x + 3) ** 2",
    "(1 - y) * x - F.logsigmoid(x) + 0.2 * x**2",
    f"F.softplus(x) - y * x + 2 * x**2 + {BPR}",
]

# Each loss below keeps its type with each of the added terms.
RAW_BASE_LOSSES = [
    "(x - y) ** 2",
    "(x - y).abs()",
    "huber(x, y)",
    "(x - y.log1p()) ** 2",
    "(x - (y - 30) / 5) ** 2",
    "(x - y / 1000) ** 2",
    "(y > 1) * (x - y) ** 2",
    "click * (x - y) ** 2",
    "(1 + 40 * y) * (x - (y > 0).float()) ** 2",
    "skip_one_class((x - y) ** 2, y)",
    "task_weight.exp() * (x - y) ** 2 - task_weight",
    "torch.where(y > x, 0.9 * (y - x), 0.1 * (x - y))",  # Quantile
    "2 * (x - y).abs() / (x.abs() + y.abs() + 1e-3)",  # SMAPE
    "(x.relu().log1p() - y.log1p()) ** 2",
    "(1 + (x - y) ** 2).log()",  # Cauchy
    "1 - (-((x - y) ** 2)).exp()",  # Welsch
    "log_cosh(x - y)",
    "-F.logsigmoid(x - y) - F.logsigmoid(y - x)",
    "(F.softplus(x) - y) ** 2",
    "(x.exp() - y).abs()",
    "x.exp() - y * x",
    "x.clamp(max=20).exp() - y * x.clamp(max=20)",
    "F.softplus(x) - y * F.softplus(x).log()",
    "2 * y * (-0.5 * x).exp() + 2 * (0.5 * x).exp()",
    "-torch.distributions.Normal(x, 1.0).log_prob(y)",
    "F.cross_entropy(-((x[:, None] - y) ** 2) / 2, torch.arange(len(x)), reduction='none')",
    "(1 - (2 * y - 1) * x).relu()",
    "(1 - (2 * y - 1) * x).relu() ** 2",
    "F.binary_cross_entropy(probability(x), y, reduction='none')",
    "-y * probability(x).log() - (1 - y) * (1 - probability(x)).log()",
    "bce(probability(x).logit(), y)",
]
LOGIT_BASE_LOSSES = [
    "bce(x, y)",
    "bce(x, y, pos_weight=torch.tensor(20.0))",
    "bce(x, 0.9 * y + 0.05)",
    "bce(x, (y >= 30).float())",
    "bce(x - 0.5 * (2 * y - 1), y)",
    "bce(x.clamp(-10, 10), y)",
    "(1 + y) * bce(x / 20, (y > 0).float())",
    "(1 + y) * (bce(x, y) + 0.01 * x**2)",
    "task_weight.exp() * bce(x, y) - task_weight",
    "0.5 * bce(x, y) + 0.5 * bce(x / 2, 0.2 + 0.6 * click)",  # Distillation
    "(1 - (-bce(x, y)).exp()) ** 2 * bce(x, y)",
    "(x.sigmoid() - y) ** 2",
    "(x.sigmoid() - y.clamp(0, 1)).abs()",
    "1 - (2 * (x.sigmoid() * y).sum() + 1) / (x.sigmoid().sum() + y.sum() + 1) + 0 * y",  # Dice
    "F.binary_cross_entropy(x.sigmoid() * (0.1 + 0.8 * click), y, reduction='none')",
    "F.soft_margin_loss(x, 2 * y - 1, reduction='none')",
    "F.softplus((1 - 2 * y) * x)",
    "5 * y * F.softplus(-x) + (1 - y) * F.softplus(x)",
    "F.cross_entropy(torch.stack([0 * x, x], 1), y.long(), reduction='none')",
    "((1 - 2 * y) * x).exp()",
    BPR,
    RANKNET,
    SOFTMAX,
    "y * (x.logsumexp(0) - x)",
    "-y / y.sum().clamp(min=1) * x.log_softmax(0)",
    "y * (-x.log_softmax(0) + 1e-4 * x.logsumexp(0) ** 2)",
    "y * F.softplus(x.roll(1) - x)",
    f"skip_one_class({SOFTMAX}, y)",
]
# These are sums of several terms, so a large penalty makes their type unclear.
EXPANDED_CROSS_ENTROPIES = [
    "F.softplus(x) - y * x",
    "skip_one_class(F.softplus(x) - y * x, y)",
    "F.softplus(x - 2.3) - y * (x - 2.3)",
    "F.softplus(x.clamp(-15, 15)) - y * x.clamp(-15, 15)",
    "torch.logaddexp(x, 0 * x) - y * x",
    "(1 - y) * x - F.logsigmoid(x)",
    "torch.where(x >= 0, x, 0 * x) - y * x + (-x.abs()).exp().log1p()",
]
PENALTIES = ["x**2", "x.abs()", "x.logsumexp(0) ** 2", "F.softplus(x) ** 2", "x.exp()"]
SMALL_PENALTIES = [f"1e-4 * {each}" for each in PENALTIES]
LARGE_PENALTIES = [f"0.5 * {each}" for each in PENALTIES]
RANKING_TERMS = [
    f"0.1 * {BPR}",
    f"10 * {RANKNET}",
    "10 * y * (x.logsumexp(0) - x)",
    f"{SOFTMAX} + 0.01 * x.logsumexp(0) ** 2",
]

# Each formula is applied to each transformation `z` of the output.
CROSS_ENTROPY_FORMULAS = [
    "bce({z}, y)",
    "{z}.clamp(min=0) - {z} * y + (-{z}.abs()).exp().log1p()",
    "{z}.relu() - {z} * y + F.softplus(-{z}.abs()) + 1e-3 * x**2",
    "(1 - y) * {z} + (1 + 4 * y) * ((-{z}.abs()).exp().log1p() + (-{z}).relu())",
    "(1 + 3 * click) * (F.softplus({z}) - y * {z})",
    "click * F.softplus({z}) - y * {z}",  # Binomial: `click` is the number of trials.
    "-y * ({z}.sigmoid() + 1e-7).log() - (1 - y) * (1 - {z}.sigmoid() + 1e-7).log()"
    " + 0.001 * (x - (2 * y - 1)) ** 2",
    "F.binary_cross_entropy(probability({z}.sigmoid()), y, reduction='none') + 1e-3 * huber(x, y)",
]
REGRESSION_FORMULAS = [
    "({z} - y) ** 2 + 0.1 * " + BPR,
    "huber({z}, y) + 0.01 * F.softplus(-x)",
    "(1 + click) * log_cosh({z} - y)",
    "(F.softplus({z}) - y) ** 2",
    "{z}.exp() - y * {z}",
    "click * {z}.exp() - y * {z}",  # Poisson: `click` is the exposure.
]
TRANSFORMATIONS = ["x", "(x - 2.3)", "(x - 6)", "(x + 1.5)", "(x / 4)", "(2 * x - 0.7)"]
TRANSFORMED_LOSSES = {
    formula.format(z=transformation): is_raw
    for is_raw, formulas in ((False, CROSS_ENTROPY_FORMULAS), (True, REGRESSION_FORMULAS))
    for formula in formulas
    for transformation in TRANSFORMATIONS
}


def infer_is_raw(expression, micro_batch_size, **definitions):
    code = compile(expression, "loss", "eval")

    def compute_loss(outputs, labels):
        arguments = {"x": outputs["label"], "y": labels["label"], "click": labels["click"]}
        return eval(code, DEFINITIONS | definitions | arguments)

    generator, calls = torch.Generator().manual_seed(0), []
    for _ in range(0, 64, micro_batch_size):
        output, label, click = torch.rand(3, micro_batch_size, generator=generator)
        calls.append(({"label": output - 0.5}, {"label": label.round(), "click": click.round()}))
    return is_raw_output("label", compute_loss, calls)


@pytest.mark.parametrize("micro_batch_size", [16, 64])
@pytest.mark.parametrize(
    ("expressions", "expected"),
    [(RAW_LOSSES, True), (LOGIT_LOSSES, False), (UNCLEAR_LOSSES, None)],
    ids=["raw", "logit", "unclear"],
)
def test_ordinary_losses_have_the_expected_output_type(expressions, expected, micro_batch_size):
    results = {each: infer_is_raw(each, micro_batch_size) for each in expressions}
    assert {each: is_raw for each, is_raw in results.items() if is_raw is not expected} == {}


@pytest.mark.parametrize(
    ("loss", "expected"),
    [*((each, True) for each in RAW_BASE_LOSSES), *((each, False) for each in LOGIT_BASE_LOSSES)],
)
def test_penalties_and_ranking_terms_keep_the_output_type(loss, expected):
    terms = ["0", *SMALL_PENALTIES, *LARGE_PENALTIES, *RANKING_TERMS]
    results = {each: infer_is_raw(f"{loss} + {each}", 64) for each in terms}
    assert results == dict.fromkeys(terms, expected)


@pytest.mark.parametrize("loss", EXPANDED_CROSS_ENTROPIES)
def test_expanded_cross_entropy_is_a_logit_or_refused(loss):
    terms = ["0", *SMALL_PENALTIES, *RANKING_TERMS]
    results = {each: infer_is_raw(f"{loss} + {each}", 64) for each in terms}
    assert results == dict.fromkeys(terms, False)
    assert [each for each in LARGE_PENALTIES if infer_is_raw(f"{loss} + {each}", 64)] == []


@pytest.mark.parametrize(("loss", "expected"), TRANSFORMED_LOSSES.items())
def test_offsets_and_temperatures_never_invert_the_output_type(loss, expected):
    assert infer_is_raw(loss, 64) in ((True, None) if expected else (False,))


@pytest.mark.parametrize("loss", ["click * F.softplus(x) - y * x", BPR, SOFTMAX])
def test_output_type_does_not_depend_on_micro_batch_size(loss):
    assert {infer_is_raw(loss, size) for size in (1, 2, 7, 16, 32, 64)} == {False}


@pytest.mark.parametrize("penalty", ["0", "1e-3 * x**2", "1e-3 * x.abs()"])
@pytest.mark.parametrize(
    "loss",
    [
        "-F.logsigmoid(x - click)",
        "-F.logsigmoid(x - (click + 1e-3).log())",
        "-F.logsigmoid(x - 0.3 - y)",
        "(y > 0) * -F.logsigmoid(x - click)",
        "F.softplus(x - click) - (y > 0) * (x - click)",
    ],
)
def test_offset_from_a_label_keeps_a_logit(loss, penalty):
    assert infer_is_raw(f"{loss} + {penalty}", 64) is False


@pytest.mark.parametrize(
    "loss",
    [
        "bce(x - click, 0 * y + 0.9)",
        "-F.logsigmoid(x - click) - F.logsigmoid(click - x)",
        "F.softplus(click - x) + F.softplus(x.roll(1))",
    ],
)
def test_conflicting_probes_are_refused(loss):
    assert infer_is_raw(loss, 64) is None


@pytest.mark.parametrize(
    "template",
    [
        "({}) / click",
        "({}) / click + 0.1 * " + HINGE_MARGIN,
        "({}) / (1 - click) + 1e-3 * x**2",
        "(click == 2) * ({}) if (click == 2).any() else 0 * y",
        "((click == 7) * ({}) if (click == 7).any() else 0) + 1e-3 * x**2",
        "({}) if click.long().eq(1234).any() else 0 * y",
        "({}) if torch.isin(click, torch.tensor([77, 78])).any() else 0 * y",
        "(({}) if 77 in click else 0) + 1e-3 * x**2",
    ],
)
def test_propensities_and_category_masks_keep_the_output_type(template):
    expected = dict.fromkeys(["bce(x, y)", "F.softplus(x) - y * x", BPR, SOFTMAX], False)
    expected |= dict.fromkeys(["(x - y) ** 2", "log_cosh(x - y)", "x.exp() - y * x"], True)
    assert {each: infer_is_raw(template.format(each), 64) for each in expected} == expected


def test_complement_of_a_mask_does_not_make_a_logit():
    assert infer_is_raw("(1 - click) * log_cosh(x - y)", 64) is not False


@pytest.mark.parametrize("term", ["0", "1e-3 * x**2", f"0.1 * {BPR}"])
@pytest.mark.parametrize(
    "loss",
    [
        "-torch.distributions.Exponential(x.exp()).log_prob(y)",
        "y * x.exp() - click * (x.exp() + 1e-8).log()",
        "(x - y.log()) ** 2",
        "(x - y.logit()) ** 2",
        "(x - y).abs() / y",
        "x.exp() / y - x",
    ],
)
def test_losses_of_positive_labels_are_raw(loss, term):
    assert infer_is_raw(f"{loss} + {term}", 64) is True


@pytest.mark.parametrize("sentinel", [-100, -1, 99])
@pytest.mark.parametrize("weight", ["weight", "(2 - weight)"])
@pytest.mark.parametrize(
    ("loss", "expected"),
    [
        ("x.clamp(min=0) - x * y + (-x.abs()).exp().log1p()", False),
        ("F.softplus(x) - y * x", False),
        ("x.exp() - y * x", True),
    ],
)
def test_sentinel_of_one_label_is_not_used_as_a_weight(loss, expected, weight, sentinel):
    def compute_loss(outputs, labels):
        unbiased, biased = (
            eval(loss, DEFINITIONS | labels | {"x": logits})
            for logits in (outputs["y"], outputs["y"] - 0.1 * labels["position"])
        )
        losses = torch.where(labels["position"] == sentinel, unbiased, biased)
        return eval(weight, dict(labels)) * losses

    values = torch.rand(4, 64, generator=torch.Generator().manual_seed(0))
    labels = dict(zip(("y", "position", "weight"), values[1:].round(), strict=True))
    assert is_raw_output("y", compute_loss, [({"y": values[0] - 0.5}, labels)]) is expected


def test_regression_in_a_branch_for_a_large_category_is_no_logit():
    assert infer_is_raw("(x - y) ** 2 if (click == 77).any() else 0 * y", 64) is True


@pytest.mark.parametrize(
    ("loss", "expected"), [("(x - y) ** 2", True), ("F.softplus(x) - y * x", False)]
)
def test_branch_for_a_category_and_a_zero_label_is_probed(loss, expected):
    def compute_loss(outputs, labels):
        mask = (labels["domain"] == 77) & (labels["is_bot"] == 0)
        return (
            mask * eval(loss, DEFINITIONS | labels | {"x": outputs["y"]})
            if mask.any()
            else 0.0 * mask
        )

    values = torch.rand(4, 64, generator=torch.Generator().manual_seed(0))
    labels = dict(zip(("y", "domain", "is_bot"), values[1:].round(), strict=True))
    assert is_raw_output("y", compute_loss, [({"y": values[0] - 0.5}, labels)]) is expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Probes also set the divisor to 0.")
@pytest.mark.parametrize(
    ("condition", "loss", "expected"),
    [("domain == 77", "(x - y) ** 2", True), ("domain != -1", "F.softplus(x) - y * x", False)],
)
def test_mask_with_a_zero_label_is_probed_with_a_nonzero_divisor(condition, loss, expected):
    def compute_loss(outputs, labels):
        mask = eval(condition, dict(labels)) & (labels["is_bot"] == 0)
        losses = eval(loss, DEFINITIONS | labels | {"x": outputs["y"]})
        return mask * (1 / labels["propensity"]) * losses if mask.any() else 0.0 * mask

    values = torch.rand(5, 64, generator=torch.Generator().manual_seed(0))
    labels = dict(zip(("y", "domain", "is_bot", "propensity"), values[1:].round(), strict=True))
    assert is_raw_output("y", compute_loss, [({"y": values[0] - 0.5}, labels)]) is expected


@pytest.mark.xfail(strict=True, reason="No probe has this category, so the output seems unused.")
@pytest.mark.parametrize(
    "test",
    ["((click > 70) & (click < 80)).any()", "77 in click.tolist()", "(click + 1 == 78).any()"],
)
def test_regression_in_a_branch_without_a_tensor_equality_is_no_logit(test):
    assert infer_is_raw(f"(x - y) ** 2 if {test} else 0 * y", 64) is not False


def test_loss_may_reject_more_samples_than_micro_batch_size():
    assert infer_is_raw("torch.ones(16)[: len(x)] * (x.exp() - y * x)", 16) is True


@pytest.mark.parametrize("term", ["0", "1e-3 * x**2", f"0.1 * {BPR}"])
@pytest.mark.parametrize("argument", ["x - 2.3", "x - 6", "x / 4", "x / 20"])
@pytest.mark.parametrize("loss", ["(F.softplus({}) - y).abs()", "huber(F.softplus({}), y)"])
def test_absolute_error_of_a_shifted_or_scaled_softplus_is_raw(loss, argument, term):
    assert infer_is_raw(f"{loss.format(argument)} + {term}", 64) is True


@pytest.mark.xfail(strict=True, reason="Near [0, 1], these have the slopes of a cross-entropy.")
@pytest.mark.parametrize(
    "loss",
    [
        "F.softplus(x / 4) - y * F.softplus(x / 4).log()",
        "(F.softplus(x - 2.3) - y.log1p()).abs()",
        "(x / 4 - y) ** 2 + 0.1 * bce(x, (y > 0).float())",
    ],
)
def test_regression_of_a_scaled_output_is_no_logit(loss):
    assert infer_is_raw(loss, 64) is not False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The inferred type is None.")
def test_expanded_cross_entropy_with_a_large_offset_is_a_logit():
    assert infer_is_raw("F.softplus(x - 20) - y * (x - 20)", 64) is False


def test_compiled_loss_has_the_type_of_its_source():
    compute_loss = torch.compile(lambda x, y: (x.exp() - y) ** 2, backend="aot_eager")
    compute_loss(torch.zeros(64, requires_grad=True).clone(), torch.zeros(64)).sum().backward()
    assert infer_is_raw("compute_loss(x, y)", 64, compute_loss=compute_loss) is True
