# A rotation made a version cross the link again

`rotate trust` during a transfer cost the link up to 1.44 times the delta, with no fault. Found by a tester of the operator's tools.

**Cause.** A subscriber reset its connection at any change under `keys/`, with whatever was on its way.

**Fix.** A connection ends at once only if the other end's authority is no longer trusted. An end that has been given a new certificate
closes it after 3 idle seconds, so that `retire` finds none with the old.

**A link that is never idle** (T18) was still reset by `retire`. So a store now ends such a connection between two replies, as soon as either end has a new certificate, and the relay
hangs up when it has read them (`Leaving`). We didn't let a connection outlast `retire` instead, since the old keys must then open nothing.

**Test.** `test_a_rotation_ends_a_connection_only_when_it_is_idle_or_no_longer_trusted`. And `test_nothing_crosses_twice_though_…`.
**Cost.** One more message, and the link may stand idle for a second while the relay connects again.

**Trying to break it.** A tester read the change and saw no fault, but did not attack it on a running system. Another ran `switch` three times, and the link carried 1.06 copies.

**A `retire` within seconds of `switch`** still reset the connections, and 4 pieces of 128 crossed again. It now waits until no store has such a connection (`leaving_relays` in a store's `/status`).
That takes 1.5 to 6 s. It waits 30 s at most, or a relay in the wrong hands could keep its keys by staying.
