"""Without input files, `evaluate` scores the rows that `data.eval_fraction` held out."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.errors import InvalidInputError
from shardembed.export.inference.scoring import ScoringRequest, list_input
from shardembed.export_format.directory import ExportDirectory
from shardembed.reference.trainer import run_reference
from tests.support.jobs import create_job, draw_samples


def test_later_files_do_not_move_the_holdout(tmp_path):
    job = create_job(tmp_path, eval_sample_count=0, data={"eval_fraction": 0.2})
    run_reference(job, tmp_path / "model")
    request = ScoringRequest(str(tmp_path / "model"), (), has_labels=True)
    index = ExportDirectory(tmp_path / "model").read_index()
    paths = sorted((tmp_path / "train").iterdir())
    for name in ("0", "zzz"):
        samples = draw_samples(job, 200, np.random.default_rng(len(name)))
        pq.write_table(samples, tmp_path / "train" / f"{name}.parquet")
        listing = list_input(request, index).listing
        assert [file.row_count for file in listing.files] == [150, 100]
        assert (listing.row_start, listing.row_stop) == (200, 250)
    paths[-1].unlink()
    with pytest.raises(InvalidInputError, match=r"eval_fraction.*Name the input files"):
        list_input(request, index)
