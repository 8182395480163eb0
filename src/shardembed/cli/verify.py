"""`shardembed verify`."""

from typing import TYPE_CHECKING, Any

from shardembed.cli.commit_options import JobIdOption, LocationsArgument, examine_model
from shardembed.cli.console import error_console, output_console, print_json
from shardembed.cli.options import JsonOption
from shardembed.errors import ShardembedError

if TYPE_CHECKING:
    from shardembed.checkpoint.reader import StoredCommit


def run_verify(
    locations: LocationsArgument, job_id: JobIdOption = None, as_json: JsonOption = False
) -> None:
    """Check every checksum of the latest commit or of an export, and recompute its model digest.

    The exit status is 0 only if every file, each redundant one included, is intact.

    Example: shardembed verify state
    """
    from shardembed.checkpoint.inspection import verify_commit
    from shardembed.export_format.inspection import verify_export
    from shardembed.launcher.state_verification import check_database_head

    def verify_locations(commit: "StoredCommit") -> dict[str, Any]:
        for location in locations:
            check_database_head(location, commit)
        return verify_commit(commit)

    result = examine_model(locations, job_id, verify_export, verify_locations)
    if as_json:
        print_json(result)
    if problems := result.get("problems"):
        error_console.print("\n".join(problems))
        raise ShardembedError(
            f"the commit of step {result['step']} can be restored, but {len(problems)} of its "
            "files are missing or corrupt; a running job repairs them with its next commit"
        )
    if not as_json:
        output_console.print(
            f"The {result['kind']} of step {result['step']} is intact: {result['file_count']} "
            f"files, {result['byte_count']:,} bytes, model digest {result['model_digest']}.",
            soft_wrap=True,
        )
        if read_locations := result.get("locations"):
            output_console.print(f"Read from {', '.join(read_locations)}.", soft_wrap=True)
