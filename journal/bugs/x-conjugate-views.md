# A conjugate or negated view was dropped as a tied weight

Found by a tester of the core, by reading. Of `{"a": z, "b": z.conj()}`, only `a` was published.

**Cause.** torch keeps such a view's sign in a flag, which the test for ties left out.

**Fix.** It compares the flags too.

**Test.** `test_a_conjugate_or_negated_view_is_not_tied`.

**Cost.** None.

**Trying to break it.** Conjugate, negated, combined and 0-d views were served exactly, and true ties are still sent once.
