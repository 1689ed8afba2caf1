# The simulation blamed a commit for rot that was found after the store had vouched

Seed 5 of `roles` failed once a longer state had redrawn its chances.

**How it showed.** With one store down, a bit flipped on another at 22.2 s. That store vouched at 22.8 s, its scrub then found the rot, and the commit at 24.6 s had one copy.

**Cause.** The ledger counts a rotten file as a copy until its store sets it aside, but dated that loss from the flip. So the same run passed if the scrub came a moment later.
The stores did right: `publish` asks for two copies again after the commit, and doesn't return without them.

**Fix.** At a commit, one copy will do for a step whose file a store found rotten after it had last vouched for that very attempt. A sound file that a store sets aside gets no such excuse.

**What failed.** The first change excused any rot that was found after the manifest's upload, in every check. An independent reading showed that a store could then vouch for a file that it had set aside.
