# A store that was stopping logged an unexpected error

**How it showed.** Found by `make test`, once: a store logged `RuntimeError('Connection closed.')` while it asked etcd for its start time.

**Cause.** aiohttp raises that if its connection is closed on our side between two reads of a reply, as when a background request outlives its client.

**Fix.** The client turns it into `Unavailable`, like any other lost connection.

**Test.** `test_a_reply_whose_connection_is_closed_between_two_reads_is_unavailable`.

**Cost.** None. Nobody has tried to break it yet.
