# F2: a publish that began after the switch was signed with the old key

**How it showed.** The rotation test failed in CI at `retire`, with "version 5 is still kept, and an old key signed it". The review of
flaky tests found the cause, and predicted that very line.

**Cause.** The publisher looked at its keys once a second, and a quick machine published sooner than that.

**Fix.** It also looks before each call.

**Test.** `test_a_publish_that_begins_after_the_switch_is_signed_with_the_new_key`.

**Cost.** A listing of two folders for each call. While that read hangs, each call waits 1 s for it.

**Trying to break it.** A tester reran its script and its test, and found no way round by reading.
