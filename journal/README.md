# Journal

The journal records why the product is designed as it is, including the options that lost. The manual in
[`docs/`](../docs) describes its current behavior.

| Directory | Contents |
|---|---|
| [`design/`](design/README.md) | One note per design decision, indexed by topic |
| [`bugs/`](bugs/README.md) | One note per bug. Those up to release 0.4.1 are grouped by root cause |

Add a new decision to `design/` and its index. Add a file for each new bug to `bugs/` and its index.
Some notes cite `experiment-*` branches. Those were never merged, and no longer exist.
