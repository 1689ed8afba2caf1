# The next rotation trusted retired keys again

**How it showed.** An offline copy of `keys/authority` that was updated by `rsync -a` still had the retired generation. After the next `rotate trust`, its operator's key exported the weights. Found by an independent test of the operator's tools.

**Cause.** Only a folder's absence recorded a retirement.

**Fix.** A generation counts only while `trust/ca.pem` has it. An authority with no such generation is refused.

**Tests.** `test_an_old_copy_of_the_authority_brings_no_retired_key_back`.

**Cost.** None.
