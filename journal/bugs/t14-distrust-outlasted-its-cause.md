# T14: a relay that had recovered stayed distrusted if the trainer never paused

**Found** among the README's known issues, where it had an expected failure.

**How it showed.** After a sibling had caused two stalls, its share could go on crossing twice for two minutes, though it had recovered.

**Cause.** Distrust ends once a relay has caught up. The relay took that to mean that it wants no delta, and it always wants a pending version, of which such a trainer always has one.

**Fix.** It has caught up once it awaits no delta. Only what is awaited can stall, so stalls still can't add up.

**Test.** `test_a_sibling_that_caused_stalls_is_believed_again_once_this_relay_has_caught_up`, whose second case fails without the fix. It was not run on real processes.

**Cost.** A sibling that is still bad is believed again sooner under such a trainer, and can cost a stall each time, as it could under one that pauses.
