"""`shardembed import-torchrec`."""

from pathlib import Path
from typing import Annotated

import typer

from shardembed.cli.console import output_console
from shardembed.cli.options import JobArgument, OverridesOption


def run_import_torchrec(
    job_path: JobArgument,
    checkpoint: Annotated[
        Path,
        typer.Argument(
            metavar="CHECKPOINT",
            help="A torch.distributed.checkpoint directory, or a torch.save or safetensors file.",
        ),
    ],
    output: Annotated[
        str, typer.Option(metavar="DIR", help="The directory or URL of the export to write.")
    ],
    dense_prefix: Annotated[
        str | None,
        typer.Option(metavar="KEY", help="Also import the dense model, from the keys below KEY."),
    ] = None,
    overrides: OverridesOption = None,
) -> None:
    """Convert TorchRec weights to an export, for `predict` or a warm start.

    Example: shardembed import-torchrec job.toml checkpoint --dense-prefix dense --output model
    """
    from shardembed.data.dense_vectors import load_expanded_job
    from shardembed.export.initialization.torchrec import import_checkpoint
    from shardembed.export.initialization.warm_start import format_entries

    job = load_expanded_job(job_path, overrides or ())
    entries = import_checkpoint(job, checkpoint, output, dense_prefix)
    output_console.print("\n".join(format_entries(f"Wrote {output}", entries)), soft_wrap=True)
