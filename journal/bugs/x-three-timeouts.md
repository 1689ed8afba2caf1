# Beside a full store and a dead one, `publish` raised only after three timeouts

Found by a tester.

**How it showed.** `NoSpace` came after 90 s, where 60 are promised.

**Cause.** The dead store was waited for in the write, in making room, and in the second write.

**Fix.** The second write leaves out a store that failed the first and is still silent. Test: `test_a_dead_store_is_not_waited_for_again_after_room_has_been_made`.

**Cost.** A store that comes back just then counts only for the next call.

**Trying to break it.** With the third store dead, frozen or unable to write, `NoSpace` came after 21 to 22 s at a timeout of 10.
