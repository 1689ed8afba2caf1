# `wait` overlooked the trainer once all stores had restarted

**How it showed.** A relay was moved, the running trainer lacked the new file, and `wait` passed. Found by an independent test of the operator's tools.

**Cause.** No store knew the head's age, and that was taken for a trainer that had gone.

**Fix.** In that case the age comes from the time that the trainer recorded. It is the one place where two wall clocks are compared, with 5 minutes of slack.

**Tests.** `test_a_trainer_is_not_taken_for_gone_because_the_stores_have_restarted`.

**Cost.** None.
