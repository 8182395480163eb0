# One job's corrupt manifest blocked the resume of another

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** a failed resume from a shared `commit.url`, after a bit of an unrelated job's manifest was flipped.
- **Cause.** The fix for a [missing manifest](bug-unrelated-lost-manifest-blocks-commit-url.md) looked only at the listing.
- **Fix.** `read_intact_commits` reads each manifest, and omits a commit for any failure but an outage.
- **Test.** `test_corrupt_manifest_is_refused_with_its_files_and_blocks_no_resume`.
