# A store with room took itself for full, and deleted its older chain

Found in the log of a drill that had failed on starved cores.

**How it showed.** With 44 GB free, a store logged "the keyframe of version 9 has given way", and then "this disk is full, so it leaves versions before 9". Two other stores had vouched for those, so nothing was lost.

**Cause.** It was compacting when the other two recorded the keyframe. A piece that was now required ended the reservation, just after another had been judged optional. That one's write raised `NoSpace`, and a repair shared the fetch.

**Fix.** A piece whose optional write fails is written as a required one, if it has become so.

**Test.** `test_a_keyframe_that_is_recorded_in_mid_write_does_not_make_the_disk_seem_full`.

**Cost.** None.

**Trying to break it.** A tester compacted at every version beside a store with a slow fsync. Without the fix that store took itself for full in both runs, of 234 versions. With it, it never did in 664.
