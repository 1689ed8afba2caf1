# A coding with no tables

**The problem.** Each chunk is coded alone, and its tables cost 50 to 170 bytes, so [a delta of tiny tensors was larger than its XOR](bugs/b17-small-tensors.md).
Zstandard over a piece cured one case of four. Two attempts coded such chunks together, and failed on memory and on time. They would now also tie a host to its neighbours' chunks.

**The choice.** The gaps between changes are nearly geometric, for which a Rice code is within about 1% of the entropy, and needs one parameter. Steps take a Rice code or a fixed width.
The header is 12 bits, and the last gap ends the chunk, so there is no count. It is tried only when the best other coding is at most 1 KiB, so a usual chunk pays nothing.

Sizes are in kB, of BF16 that moves by one step. The limit is the entropy of the XOR's byte planes, plus 5% and 64 kB.

| Chunks | Words in each | Changed | Limit | Before | Now | With hashes |
|---|---|---|---|---|---|---|
| 2,000 | 2,048 | 3% | 201 | 222 | 123 | 187 |
| 20,000 | 2,048 | 3% | 1,436 | 2,216 | 1,229 | 1,869 |
| 20,000 | 32 | 63% | 251 | 1,341 | 192 | 832 |
| 2,000 | 16,384 | 3% | 1,161 | 957 | 937 | 1,001 |

A chunk of 2,048 words takes 10 µs to encode, and 5 µs to decode and hash, on a busy machine.

**What is left.** A cluster sends 32 bytes of hash for each changed chunk, which "Before" leaves out too. The model's hash is made of those, and relays, which have no weights, can't compute them.
So with many thousands of changed tensors of a few kB, the link still carries more than the XOR. A delta file needs only the hash of the whole, and now has no other.
