# A rotation could leave the bucket's marks under the retired key

If every disk was then lost before the log next changed, `restore` refused, and `--accept-loss` deleted a kept version. Found by an independent test of the operator's tools.

**Cause.** A store wrote a mark only for a later state, and `retire` checked only the trainer's signatures.

**Fix.** A store writes the newest mark again if an older key than its own signed it. Until then it says so, and `retire` and `wait` wait.

**Test.** `test_the_newest_mark_is_signed_again_once_the_stores_have_a_new_key`.

**Cost.** With a bucket, each store checks one signature a second. `retire` needs the bucket, or `--force`.
