# A store took a keyframe that the old key signed (L30, J4)

In a rotation, if the head's manifest was lost or out of reach, or the log was empty. After `rotate retire` nobody could read that version. Found by an independent test of the operator's tools.

**Cause.** The key was compared only with the head's. With nothing to compare, any trusted key passed.

**Fix.** A store then compares it with the generation of its own key. `retire` comes only after the stores have the new one.
Asking for the newest trusted key would have refused every trainer between `trust` and `switch`.

**Tests.** In `tests/cluster/test_old_key.py`: `test_a_keyframe_under_an_old_key_is_refused_though_the_head_is_out_of_reach`, and on real processes `test_the_first_version_is_not_signed_with_an_older_key_than_the_stores_have`.

**Cost.** While the stores have `switch`'s keys and the trainer doesn't yet, a first version, or one that replaces a lost head, gets `Forbidden`.
