# Constants were inferred from Python objects

**Common cause.** To detect a changed model, the code searched its objects for values, and guessed from names and
bytecode which of them a pass reads. Each rule accepted a changed constant or refused an unread one.

**Current rule.** Hosts and resumes compare the traced graph, which has exactly the constants that a pass reads. For an
eager model, they compare the files and environment variables that it reads. See
[model-identity.md](../design/model-identity.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="added-unread-key"></a>

## A new, unread key of a config refused a load

**Found by** an independent model-run test of custom models. 0.4.0 loaded these models.

**Symptom.** The config gained `"retry_count": 3` after training, and each earlier export was refused.

**Cause.** A load omitted only the unread paths that training had recorded.

**Fix.** After a difference, `find_changed_constant` analyzes the loaded model and compares again.

**Test.** `test_config_may_gain_an_unread_key` in `tests/models/test_missing_constants.py`.

<a id="cache-hides-null-constant"></a>

## A config's cache hid a number that became None

**Found by** an independent model-run test of custom models. 0.4.0 has it too.

**Symptom.** `history_limit` changed from 5 to `null` in a config with a `cached_property`. `predict` exited with 0, and the AUC fell
from 0.897 to 0.679.

**Cause.** A load exempted the whole attribute once a pass had changed any part of it.

**Fix.** `may_share_cache` ignores a cache that belongs to one instance, since the record is of a new instance.

**Test.** `test_cache_of_a_config_does_not_hide_its_missing_number` in `tests/models/test_missing_constants.py`.

**Open.** A module-level cache [still hides it](#null-constant).

<a id="callable-object-constant-not-compared"></a>

## The constants of a callable object were not compared

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An export scored 0.075 instead of 0.904 after the file of a bucketizer changed.

**Cause.** Every callable counted as a definition without values.

**Fix.** Callable objects, partials, closures, default arguments and layers outside the model are values, and
their code is searched too.

**Test.** `test_changed_constant_in_an_object_is_refused` in `tests/models/test_object_inspection.py`.

<a id="changed-loss-number-accepted-on-resume"></a>

## A resume accepted a changed number of the loss

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** A label cap in a module variable went from 30 to 5, and the job trained a mixture with
status 0.

**Cause.** Single numbers in variables were left to the fixed samples, whose labels are 0 and 1.

**Fix.** A number that the loss names is part of the job's identity if setting it to 0 or 1 changes the
result of a fixed micro-batch. Comparing all of them would refuse a loss that logs a rank or a start
time.

**Test.** `test_single_number_of_the_loss_is_compared_if_it_affects_training` in
`tests/models/test_constant_identity.py`.

**Cost.** The check runs up to three more micro-batches per number.

<a id="changed-number-constants-unnoticed"></a>

## A changed number was accepted on a load and on a resume

**Found by** an independent model-run test of the models.

**Symptom.** A price cap from a rewritten file changed 63% of the scores, and a resume reached another
digest.

**Cause.** Only arrays were recorded inside containers, and a resume compared no number.

**Fix.** The record has a checksum of the numbers in each container, object and closure, the declared
settings of PyTorch's layers, and probes with negative and larger inputs. A resume compares all of it.
Strings are not compared, since paths differ between machines.

**Test.** `test_changed_constant_never_changes_a_result` in `tests/models/test_constant_identity.py`.

**Cost.** Commits and exports have the field `nested`.

<a id="config-parser-variable-crashes-model"></a>

## A `ConfigParser` in a variable crashed the model check

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `train` exited with 75, and an export of 0.4.0 could not be scored, because an unused option had
a `%`.

**Cause.** The search for constants called `__getitem__` of any mapping, and `getattr` of any object.

**Fix.** Only `models/user_modules/inspection.py` looks inside the user's objects. It reads stored values through the
built-in types, skips proxies, and bounds the paths through a graph of objects. Methods that no reachable code
names are no longer searched for variables.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

**Notes.** 54 varied models were trained and loaded with 0.4.0 and with the fix. That showed one regression of
the fix itself: an unused, randomly initialized layer in a variable made the export unloadable. The trainable
parameters of such a layer are therefore left to the fixed samples. Catching exceptions instead would have
left the side effects, as on an LRU dictionary.

**Cost.** A mapping that computes its values is compared only by its attributes. A vocabulary of 300,000
entries adds about 10 s to the check and 4 s to a load.

<a id="constants-under-newer-python"></a>

## Constants were compared wrongly under Python 3.12 and later

**Found by** running the tests of constants under Python 3.12, 3.13 and 3.14. No release had this bug.

**Symptom.** Hosts accepted another cap in the loss, or refused the same one. Under 3.14, the defaults of a class with
annotations were compared, under a path that other versions lack. So were an enumeration's values since 3.13.

**Cause.** `count_instructions` got no opcode events: 3.12 needs a request before `settrace`, and later versions need
`f_trace` first. Python 3.14 also adds a function to such a class, whose closure has the class's namespace.

**Fix.** The tracer makes both requests, and `list_members` omits the generated members.

**Test.** `test_single_number_of_the_loss_is_compared_if_it_affects_training`, `test_hosts_compare_the_constants_of_a_loss_object`
and `test_unread_value_may_change` fail without the fix, but only under those versions. CI runs 3.11.

<a id="empty-buffer-crashes-model-check"></a>

## An empty buffer crashed the model check

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `register_buffer("tracker", torch.empty(0))` gave status 75 without a cause.

**Cause.** The check for hidden state had its own conversion of tensors, which viewed one with the stride 0 as
bytes.

**Fix.** It uses `read_arrays`, as the search for constants does.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

<a id="enum-keyed-constant-not-compared"></a>

## A constant under an enumeration key was not compared

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An export scored 0.075 instead of 0.904 after a file changed.

**Cause.** Keys other than numbers and strings were skipped, and so were slots.

**Fix.** `format_key` also names enumeration members, tuples, dates, classes and dataclasses, and
`read_attributes` reads slots.

**Test.** `test_changed_constant_in_an_object_is_refused` in `tests/models/test_object_inspection.py`.

<a id="filled-cache-refuses-load"></a>

## A lazily filled cache refused the load of an unchanged model

**Found by** an independent model-run test of custom models. The [check for missing constants](#null-constant) caused it, after 0.4.0.

**Symptom.** `predict` exited with 2 for a module-level layer with `if self.decay is None: self.decay = ...` in an export of 0.4.0,
and for a copied or shared config with a `cached_property` in a new export.

**Cause.** The recorded instance is built after passes, so it can share or copy a filled cache. A load refused each path that only one
side had, and its search for caches missed reassigned attributes, copies, and models that need full sequences.

**Fix.** Only missing numbers count, and none in a record of 0.4.0. They are accepted too if `may_share_cache` finds that a pass
changes shared state, or cannot run one. A number attribute that is `None` is refused and no longer restored: restoring a cache's
length without its tensor broke the forward pass.

**Test.** `test_load_accepts_a_cache_that_training_filled` in `tests/models/test_missing_constants.py`.

**Cost.** A load again accepts [some changed constants](#null-constant), as 0.4.0 did.

<a id="load-time-hides-changed-constants"></a>

## A load time hid changed constants

**Found by** an independent model-run review of the fixes.

**Symptom.** An export scored with a changed prior, one of 2,000 beside a time. No release had this bug.

**Cause.** More than 1,024 numbers beside an ignored one were dropped from the record.

**Fix.** They share one checksum, and the record has the ignored paths.

**Test.** `test_many_numbers_beside_a_time_are_compared_without_a_new_process` in
`tests/models/test_object_inspection.py`.

<a id="local-time-makes-export-unloadable"></a>

## A local time made the export unloadable

**Found by** an independent model-run review of the fixes.

**Symptom.** `predict` refused a model with `time.localtime()` in a dictionary. No release had this bug.

**Cause.** Its fields were compared as the numbers of a tuple.

**Fix.** A `struct_time` is not compared, like a `datetime`. Only the outputs on fixed samples cover it.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

<a id="loss-object-constant-accepted-on-resume"></a>

## A resume accepted a changed constant of a loss object

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A job trained with two caps and exited with 0, if the loss was a module, a closure or a partial.

**Cause.** Only the globals that a plain function names were read.

**Fix.** The loss itself is a variable. If a pass changes it, as with a call counter, its other attributes are
compared one by one.

**Test.** `test_hosts_compare_the_constants_of_a_loss_object` in `tests/models/test_object_inspection.py`.

**Cost.** A rank in an attribute of a loss that no pass changes now refuses a host.

<a id="model-check-doubles-memory"></a>

## The model check doubled the memory

**Found by** an independent model-run review of the fixes.

**Symptom.** A job whose module loads 800 MB was killed under a limit that it used to fit. No release had this
bug.

**Cause.** Any number with six digits made the check import the module in a second process.

**Fix.** Training starts no such process. The process ID and recent times are recognized by their values. In
return, a random number, a random array or a duration that the import puts in a variable is compared
[if the code may read it](#unread-config-key-refuses-model).

**Test.** `test_many_numbers_beside_a_time_are_compared_without_a_new_process` in
`tests/models/test_object_inspection.py`, and `test_export_with_an_unused_random_number_of_the_import_scores` there.

<a id="module-cache-makes-export-unloadable"></a>

## A cache in a module variable made the export unloadable

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** `train` published the model, and `predict` refused it because the constant `PAIR_CACHE`
differed. No release had this bug.

**Cause.** The other checks had filled the cache before the constants were recorded, so it looked
unchanged. At load time it was empty.

**Fix.** A process hashes each variable before its first pass. One that has changed since then is neither
recorded nor compared.

**Test.** `test_export_with_a_cache_in_a_variable_scores` in `tests/models/test_constant_identity.py`.

**Cost.** If a program itself changes such a variable of a reused module, only the outputs on fixed
samples are compared.

<a id="null-constant"></a>

## A load accepted a constant that became None

**Found by** an independent model-run test of custom models. 0.4.0 has it too.

**Symptom.** `history_limit` changed from 5 to `null`, or the reverse. `predict` exited with 0, and the AUC fell from 0.902 to 0.673.

**Cause.** A value without numbers has no checksum, and a load compared only the paths that both records had.

**Fix.** `find_changed_constant` refuses a recorded number that is now missing, unless the code does not read it or a library's layer
has lost it. For this, `varying_numbers` also lists variables that a pass changes, and attributes without numbers.

A constant that is new or was `None`, a missing array, and a missing number beside shared state resemble caches. Refusing them by
their paths refused [unchanged models](#filled-cache-refuses-load). The outputs decide instead: the earlier probes had at most
3 IDs per bag and dense values up to 1e6, so `boundary_logits` adds full bags and values of ±1e15.

**Notes.** Measured on 32 small sequence models. Another CPU was simulated by limiting ATen, MKL and oneDNN to SSE. No other PyTorch
release was run.

- With the earlier probes' weights, a limit of 5 moved a transformer's logits by only 5e-4. With small biases, it moves those of
  each model by at least 0.3. The other CPU moves float32 logits by under 1e-6.
- One bfloat16 model moved by 0.05 on the other CPU, although an input change of 2^-20 had no effect. Hence the larger perturbation.
- Extreme values count only if the earlier probes have equal bits, since an overflowing integer cast differs between CPUs. They
  run under `count_instructions`, so they reach no guard or long loop of the user's code.

**Open.** No finite set of probes shows every change: a strict expected failure has one that affects a single input value. Exports of
0.4.0 lack the new outputs, as do models that reject short bags and most that use bfloat16.

**Test.** `tests/models/test_missing_constants.py`.

**Cost.** Three more forward passes on 8 samples per load, and six per model check.
Before it refuses, a load calls the factory twice and runs both passes, to recognize a cache that all instances share.
A layer that a setting replaces, such as `Dropout` by `Identity`, is refused even if the scores would be equal.

<a id="restarted-host-trains-with-other-constants"></a>

## A restarted host joined with other constants

**Found by** an independent model-run test of the models.

**Symptom.** After a file of the factory was refreshed and an agent restarted, the job ended with status
0 and another digest in each run.

**Cause.** Hosts compared only the fingerprint, which covers the elements that the fixed samples read.

**Fix.** The job's identity has an exact hash of each constant, including the arrays and containers in
variables that the model or the loss names. Single numbers in module variables are left to the probes,
since they are often a rank or a delay that differs among hosts.

**Test.** `tests/models/test_constant_identity.py` and `tests/cluster/test_changed_constants.py`.

**Cost.** A number attribute that differs among hosts, such as a start time, is now refused. Commits
have the field `constant_hashes`.

<a id="sparse-constant-made-dense"></a>

## A sparse constant was made dense

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The check allocated 4 TB for a graph of 10^6 nodes. Conjugated and quantized tensors crashed it
too.

**Cause.** Every tensor went through `to_dense().numpy()`.

**Fix.** `read_arrays` reads a sparse or broadcast array of more than 2^22 elements in its stored form, and
skips a tensor without plain values. Smaller ones keep the record of 0.4.0.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

**Cost.** In an export of 0.4.0, such a large attribute is checked only through the outputs on fixed samples.

<a id="start-time-in-config-makes-export-unloadable"></a>

## A start time in a config object made the export unloadable

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** `train` published the model, and `predict` refused it. Two hosts refused each other. No
release had this bug.

**Cause.** The checksum of a container covered numbers that no second call of the factory reproduces.

**Fix.** `models/varying_numbers.py` builds the model again, and recognizes the process ID and recent times by their
values. Such a number, or one that differs, whose replacement by 0 and 1 changes no result, is left out: its container is recorded by its other
numbers, each under its own path. A single attribute is still restored. A differing number that does change a result
refuses the job before training, since no export of it could load.

**Tests.** In `tests/models/test_constant_identity.py`: `test_export_with_an_import_time_in_a_container_scores`,
`test_numbers_of_a_process_are_ignored_and_those_beside_them_are_not` and the three tests around them.

**Notes.** The first fix compared only two calls of the factory, and so missed the time of the import and the process
ID. The second built the model in two new processes, which [doubled the memory](#model-check-doubles-memory).
Other options: a second import in the same process repeats its side effects, a fork is unsafe beside the threads of
Arrow, and searching the code for a number's name would drop constants under computed keys.

**Cost.** One more call of the factory. A random number or a duration of the import is not found. Commits and exports
have the field `varying_numbers`.

<a id="start-time-in-special-dictionary-crashes-check"></a>

## A time in a special dictionary crashed the check

**Found by** an independent model-run review of the fixes.

**Symptom.** `train` exited with 75 for an unused time under an enumeration key, or in a frozen dictionary. No
release had this bug.

**Cause.** The check parsed the key's `repr`, and called the mapping's own `__setitem__`.

**Fix.** It uses the key itself, and the built-in type's method.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

<a id="sublayer-key-not-compared"></a>

## A key that a sublayer's constructor read was not compared

**Found by** an independent model-run test of custom models. 0.4.0 compared no config at all.

**Symptom.** `self.config = config; self.encoder = Encoder(config)`, whose constructor keeps `slice(0, cfg["history_limit"])`.
After a change of the limit, a load and a resume exited with 0. The AUC fell from 0.897 to 0.671.

**Cause.** The analysis ignored an argument of the user's class, and matched the constructor's reads only if the parameter had the
caller's name. It also missed tuple assignments, chained assignments and copies.

**Fix.** `list_aliases` links those names and binds arguments to parameters. An argument without a certain parameter is read in
full. Independently of names, a key that the import or a constructor reads counts as read in every container that has it. Only a copy
under the same key, such as `{"run_id": raw["run_id"]}`, is exempt.

**Test.** `test_key_that_a_sublayer_constructor_reads_is_compared` and the test after it, in `tests/models/test_unread_values.py`.

**Cost.** An unread key is compared if another container has a read key of the same name.

<a id="time-in-read-only-mapping-changes-scores"></a>

## A time in a read-only mapping changed the scores

**Found by** an independent model-run review of the fixes.

**Symptom.** Each load of the export gave other scores. No release had this bug.

**Cause.** The time could not be replaced, and the unchanged result counted as proof that it had no effect.

**Fix.** The check confirms each replacement, and assumes an effect if one failed. It reaches the dictionary
behind a `MappingProxyType`.

**Test.** `test_import_time_with_an_effect_is_refused_in_a_read_only_object` in
`tests/models/test_object_inspection.py`.

<a id="uninitialized-attribute-refuses-hosts"></a>

## Uninitialized memory made hosts refuse each other

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A job with an unused `torch.empty(1)` attribute was refused on three hosts. No release had this
bug.

**Cause.** Its memory was hashed as a constant.

**Fix.** The check builds the module once more in PyTorch's deterministic mode, which fills such memory, and
omits the tensors that show the fill value.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

**Notes.** Omitting every tensor that the fixed samples do not read would miss one in a rare branch. Comparing
two plain builds misses memory that is equal by chance.

**Cost.** One more call of the factory. Memory of `numpy.empty` in an attribute, or an unseeded NumPy array, is compared
[only if the code may read it](#unread-config-key-refuses-model).

<a id="unread-config-key-refuses-model"></a>

## An unread key of a config refused loads and resumes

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

<a id="unread-key-refuses-resume"></a>

## A changed, unread run ID refused a resume in more programs

**Found by** an independent model-run test of custom models. 0.4.0 resumed these jobs.

**Symptom and cause.** The analysis compared the whole config in four cases:

1. An `import csv` in a method of an unused class counted as a hidden name.
2. A loss object holds the config. Only the model's layers and variables are analyzed.
3. `MODELS = {"history": Model}` lets a constructor be called under another name.
4. A plain class has `load(cls)`. A library may call any of its methods, and `cls(...)` runs a constructor.

**Fix.** For the first, a plain `import` of a library in a function counts as it does at module level.

**Still open.** The other three were examined, and no fix was written. They need to know where an object flows, which matching names
cannot tell. A wrong guess gives wrong scores, whereas the refusal names the config.

**Test.** `test_resume_accepts_a_changed_unread_key` in `tests/models/test_unread_values.py`, with three expected failures.

<a id="unread-paths-slow-start"></a>

## Many unread paths made starts and loads slow

**Found by** an independent model-run test of custom models.

**Symptom.** With 600 layers that store one config of 300 keys, two steps of `train` took 190 s, and `predict` 94 s.

**Cause.** `remove_unread_children` scanned all 180,000 unread paths for each value.

**Fix.** It looks the value up in a set of their parents. The commands take 23 s and 10 s. The record still lists each path,
so this model's index has 8.4 MB.

**Test.** `test_removal_iterates_over_the_unread_paths_once` in `tests/models/test_unread_values.py`.
