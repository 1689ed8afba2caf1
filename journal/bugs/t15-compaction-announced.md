# T15: announcing a compaction passed the link's 5 KB/s

**How it showed.** At 140 GB a keyframe has 8,500 pieces, so its bitmap has 1 kB. Three stores that each sent it twice a second cost a relay 6.5 KB/s
for as long as they compacted. Found by [the work that is not in the product](../unlanded.md).

**Fix.** A store announces a compacted keyframe less often the longer its bitmap is: 400 B/s at most, or every 3 s at 140 GB. That work hid a compaction until
the log had recorded it. We didn't, since a store that is late with its own would still have announced every piece, and one that is late to read the log would refuse them.

**Test.** `test_a_compaction_of_140_gb_…`, which now adds up many batches and not one.

**Cost.** None under 1,600 pieces. Above that, a relay that wants a piece that has just been made hears of it a second later, when it asks.

**Trying to break it.** A tester only read the change.
