# T3: dense deltas in a row were late, and a starved connection made pieces cross twice

**How it showed.** Four deltas of 13 s, published 10 s apart, took up to 38 s where the link needs 23. With one store's connection starved, a delta cost the
link 1.5 times its size. Found by the reviews of transfer and of the promises. [Three orders of requests](../mesh.md#dense-deltas-in-a-row-not-solved) had not helped.

**Cause.** A relay's whole share was requested at once, on up to three connections, and nothing could be taken back or taken over. Later versions overtook
whatever was on a slow connection. And a worker that had fallen two versions behind built both at once, so the first waited for the second.

**Fix.** Nearly everything now stays unrequested until some connection has room for it. T1, T2, T4, T5, T13 and T14 rest on this too.

- A store owes only what it has sent in the last half second, and three more. A standing request covers only the first piece of each range.
- A relay uses one store, unless one connection may be too little for the link.
- A share only says who goes first. A piece that its owner leaves for a second is anyone's, except for the owner's next few, which it may be requesting just then.
  Leaving it fewer than it has requests open cost up to 1.15 copies on real processes, since its announcements queue behind its pieces.
- New versions cross strictly in order, and ahead of any chain that a worker has missed.
- A store is disconnected once another source has sent what it has owed for 2.5 s. That takes its requests back.
- A worker builds the next version alone if it has lately waited long for pieces, and the later ones are dense and have not all arrived.
  Without the first condition, the extra swaps made a worker with long rollouts fall 4 behind (`ambush`, seed 29).

One relay that downloads everything would be simpler. But its sibling could not tell it from a liar that drips without downloading too, and a store can't either.

**Tests.** `tests/simulation/test_link.py`, at the brief's ratio of link to model. On real processes the four deltas took 13.9, 17.8, 20.7 and 23.9 s, where the link needs
13.1, 16.2, 19.4 and 22.5. The starved connection cost 1.05 copies, as its control did.

**Limits in tests that were changed.** `test_a_sibling_is_waited_for_as_long_as_the_link_explains_it` let a sibling be 2.5 times slower than the link, which was T5 itself. It now holds at the link's pace, and a new test gives up at half of it.
The first limits in `test_link.py` were one seed's results, and other seeds passed them by chance or not at all. A slow store cost 6.0 to 7.6 s over ten seeds, so 7 s became two stalls. Limits of 1.05 to 1.15 copies counted
manifests, of which one is a third of a usual delta there, and became B13's own 3 s of the link.
All of those limits have since been put back, but for [one case](t25-slow-store.md).

**Trying to break it.** On real processes, dense deltas held at 1 Mbit/s, with a round trip of 0.8 s, and with changing rates. Seven lies were served in 5 to 15 s. With three relays, after a drop in the link's rate, and under a limit of 4.5 Mbit/s,
single runs cost 1.11 to 1.13 copies. The first two [did not show again](t22-very-slow-link.md), and the last has not been followed up.

**Cost.** The later pieces of a range that is cut wait for an announcement and a request, up to half a second and a round trip. A connection that has been idle needs four round trips to
reach a full queue. A round trip of over half a second limits a connection to a few pieces in each. Links of over 200 Mbit/s were not measured. A worker may swap once more among dense deltas.

**Still open.** A short queue has no room for an urgent item until a reply ends, and the store has begun its next piece by the time it is requested. So a delta waits behind two snapshot pieces, and not one.
The fix cut `test_a_delta_overtakes_snapshot_pieces_…` from four earlier pieces to two, which hid that. Found by a review of the tests. The case of four is back, as an expected failure. We have not tried keeping a place free.
