# A returning host kept its obsolete files, and its disk stayed full

**Found by** an independent model-run test of recovery.

**Symptom.** A host returned while another was lost. Every commit failed with ENOSPC, although none of
its files was needed.

**Cause.** While any piece was missing, no host deleted anything, since it might have that piece without
having listed it.

**Fix.** A generation's first view then names the listed files that the manifest does not name, and the
host deletes those.

**Test.** `test_returning_host_deletes_its_obsolete_files_before_a_commit` in
`tests/checkpoint/test_late_corruption.py`.

**Notes.** Sending every host the names to keep was rejected: the message would grow with the cluster.
The first fix missed a host that had just taken part in a hand-over, which also stops all deletion.
