# A member that was listed by a name in place of its address waited for itself

**How it showed.** In an independent test of the operator's tools, such a member never joined.

**Cause.** It takes the old member's seat only once nothing listens at that address, and its own port answered.

**Fix.** A connection that ends at its own port doesn't count.

**Test.** `test_a_member_that_is_listed_by_another_name_does_not_wait_for_itself`.

**Cost.** None.
