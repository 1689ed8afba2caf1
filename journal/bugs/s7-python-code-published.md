# A folder's `vocab.*` in Python reached the workers (S7)

Found by the review of the publisher. `chat_template.*` in Python did too, though no Python code is meant to be taken from a folder.

**Cause.** Two of the patterns left the extension open. **Fix.** They name the kinds that tokenizers read.

**Test.** `test_no_code_is_taken_from_a_folder_whatever_its_name`.

**Cost.** A vocabulary of some other kind has to be given by name, in `files={...}`.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system.
