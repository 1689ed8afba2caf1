# `restore` took versions under a retired key for lost

**How it showed.** In an independent test of the operator's tools, the stores' backups from before a rotation were put back. They held versions 1 to 6 intact, and `keep` had held 2. `restore` said that only 2 was whole, and advised `--accept-loss`. After that the stores deleted 3 to 6. With no keep, it advised a new cluster.

**Cause.** A store's inventory left out a manifest whose signature it didn't trust, just like a damaged one.

**Fix.** The inventory lists those apart. If one is later than what would be restored, and a published version may be at stake, `restore` refuses even with `--accept-loss`, and says how to trust that key again.

**Test.** `test_it_names_the_key_and_gives_up_nothing`.

**Cost.** To give such versions up, the operator must delete their folders. So must one who finds a forged manifest in the bucket beside a lost head.

**An earlier lead** had the backup's head held by `keep`. `restore` then succeeds, and the stores say that they can't repair the older versions, whose signatures they don't trust. That is as it should be, since the key may have been retired because it leaked. They keep those files, and their message names the way to trust the key again.
