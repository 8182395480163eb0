# An unread value in a config refused loads and resumes

**Found by** an independent model-run test of the clients. 0.4.0 ran these programs.

**Symptom.** The forward pass read one key of a config. Another key held a date, a run ID, or indices in the order of a set
of strings. A load or a resume in another process was refused. So was an unused attribute from an unseeded generator.

**Cause.** A variable was compared in full once the code named it, and every attribute of a layer was compared.

**Fix.** `access_chains.py` lists the attributes and literal keys after each load in the reachable bytecode, and
`unread_values.py` omits the others. The analysis covers branches that no probe runs, so a threshold is still compared. Any
other use of a container compares all of it. The record stores the omitted paths, so a load does not repeat the analysis.

**Test.** `tests/models/test_unread_values.py`, and two former expected failures in `test_object_inspection.py`. Three tests of
start times now use their container in full, since they would otherwise no longer reach the code that they test.

**Rejected.** A second import, to find random values: it repeats side effects, and gives the same date and run ID. Replacing
values and comparing probes: it misses thresholds.

**Still open.** A config that the forward pass passes on or assigns is compared in full (an expected failure shows it).

**Cost.** A number that only the constructor reads is compared only through what it produces: shapes, other constants and
the outputs on fixed samples.
