# `run` erased the real log to join an empty one

**How it showed.** In an independent test of the operator's tools, all servers were once started with a wrong `--data-root`, and then put right in turn. Each deleted its copy of the real log.

**Cause.** A disk that has no seat among the majority was deleted, whichever log it had.

**Fix.** Another log is set aside. The member still joins the majority, as it must after a restore that it missed. So the operator runs `restore`, or moves the three folders back.

**Test.** `test_two_begin_a_new_log_and_the_third_joins_it_but_keeps_the_old_one`.

**Cost.** That folder stays until it is deleted.
