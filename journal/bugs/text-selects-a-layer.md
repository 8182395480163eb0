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

**Open.** A warm start can also load other values into a buffer that training does not change. If they give a selection another length, the export scores nothing, as in 0.5.0.
Counting every buffer refuses correct models. Recording the buffers that determine a guard in `retained_hashes` should fix it, and was not tried.
