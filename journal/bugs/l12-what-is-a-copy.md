# L12: what counted as a copy wasn't one

Found by the reviews of durability and of weakened promises.

| How it showed | Cause | Fix |
|---|---|---|
| A new store copied 10 of the 140 files of a store that held them all. | The trainer hung up on a slow write, which finished all the same. The handler was cancelled before it announced the piece. | Every write, and the scrub, goes through `PieceCache._on_file`, which announces what is then on disk however the call ends. |
| `wait` returned with the older chain's folders not synced. | Repair synced only the head's chain. | It syncs both, before it reports them. |
| A file of no bytes was an unexpected error at each read, and still counted. | `PieceCache.blocks` read nothing of it, so nothing checked it. | It always reads. |
| An intact piece under another's name passed the scrub. Another attempt's manifest was never replaced. | Only the checksum was checked. | Every read from a disk or the bucket also compares the name in the file's first bytes. |

**Tests.** `tests/storage/test_damage.py`, and `test_an_older_chain_that_was_repaired_would_survive_a_power_cut`.

**Cost.** Each round of repair syncs about twice as many folders. That was not measured.

**Trying to break it.** What e7a5425 had left on disk was exported and served with no file dropped. Pieces that were rotten on two
stores were repaired.
