# A whole night on 16 separate machines

## Question

No run on separate machines has had a warm start, an export to S3, dynamic tables or a compiled model, and the
[full-size run](full-size-time-table.md) had no room for its export. One machine cannot show what happens when each host reads and
writes gigabytes over its own link, and phases last minutes while the timeouts are seconds.

1. Does a night with all of these reach the reference's digest on 16 hosts of 8 workers, with a fault in the warm start, in training, in a
   commit, in the evaluation, in the export and in the publication?
2. Where does its time go, and what does each of these faults cost?
