# The text of a traced value selected a layer

Found by an independent model-run test of 0.5.0.

**Symptom.** `self.towers[str(scene)]` scored all scenes with the tower of the fixed inputs (0.028 instead of 0.975). With a fallback
tower, a compiled program trained only that one, and the serving export of an eager model served only it.

**Cause.** A conversion to text recorded no guard, so that a `print` would not refuse a model. PyTorch's symbolic tracers return a
text such as `"u0"`. No comparison saw it, because the dense values of the fixed inputs were in (0, 1).

**Fix.** One rule serves the three tracers: the source must show that the text reaches only an output or an exception
(`models/text_conversions.py`). Otherwise the text of a value is refused, and that of a size is a guard. Pickling a traced
number and `nbytes` are recorded too. The scoring graph is also compared with the code on null elements and five ranges of dense values.

Options that were rejected without being built: a subclass of `str` loses its marker in any concatenation. A second trace with another text takes the
same fallback. Refusing every conversion would refuse each model that logs. The guards of texts are not hashed, so that a job
with `layers[str(x.shape[1])]` resumes.

**Cost.** Six more passes of the code and of the graph at the launch. Tracing the benchmark's four models took 0.3 to 0.5 s longer (one run, on a loaded
machine). They still compile, and their graph hashes and those of the test suite's 38 other traceable models are unchanged. A harmless text that is kept in an attribute, or built without a
source file, is refused in evaluation mode. A logger is recognized by the name of its method, in a call whose result is discarded.

**Corrections before the release,** after a second independent model-run test:

- `row += biases[str(scene)]` in a helper counted as a rebinding, so all scenes had the fallback. A write in place (`+=`, `append`, an item) is now
  followed only into a variable that the function creates or that holds a `str`. A method such as `add_` is refused.
- Messages were refused if they passed a local list, a dataclass, a child module's method, a lambda or a `functools.partial`.
- The replay that looks for counts which depend on values also varied constant masks and repeat counts, and refused correct models. It now varies only
  arguments that the inputs or a floating-point state determine.

**Resumes.** The guard of a size's text hides a later branch on the sample count, so that model has fewer graphs than in 0.5.0, and another hash.
So has a model that assigns to the `.data` of one slice and reads a disjoint one: slices that are disjoint in one trace may overlap at other sizes.
Their commits were refused. Such a model is now also traced by the rules of 0.5.0, and a resume of that release's commit accepts either result
(`tests/compatibility/test_released_graphs.py`, which replaces a comparison of the two hashes). That doubles its scoring traces at each launch, and its run key still changes.
Keeping the old hash was rejected: the corrected export of a wrong graph would count as the same model.

**Test.** `tests/models/test_value_escapes.py`.

## Values still escaped through exceptions, side effects and capsules

**Found by** an independent model-run test of that fix. A review of the cause added more forms: all 19 cases of the test were accepted.

**Cause.** The analysis followed only the result of each expression. It assumed that a call on the way has no side effect, and that an exception ends the pass.
`to_dlpack` is a native function that no mode of PyTorch sees.

**Fix.** Each step of the text must now be harmless too:

- A call that receives it is a method that changes nothing, a library's function, or a function of the model that only prints or returns it, or has no side effect.
- The operands that it selects, as of `and` or a comprehension, have no side effect.
- The handlers that its exception can reach, also in callers, pass it only to outputs. A lookup by it must not be inside a handler that continues.

While a scoring graph is recorded, `to_dlpack` is replaced by a function that the recorder sees. For a reference that this misses, such as a default argument, the recorder
notices that the result of `from_dlpack` lies in the memory of an input. The compiler and `torch.export` already refused capsules.

Options that were rejected without being built: `sys.setprofile` sees native calls, but neither their arguments nor those that `map` makes. Allowing only builtins
on the way would refuse `print(shorten(text))`.

**Limits.** It is an analysis of the source, not a proof. A model can still read back its own output or log file, or give a text to a library's function or a constructor that stores it globally.

**Cost.** A harmless text is refused if it passes an unknown method, as in `print(self.formatters[0](text))`.

**Test.** `test_value_that_returns_indirectly_is_refused` and `test_indirect_messages_are_accepted`.

## These checks refused five kinds of models that 0.5.0 traced correctly

**Found by** an independent model-run test of resumes. No release has it.

| The model | Cause | Fix |
|---|---|---|
| Selects with `x.new_ones(...)`, `ones_like(x)` or `type_as(x)` | Every argument passed on a dependence on values | An argument of which only the type or shape is read does not |
| Selects with a float buffer | All floating-point state counted as trained | Only parameters count, and buffers that the training pass writes or replaces |
| Dispatches experts by `bincount(argmax, minlength=n)` | The replay counted values that `argmax` cannot return | It keeps the bound of an index through views and copies. Trusting any `minlength` would accept a model that fails to score larger values |
| Logs in a lambda hook | Only a statement counted as an output call | A lambda's body does too, and any call that resolves to a logging package |
| Passes a message to a function that returns another argument | Its result was followed, whatever it returned | The result is followed only if the text can reach it |

**Test.** `test_count_of_a_constant_selection_is_accepted` and `test_indirect_messages_are_accepted`.

**Corrections,** after an independent model-run test of these fixes. `Base.method(self, text)` was matched with the wrong parameter, and a decorator's own use of a text was skipped.
A frozen parameter counted as a constant, although a warm start can load a trained one, and so did an integer buffer that training changes.

Counting frozen parameters as variable refused correct models of 0.5.0, and was undone: see the next section.
A further test found that `args[0].verbose` in a decorator counted as a use of the text, and that a first parameter not named `self` shifted the match. Both are fixed.

**Open.** A decorator that inserts an argument makes the check inspect the wrong parameter. Checking all parameters would refuse every logging method with such a decorator.
A local variable that shadows a logging function, and `format(**locals())`, are accepted too. A decorator that stores each text to log it once is refused.

## A warm start loads another mask

**Found by** an independent model-run test. `train` exited with 0, and each `predict` of its export failed, as in 0.5.0.

**Cause.** The graph has the length of `dense[:, self.mask].split(1, 1)` for the mask's initial values, and nothing ran it on the loaded ones.

**Fix.** If a warm start or an import changes untrained tensors, a fork scores one fixed micro-batch with the graphs (`models/preflight/loaded_masks.py`).
The job is refused if a guard of a size fails only with the loaded values. A guard that this micro-batch does not reach is not checked.

An independent model-run test then found two faults of this check, which told the guards of sizes from those of values by their source line. A line with both refused
a model without a mask, which 0.5.0 accepted. And a guard of values that the fixed input failed hid a later mask. The fork now runs the graphs without their guards of values:
`test_check_of_a_size_and_of_values_in_one_line_is_no_mask` and `test_mask_after_a_failed_check_of_values_is_refused`.

**Rejected, by reading.** Comparing hashes would refuse another mask with the same count, which scores correctly. Tracing with the loaded values would make a resume depend on the warm start.

**Cost.** For a traced model with untrained tensors, each host reads the warm start's dense table once more, and forks once if they differ. It was not timed.

**Test.** `test_warm_start_with_a_mask_of_another_count_is_refused`, `test_cluster_refuses_a_mask_of_another_count` and `test_warm_start_may_load_a_mask_with_the_same_count`.

**Open.** A loop over `nonzero()` of state that training itself changes is accepted, as in 0.5.0, and the export cannot score once the count differs.
`GuardCoverage._classify_sizes` varies only the nodes that depend on an input. Varying those of changing state too should fix it. That affects the check of every model with a size guard, and was not tried.
