# K56: a stalled upload kept its bytes beyond a store's limit

**Found by** a review of the documents. It broke D55.

**How it showed.** An upload sent 3 MB and stalled. The store declined it and gave its room to the next, but kept the connection, and with it those bytes, for up to 300 s.

**Cause.** The pump holds a message that has begun until the rest comes, or its connection ends.

**Fix.** A store hangs up if the connection still holds any data when the time for data is over. That covers a second message behind the first as well.

**Test.** `test_an_upload_that_stalls_keeps_no_bytes_once_its_room_is_freed`. It checks that the store hangs up, and doesn't measure its memory.

**Cost.** A trainer that stalls for 2 s in mid-piece makes a new connection, and probes that store.
