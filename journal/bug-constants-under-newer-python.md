# Constants were compared wrongly under Python 3.12 and later

**Found by** running the tests of constants under Python 3.12, 3.13 and 3.14. No release had this bug.

**Symptom.** Hosts accepted another cap in the loss, or refused the same one. Under 3.14, the defaults of a class with
annotations were compared, under a path that other versions lack. So were an enumeration's values since 3.13.

**Cause.** `count_instructions` got no opcode events: 3.12 needs a request before `settrace`, and later versions need
`f_trace` first. Python 3.14 also adds a function to such a class, whose closure has the class's namespace.

**Fix.** The tracer makes both requests, and `list_members` omits the generated members.

**Test.** `test_single_number_of_the_loss_is_compared_if_it_affects_training`, `test_hosts_compare_the_constants_of_a_loss_object`
and `test_unread_value_may_change` fail without the fix, but only under those versions. CI runs 3.11.
