# A lying relay could crowd the true versions out of the history

Found by reading.

**How it showed.** A relay that named versions above the head was all that `log`, `explain` and the page showed. `wait` found no record of the trainer's `cluster.toml`, and so didn't wait for it.

**Cause.** The last versions were picked from all that any node named.

**Fix.** A version that only relays name must be no later than the head, or than the stores' last account if the log can't be read. If no store says anything, the relays' word is still shown.

**Test.** `test_versions_that_a_relay_invents_crowd_no_true_one_out_of_the_history`.

**Cost.** One more read of the head when a relay is ahead of the stores' accounts.

**Trying to break it.** A tester only read the fix, and found nothing.
