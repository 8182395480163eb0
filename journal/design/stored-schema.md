# The schema of stored records

Release 0.2.0 stored its Python structs as they were, and compared a stored description of the job's
settings with the current one. A new setting was "unset" in the stored description, so every existing
commit was refused. A removed setting made the manifest undecodable.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| A second set of structs with converters | Duplicates 288 fields, and each new setting is written three times |
| Ignore unknown settings, and compare only the common ones | A new setting could change on a resume, and an older release would score an export without its `padding_idx` |
| Migrate the stored job, describe it with the current code, and pin the stored names in a test | A new setting needs no entry if its default is the earlier behavior |

Migrating the stored description instead of the job was rejected: it holds JSON text for each table,
in which a new field of a feature override changes the text too.

The pinned schema does not cover fingerprints that hash a struct, such as those of the dense layout
and the listing. The archives of earlier releases in `tests/compatibility` do.
