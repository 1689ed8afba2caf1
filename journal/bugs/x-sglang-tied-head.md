# The SGLang engine refused the checkpoint that its server was started on

**How it showed.** A tied model that also stores `lm_head.weight`, as verl's updates do, was never served. Found by
a tester of the engines.

**Cause.** The name was taken out of what the server wants, and not out of what the version has.

**Fix.** The head is allowed if it has the embedding's bits.

**Test.** `test_a_tied_head_may_be_there_twice`.

**Cost.** Such a version's head and embedding are hashed at each check and load. Not measured.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
