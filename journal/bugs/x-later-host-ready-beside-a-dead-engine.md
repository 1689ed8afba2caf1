# A later host said `serving` while its replica's engine was dead

**Found by** an independent test of the core.

**How it showed.** The first host's engine could not load, and every request got a 503. The later host's `/readyz` was 200.

**Cause.** The first host told the others only why it refuses pins, and a later stage's last load outlived the first's.

**Fix.** Each order also has the trouble of the first host's engine, and a later host reports that. It is apart from `lack`, since loads and pins must go on meanwhile.

**Test.** `test_a_later_host_is_not_ready_while_the_first_host_s_engine_is_down`.

**Cost.** One more field, within protocol 3.
