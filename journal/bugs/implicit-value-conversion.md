# Conversions changed or rejected values

**Common cause.** Python values passed through Arrow's type inference, or through JSON. The result depended on the
container and on the other values of a column.

**Current rule.** A key depends only on the value and the table. Only used columns are converted, and Arrow infers a
type only for values of one type. See [id-decoding.md](../design/id-decoding.md#semantics).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="categorical-frame-raises-arrow-error"></a>

## A Categorical column of Polars could not be scored

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` raised ArrowNotImplementedError.

**Cause.** Arrow cannot decode a dictionary of string views.

**Fix.** `unwrap_values` converts the dictionary to large strings first.

**Test.** `test_dictionary_of_views_is_decoded` in `tests/export/test_request_values.py`.

<a id="data-frame-with-missing-value-misread"></a>

## One NaN in a pandas column changed or refused the other rows

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** After a left merge, binary IDs were decoded as text, and structs and categorical 64-bit IDs were
refused. 0.4.0 was right.

**Cause.** The unreleased conversion by column counted NaN as a float, so the column had mixed types.

**Fix.** NaN is a missing value beside any type.

**Test.** `test_nan_is_a_null_beside_any_value` in `tests/export/test_request_values.py`.

**Notes.** Arrow's `from_pandas` alone was not enough: it does not know a float32 NaN.

<a id="infinite-kwargs-become-null"></a>

## `inf` in `model.kwargs` became None

**Found by** an independent model-run test of the models.

**Symptom.** `train` passed None to the factory, and the export of `agent` or `reference` could not be
loaded.

**Cause.** Jobs are sent and exported as JSON.

**Fix.** The loader replaces such floats by a table that any format keeps, and the factory's call
restores them. Dates were strings only after JSON, and now always are.

**Test.** `test_infinite_arguments_reach_the_factory_after_each_round_trip` in
`tests/models/test_model_state.py`.

<a id="integer-keys-scored-as-null"></a>

## A request with integer keys was scored with null features

**Found by** an independent model-run test of the clients.

**Symptom.** With the keys 0 and 1 for the columns `0` and `1`, scores differed by 0.47 without a
message.

**Cause.** The key 0 was not among the job's names, so its column was replaced by the null placeholder
of an unused one, under the name `0`.

**Fix.** Keys are converted to strings first. Two keys with one used name are refused.

**Test.** `test_column_names_may_be_integers` in `tests/export/test_request_values.py`.

<a id="mixed-request-crashes-server"></a>

## One request crashed the serving process

**Found by** an independent model-run test of the clients.

**Symptom.** A list of an `np.datetime64` and an `np.int64` gave SIGSEGV.

**Cause.** Arrow's inference crashes on it.

**Fix.** [Mixed values](#request-id-depends-on-other-rows) no longer reach it.

**Test.** `test_row_does_not_depend_on_the_other_values` in `tests/export/test_request_values.py`.

<a id="polars-list-series-refused"></a>

## A Polars list series in a dictionary was refused

**Found by** an independent model-run test of the clients.

**Symptom.** `predict({"item": frame["item"]})` was refused for a list column, and `predict(frame)` was
not.

**Cause.** `pa.array` iterates over a series, whose lists are series too.

**Fix.** `convert_values` then reads the series' Arrow stream.

**Test.** `test_polars_list_series_in_a_dictionary_is_decoded` in `tests/export/test_request_values.py`.

<a id="polars-objects-hashed-as-addresses"></a>

## Objects in a Polars frame were hashed as their addresses

**Found by** a check of other Polars types for [list series](#polars-list-series-refused).

**Symptom.** A UUID selected another row in a Polars frame than in a list, without a message.

**Cause.** Polars exports an `Object` column to Arrow as 8-byte pointers.

**Fix.** A frame in which the job uses such a column is converted column by column, from the Python
values.

**Test.** `test_object_column_of_a_polars_frame_has_the_rows_of_its_values` in
`tests/export/test_request_values.py`.

<a id="predict-refuses-unused-column"></a>

## `predict` refused a data frame for an unused column

**Found by** an independent model-run test of the exports.

**Symptom.** A pandas frame whose unused column had a number and a string raised an error.

**Cause.** The whole frame was converted to Arrow.

**Fix.** A frame is converted by column, like a dictionary, with the named levels of its index.

**Test.** `test_unused_column_of_a_data_frame_is_not_converted` in
`tests/export/test_request_values.py`.

<a id="read-rows-refuses-nan-beside-integers"></a>

## `read_rows` refused NaN beside integers

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `[1, nan]` was refused, unlike in 0.4.0.

**Cause.** The conversion of mixed values makes NaN a null, and nulls are refused.

**Fix.** Only the nulls that the caller passed count.

**Test.** `tests/export/test_row_ids.py`.

<a id="request-bytes-read-as-text"></a>

## Bytes beside other types were read as text

**Found by** an independent model-run test of the clients.

**Symptom.** In `predict`, `b"US  "` had another score beside `""` than beside `b""`.

**Cause.** Values of several types were converted to text, which is trimmed and has null markers. Bytes
are verbatim.

**Fix.** `select_string_type` chooses text or binary so that each value keeps its key. If neither type
does, as for `[b"US  ", "None"]`, the request is refused with the remedy.

**Test.** `test_bytes_keep_their_row_beside_other_types` and the next test in
`tests/export/test_request_values.py`.

<a id="request-id-depends-on-other-rows"></a>

## The row of an ID depended on the other values of a request

**Found by** an independent model-run test of the clients.

**Symptom.** `Decimal("2.5")` beside `Decimal("1.25")`, and -1 beside a date, scored 0.46 and 0.48
instead of 1.

**Cause.** Arrow inferred one type for the column: it rescaled the decimal to `2.50`, and made -1 a
date.

**Fix.** Arrow infers only for values of one type, other than decimals. Mixed numbers become float64,
and other mixtures text. That covers lists, struct fields, the object columns of pandas and `read_rows`.

**Test.** `test_row_does_not_depend_on_the_other_values` in `tests/export/test_request_values.py`, for
all pairs of 14 values, with rows computed from the manual's hash.

**Notes.** Python objects other than lists of one plain type are now inspected one by one, which is
slower.

<a id="request-ignores-masks"></a>

## The masks of arrays in a list were ignored

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` looked up the masked padding IDs in a list of the rows of a masked array.
`read_rows` ignored a mask too.

**Cause.** Arrow reads only the mask of the outermost array, and `np.asarray` drops it.

**Fix.** `replace_masked` makes masked elements null. `read_rows` refuses them like other nulls.

**Test.** `test_masked_elements_are_null` in `tests/export/test_request_values.py`.

<a id="request-refuses-mixed-sets"></a>

## Sets with several element types were refused

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` refused `[{3}, set(np.array([5, 8]))]`, which 0.4.0 scored. No release has this
bug.

**Cause.** The search for value types entered sets, but the conversion of mixed values did not.

**Fix.** Both use `LIST_TYPES`, which includes `set`.

**Test.** `test_sets_may_have_different_element_types` in `tests/export/test_request_values.py`.

<a id="sparse-pandas-series-refused"></a>

## `predict` refused a sparse pandas column

**Found by** an independent model-run test of the fixes.

**Symptom.** A frame with a `SparseDtype` column was refused: "Did not pass numpy.dtype object".

**Cause.** A regression of the fix for Polars list series. A pandas series also has
`__arrow_c_stream__`, which fails for a sparse one, so the conversion by cells was not reached.

**Fix.** `convert_values` converts the cells if the Arrow stream raises a conversion error.

**Test.** `test_sparse_series_is_decoded` in `tests/export/test_request_values.py`.

<a id="string-enum-selects-other-row"></a>

## A member of a `(str, Enum)` class selected another row

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** Beside a plain string, `Device.IOS` had the row of "Device.IOS". 0.4.0 was right.

**Cause.** The unreleased conversion of mixed types counted a subclass as another type, and formatted it with
`str`.

**Fix.** A subclass counts as its base type, and the text of a string is its value.

**Test.** The Enum case of `test_row_does_not_depend_on_the_other_values` in
`tests/export/test_request_values.py`.
