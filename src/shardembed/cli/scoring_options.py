"""Arguments and options that `evaluate` and `predict` share."""

from typing import Annotated

import typer

ExportArgument = Annotated[
    str, typer.Argument(metavar="MODEL", help="The directory or URL of an export.")
]
WorkersOption = Annotated[
    int | None, typer.Option(min=1, help="Worker processes. The default is one for each core.")
]
CodeDirectoryOption = Annotated[
    str | None,
    typer.Option(
        metavar="DIR",
        help="Where to import model.factory from, instead of the directory of the job file.",
    ),
]
FormatOverridesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="data.KEY=VALUE",
        help="Describe input whose file format, labels or sample weight differ from those of "
        "training. Can be repeated.",
    ),
]
