# `verify` passed a backup without a manifest if its directory was named `commits`

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 0 for a copy of `commit.url` that had only a head. `verify` and `export` read the original.
- **Cause.** A regression of [the URL in the head](bug-state-directories-without-manifest-report-lost-commit.md): a location named
  `commits` counted as a state directory, unless it had the URL's piece of the manifest.
- **Fix.** Without a readable manifest, `find_commit_url` follows the head's URL only if `identity.json` is beside a location.
- **Test.** `test_copy_named_like_a_state_directory_is_read_alone`. The fixture of `test_uncached_manifest.py` gained the identity
  file that every real state directory has.
- **Rejected.** Fence and `location-` files identify a copy of the URL, but an incomplete copy can lack them too.
