# Journal

The journal records why the product is designed as it is, including the options that lost. The manual in
[`docs/`](../docs) describes its current behavior.

| Directory | Contents |
|---|---|
| [`design/`](design/README.md) | One note per design decision, indexed by topic |
| [`bugs/`](bugs/README.md) | The bugs found up to release 0.4.1, grouped by root cause |

Add a new decision to `design/` and its index. Record a new bug in the note of the design that it changes.
