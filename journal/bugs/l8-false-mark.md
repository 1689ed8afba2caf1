# A false mark in the bucket chose what was restored (L8)

Whoever had the bucket's keys could keep a failed attempt, and write a mark that named it as the head. The stores refused the log,
`restore` committed that attempt, and its published rival was deleted as garbage. Found by the review of security.

**Cause.** A store's inventory gave the bucket's mark, which nobody had signed, in place of what the store had seen itself. The mark's
`lease_s` could also make `restore` sleep for a day.

**Fix.** Stores sign their marks. An inventory gives the store's own state, and beside it the newest mark with a good signature and its own
name. From any other mark `restore` takes only numbers to skip. It also passes over any attempt that those states show to have failed,
so putting one back under the next number does nothing.

**Test.** `test_a_false_mark_cannot_choose_what_is_restored`.

**Cost.** One signature for each mark, in a field that held zeros, and one more field in an inventory. Unsigned marks are still read. If
every disk is lost and no mark is signed, the newest whole version is restored, as before.

**Trying to break it.** Disks, etcd and unsigned marks that e7a5425 had left were read, and restored again.
