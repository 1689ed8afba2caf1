# T1 and T20: a relay that could not hear its sibling took it for dead

**How it showed.** Relays that were cut off from each other both downloaded every version: 2.1 copies, and 44 s for a delta of 20% (T1, found by the reviews of transfer and of the promises).
A relay that reached the stores again before it reached its sibling downloaded what that had brought in meanwhile (T20, found by the audit).

**Cause.** Relays heard of each other only directly.

**Fix.** A relay that can't hear a sibling sends its announcements to the stores, in a `Note`, and they pass it on to the region's other relays. While notes keep coming
the sibling counts as up, and the workers put the two halves together. A store keeps the last note of each listed relay, for one that returns. It passes notes on twice a second at most, and
cuts them down to about the pieces that exist. A relay whose read of the log is old places no standing request.

A note is believed no further than an announcement. A worker tells its relays each second if it awaits pieces that none of its peers has (`Waiting`). If a version then stalls, it crosses, whatever the sibling says.

**Tests.** `test_a_region_whose_relays_work_badly_together_loses_no_time_and_no_bytes` and `test_what_a_relay_has_missed_does_not_cross_again`. On real processes the delta took 25.2 s and 1.06 copies.

**Trying to break it.** A tester found four regressions, which are fixed:

- In a region that is split in two, each half with a relay, the workers can't put the halves together. Every version paid its stalls afresh, took up to 35 s, and workers refused.
  A parted sibling is now taken for dead for two minutes after one stall, and one that is heard after two in a row. Parted relays fetch their manifests at once.
- False notes did the same, and the same cures it. A store also takes a note only in the name that its sender gave on subscribing. All relays share a certificate, so that name is not proved.
- A relay that reached only the stores kept its share. One that hears no worker now sends no notes, and owns nothing while it is parted.
- With half of each delta, neither relay could compact, and a region whose workers all started cold needed a keyframe over the link: 96 to 111 s. Of two parted relays, the first now owns everything.
  The other still helps with a dense delta. Once they have been parted for 30 s, the first fetches that part again when it compacts (`test_a_region_whose_relays_are_parted_still_has_a_keyframe_for_new_workers`).

**Still open.** Those workers now serve after 24 s, from the first relay. But they ask the second too, which then fetches the keyframe. It can't tell that the first is supplying them, and not just dripping.

The other tests are `test_stalls_do_not_add_up_beside_a_relay_whose_pieces_never_come` and `test_a_relay_that_reaches_nobody_in_its_region_leaves_the_link_alone`.

**Cost.** While a sibling is taken for dead, its pieces cross twice, and when that ends one version pays a stall again. Two new messages, which a node from before this change takes for corrupt. A relay whose sibling is down sends each store a heartbeat every second. Parted relays each fetch the manifests.
Only the first of two keeps a keyframe until they meet again, and of three or more perhaps none. What the other took of a dense delta crosses again at the next compaction.

After those fixes, a second tester struck 13 brief faults. Deltas were back to 1.05 to 1.08 copies after each, but for 1.12 after 25 s apart.

**An attempt that was undone** (c23548c) had the second relay wait 12.5 s before it fetched a keyframe. None then crossed in five runs of six. But a tester split a region, and a cold
worker that needed that relay took 99 and 113 s where it had taken 86. Missing the 90 s is the worse bug.

**A certain trigger.** The second relay fetches the keyframe only if a worker stalls on it, which was a matter of chance in the script. `test_a_parted_relay_does_not_fetch_a_keyframe_that_the_other_has` forces that stall, and replaces it.

The second copy of each manifest has no expected failure. We tried one on virtual time, with one usual delta, but no more than one of the parted relays was sent its manifest.
Relays may have assembled it from the pieces. That was not traced.

**The compaction's second copy** has an expected failure, `test_a_dense_delta_does_not_cross_again_when_parted_relays_compact`. After a delta of 20% of the weights, the compaction wasted 8.8 to 9.3 s of the link with three seeds,
and nothing when the relays were not parted.
