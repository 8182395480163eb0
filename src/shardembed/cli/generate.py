"""`shardembed generate`."""

from pathlib import Path
from typing import Annotated, Any

import typer

from shardembed.cli.console import error_console
from shardembed.config.urls import parse_local_path


def create_size_option(description: str) -> Any:
    return typer.Option(min=1, help=f"{description} The default depends on the workload.")


def run_generate(
    workload: Annotated[
        str,
        typer.Argument(
            help="marketplace, uniform, multihot, mixed, long_bags, low_skew, narrow, tapered, "
            "requests or demo."
        ),
    ],
    output_directory: Annotated[
        Path, typer.Argument(parser=parse_local_path, help="Receives train/, eval/ and job.toml.")
    ],
    rows: Annotated[int | None, create_size_option("Rows in all tables together.")] = None,
    files: Annotated[int | None, create_size_option("The number of training files.")] = None,
    samples_per_file: Annotated[int | None, create_size_option("Samples in each file.")] = None,
    embedding_dim: Annotated[int | None, create_size_option("Floats in a row.")] = None,
    batch_size: Annotated[int | None, create_size_option("The global batch size.")] = None,
    seed: Annotated[int, typer.Option(min=0, help="The seed of the data and of the job.")] = 1,
    sorted_ids: Annotated[
        bool, typer.Option("--sorted-ids", help="Number the IDs by descending frequency.")
    ] = False,
) -> None:
    """Write a synthetic click log with its job file, and print the job file's path.

    Example: shardembed generate marketplace clicks --rows 1000000 --files 4
    """
    from shardembed.data.generator.synthetic import generate_workload

    job_path = generate_workload(
        workload,
        output_directory,
        rows=rows,
        files=files,
        samples_per_file=samples_per_file,
        embedding_dim=embedding_dim,
        batch_size=batch_size,
        seed=seed,
        sorted_ids=sorted_ids,
    )
    error_console.print(f"Wrote the {workload} workload to {output_directory}.")
    print(job_path)
