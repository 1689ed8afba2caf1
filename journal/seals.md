# Seals: making the manifest where it is needed

**The problem.** A manifest has 32 bytes for each chunk: 4.4 MB at 141 GB, and 36 MB at 1 TB. It can be written only after the last piece. In [the run of 141 GB](full-size.md) it
took 0.5 s to cross the link, and reached the last host after the last piece in 21 of 31 versions. It also crossed whole however little had changed: 5.2 MB for 100 tensors of 140,000.

**The roofline.** Its bytes need only 3.5 ms of the link. The rest is queueing, a connection's window, and a request at each hop. Moving the hashes into the pieces saves no byte when every
chunk changes. What can be saved is all that follows the last piece, down to one message that nobody asks for.

## The options

Only the last was built.

| Design | Why, or why not |
|---|---|
| Send the manifest as its difference from the base's | An earlier branch did. In a real step every hash changes, so it saved nothing. |
| Make the manifest a small head, and keep the hashes only in pieces | A joiner, a repair, a restarted trainer and a worker on old buffers need any kept version's hashes without its pieces. Each would need a second kind of item, and a host of a part could not check the model's hash. |
| Swap on the log's hash alone, and let the manifest follow | A whole worker could, but the files and labels are outside that hash, and a host of a part can't. |
| A small head as one more item | It would be announced and requested at every hop, which is the very delay. |
| The signature in the log's record | It would ride in every heartbeat, and a skipped state would lose it. |
| **A seal in the news of the pending version** | The labels and signature are about 100 bytes. Stores, the log and every user of a manifest stay as they were. |

A node assembles the bytes, and checks them as if it had fetched them. So a false seal or a missed piece costs only the fetch that there always was.

## What it gains and costs

Bytes of items over the link, on real processes, for 287 MB of BF16. The last column also has [the sparse coding](sparse.md), which accounts for most of the second row.

| Version | Before | Now |
|---|---|---|
| 100 tensors, 3% changed | 4,099,820 | 4,100,732 |
| 140,000 tensors, 3% changed | 17,150,781 | 9,098,305 |
| 140,000 tensors, of which 100 change | 5,174,063 | 50,578 |

At that size, switching assembly off changed no time that a busy machine could show. **Its gain in time at full size has not been measured.** Assembling and checking take
9 ms at 141 GB and 97 ms at 1 TB (`benchmarks.planning`). The first attempt kept each piece's hashes and joined them at the end, which took 29 and 312 ms: far more than the bytes' time on the link.

Stores still get the whole manifest from the trainer, and keep the hashes twice, which is 0.3% of a usual delta. A version's `size_bytes` counts both.
A host of a part fetches the manifest from its region: 3% beside a twelfth of a usual delta at 141 GB, but about 20% beside a 64th at 1 TB.

## What went wrong

- Relays first waited up to 2.5 s after the commit for the pieces. Nothing stalls until a manifest is asked for, so a slow store then cost 8.3 s where 7 are allowed. Now they wait only while pieces keep coming.
- Workers first raced assembly against a fetch. The commit comes before the last piece when the link is the limit, so they fetched it anyway.
- A seal is one more message from each relay to each worker. In a fleet with 9 pieces to a version that is no saving, so workers assemble only from 32 ranges on. That limit is reasoned, not measured.

## What an independent try found

- **Without keys, nothing checked an assembled manifest.** A restarted trainer that packs the same layout into other bytes, as another release of zstandard may, left both relays with a manifest that the log
  did not name. On real processes the region was still stuck on the version before when the try gave up, after 40 s. A seal now carries the hash of the manifest's body, for 34 bytes more.
- A new layout that was falsely announced as the old one made the next version's assembly raise `ValueError`. It now costs a fetch.
- A route through more than 8 other layouts matched every tensor again for each span, since only 8 matches were remembered. With 10 layouts of a 141 GB model, a span took 17 ms of the event loop,
  which makes 150 s for all 8,815. Matching only the span's chunks takes 0.33 ms. With 8 layouts it costs 0.27 ms where the remembered matches took 0.09 (a busy Zen 5).
- Four clusters that 6cb05e6 and e7a5425 had left, with dense deltas and added tensors, without keys or with only their bucket, were served, exported, resumed, rolled back and continued exactly.
- 277 pairs of files patched exactly, and all 1,385 deltas with a flipped bit were refused.

## The design as built

The manifest is 4.4 MB at 140 GB, and can be written only after the last piece. So each piece of a delta carries the hashes of its changed chunks, and only the manifest's
*seal*, its labels and signature, is sent at the end. From these and the last manifest, relays assemble the very same bytes, and check the signature. So do workers that hold all of a model of 32 ranges or more.
Other workers fetch the manifest within their region, and so does any node that has missed something, or whose pieces are slow to come.
A relay that has over 64 pieces left to copy from the other fetches it from a store, since its workers may have those pieces already.
