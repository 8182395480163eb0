"""`shardembed evaluate` prints each metric in full, whatever the width of its output."""

from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import create_job

LOSS = "def compute_loss(outputs, labels): return sum((outputs[x] - labels[x])**2 for x in labels)"


def test_metrics_are_not_truncated(tmp_path, monkeypatch):
    monkeypatch.setenv("COLUMNS", "60")
    (tmp_path / "table_loss.py").write_text(LOSS)
    model = {"loss": "table_loss:compute_loss", "raw_outputs": ["seconds"]}
    job = create_job(tmp_path, data={"label": ["click", "seconds"]}, model=model)
    summary = run_reference(job, tmp_path / "model")
    _, *lines = run_command("evaluate", tmp_path / "model").stdout.splitlines()
    for line, (label, metrics) in zip(lines, summary["eval_metrics"].items(), strict=True):
        expected = {label, *(f"{value:.5f}" for value in metrics.values() if value is not None)}
        assert expected <= set(line.split())
