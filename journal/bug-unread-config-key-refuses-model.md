# An unread key of a config refused loads and resumes

**Found by** an independent model-run test of the clients. 0.4.0 ran these programs.

**Symptom.** The forward pass read one key of a config. Another key held a date, a run ID, or indices in the order of a set
of strings. A load or a resume in another process was refused. So was an unused NumPy attribute with arbitrary values.

**Cause.** A variable was compared in full once the code named it, and every attribute of a layer was compared.

**Fix.** `program_slice.py` selects the functions that a call may run, and the statements of the import and the constructors
that compute their inputs. `access_chains.py` lists their attributes and literal keys, and `unread_values.py` omits the others.
Any other use of a container compares all of it. The record stores the omitted paths, so a load repeats the analysis only after a difference.

**Test.** `tests/models/test_unread_values.py`, and three former expected failures in `test_object_inspection.py`.
They pass under Python 3.11 to 3.14.

**Rejected.** A second import, to find random values: it repeats side effects, and gives the same date and run ID. Replacing
values and comparing probes: it misses thresholds. Reading the bytecode of the reachable function objects: a review found 19
programs whose changed threshold it accepted, such as `CAP = CONFIG["cap"]`, a bound `CONFIG.get`, and a function behind
`singledispatch`. They are now tests.

**Still open.** A config that is passed on or assigned is compared in full (an expected failure shows it), and so is an array
from `numpy.empty` that the forward pass overwrites. Nothing shows that it is written before it is read, and NumPy has no mode
that marks uninitialized memory. A number attribute such as `self.run_id`, a named tuple and the order of a list are compared too,
although 0.4.0 accepted their changes. `tests/models/test_refused_valid_models.py` has these expected failures.

**Failed attempt.** Omitting the number attributes that the slice does not read accepted `self.run_id`. It also let hosts with different
models join: an unread `self.limit` can be the only compared trace of a setting that acts through a `slice` or a module's single number
(`test_unread_attribute_reveals_a_changed_slice`). That is worse than the refusal. No fix was tried for tuples and lists.

**Cost.** The slice matches names, and is no proof for all Python programs. A key whose value reaches the model by a route that
it does not follow, such as a library's global state, is compared only
through the outputs on fixed samples. The same holds for any config that the forward pass does not name.
