# F12: a test of the fetcher failed under load

Found by CI. A test of that file had failed once before, under heavy load, and was not explained (J66).

**How it showed.** `test_many_pieces_share_a_connection_to_each_store_and_each_is_sent_once` counted two connections to a store. With three runs at once on one core, it failed 14 times of 22 at 2edaa188.

**Cause.** The test, and not the product. Its stores had the uploader for a node's own region, which hangs up on more than 70 open requests. Its fetcher asked as a relay does over the link, with up to 512.
A real store gives relays a `LinkUploader`. Our first guess, a deadline that passed while the loop was starved, was wrong: the scheduler had disconnected nobody.

**Fix.** The test's stores have a `LinkUploader`. No assertion changed. Under the same load it passed 15 times of 15.

**Cost.** None.
