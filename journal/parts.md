# A worker that holds a part

**Problem.** A worker kept two copies of the whole model, so a host that served one pipeline stage of 140 GB needed 280 GB of
memory, and fetched twelve times what it used. The aim was at most 1.2 times its part, with the whole model as the case of one part.
[How the hosts swap together](replicas.md) is a separate matter.

## Counted from outside

`python -m benchmarks.parts` gives each host a network namespace, and reads the kernel's counts of its interface and of its shared memory. The model has 8 layers of 8 experts
of 9.4 MB, and neighbouring experts are on different hosts. A host's share is what its own chunks code to. One run, with three deltas of each kind:

| Least and most, over hosts and versions | By layer, 4 hosts | By expert, 5 hosts |
|---|---|---|
| Kept, of two copies of its part | at most 1.000 | at most 1.000 |
| Fetched of the keyframe | 1.003 to 1.004 | 1.004 |
| 3% of every tensor changes | 1.019 to 1.022 | 1.023 to 1.035 |
| One expert of each layer gets a hundred times the others' changes | 1.025 to 1.028 | 1.011 to 1.141 |

Ranges end at experts, so a quiet host fetches nothing of its busy neighbour's. We take the 1.14 to be the manifest and the control messages beside a very small share, but did not count them apart.

The rest of this page is from the first build, whose ranges ended only at layers, and whose `benchmarks.part` has gone with its twelve relays.

## What a part is

A part is a rule and not a list, so it survives a change of layout. Stages are dealt as vLLM deals them, so that a stage's file is what
that stage loads. Names alone must say where the other tensors go. One that is not recognised goes to every stage, because a
tensor too many costs memory, and a tensor too few stops the engine.

Chunks keep the indexes that they have in the whole model, since manifests and pieces use those. A buffer takes any span, and deals with
its own chunks in it. So the builder, the bootstrap and the scrubber have no case for parts.

## Spans that cross a part's edge

A new host takes snapshot pieces from its peers, and a peer can't encode chunks that it doesn't hold. A part that is chosen by
name may have other parts' chunks in every span.

| Option | |
|---|---|
| Take those spans from the relays' keyframe and chain | Every join would wait for a stall, 5 s, and could send a keyframe over the link. |
| Keep whole spans | A part of every other tensor would keep the whole model. |
| Number the spans for each part | Relays and peers would then name the same bits differently. |
| **Leave the other parts' chunks empty** | Chosen. Peers hold the same part, so none of them needs those chunks. |

The first three were weighed and not built. The receiver checks all its own chunks, and any other that is not empty.
In a test, a host of every other tensor joins, and the relays send it under 20 kB.

## Peers and seeds

A seed that doesn't want a piece doesn't pass it on. So a relay keeps one tracker for each part's name, and seeds every piece in
each. That wastes announcements, but the relay never runs a worker's regular expression, and needs no manifest to seed a pending piece.
With six replicas of three hosts, two relays sent 3.6 copies of the keyframe between them, and 3.1 of each delta.
The campaign's region splits a model of 10 MB in three ways, and its parts share most ranges. There one relay sent up to 5.5 copies of a concentrated delta, and the checker's
limit of 4 failed. That limit can hold only for each way of splitting, unless hosts of different parts feed each other, we thought, and counted it so. [It has since been fixed](bugs/t47-a-model-split-in-several-ways.md).
Past 256 names, the rest share one tracker.

## Where 1.2 was missed

A host fetches the whole of each range that touches its part. These are for the worst of 12 stages, as a multiple of its own share of a
delta. They are computed from the synthetic model's layout, with an FP32 byte costing 0.7 coded bytes and any other 0.012.

| Model | Ranges that end at layers | As they are now | Ranges |
|---|---|---|---|
| 140 GB, BF16 | 1.01 | 1.00 | 1,073, as before |
| 140 GB, with FP32 norms and routers | **1.58** | 1.03 | 1,074 to 1,113 |
| The same in FP8, with FP32 scales | **2.25** | 1.05 | 594 to 633 |
| 2.8 GB, BF16 | 1.17 | 1.00 | 82 to 83 |
| 2.8 GB, with FP32 | **1.89** | 1.03 | 83 to 123 |
| 600 MB, with FP32 | **1.94** | **1.26** | 83 to 95 |
| 100 MB, BF16 | **2.00** | **2.00** | 30, as before |

Tensors are ordered by dtype, so every layer's FP32 tensors lay in one range, which every host fetched. Nearly all their elements change
at each step, so 0.1% of the model was 5% of the delta. They are now cut into about 32 ranges. The embedding, the head and
each large layer also have ranges to themselves, since the final norm and the small files had shared one with layer 9.

**Small models still miss it in their deltas**, because a range is at least 4 MiB, or 64 KiB of FP32. Three stages of 100 MB fetch 1.3 to 1.5 times their share, and
1.07 times of a keyframe. Smaller ranges would cost every worker of such a model more requests, and such a model needs no splitting.
Every host also fetches the whole manifest, which adds 0.04 for a twelfth of the model, and 0.16 for 3.8 GB of 140.

## Two decisions that stay with the whole model

**Keyframe or chain.** A host that is behind chooses by the whole model's sizes. Its own could differ, if the changes are all in its part.
But a relay skips the deltas that its workers will skip, so they must all decide alike.

**A tensor that changes part.** When layers are added, others move to another stage, and no delta can supply those. Left alone, the builder
would repair them chunk by chunk from a relay, and count each as rot. It takes the route from the keyframe instead.

## The real size

`python -m benchmarks.part` runs one real worker, with TLS, on 8 cores. It follows 12 relays and has the real manifest, of 134,000 chunks.
A delta's pieces are announced over 1.3 s. **The machine had 32 cores and a load of 30 to 75**, so the processor times mean more than the others.

| Stage 1 of 12, 12.4 GB; one run | Serves after | Processor time: the event loop's, and all | Fetched, and as a multiple of its share |
|---|---|---|---|
| Joining, from a keyframe and 10 deltas | 48 s | 26 s, 86 s | 9,443 MB, 1.013 |
| Each of five deltas, from its commit | 1.05 to 1.57 s | 0.47 to 0.65 s, 4.7 to 5.3 s | 113 MB, 1.041 |

It kept 600 MB beside its buffers. Five seconds of work would fit in the link's 1.3 s on 8 idle cores, which this run did not have. With 3.8 GB (`--stages 80`) it served 0.03 to
0.11 s after the commit. That size was profiled with py-spy, and these were changed:

| Found | Share of the event loop's samples | Change |
|---|---|---|
| All 134,000 chunks, and an index of them, were made on first use | 12% of a join, in one stall | A chunk is made when it is asked for. |
| Every 256 KiB block woke the scheduler and each span that was being taken | 17% of a join | Only a piece's last block does. |
| The scheduler searched all its sources whenever another part's piece was announced | 29% of a delta, now 13% | It first asks whether anything wanted is announced. |

The loop's time fell only from about 10 s to 9 s for a join, and from 0.37 s to 0.31 s for a delta. What remains is TLS and the copying of blocks
into a reply, about 3 ns for each byte. So a host joins at no more than 350 MB/s, and one with more than about 40 GB would need over 90 s.

Four more were found by reading:

- Pre-applying went in batches, each of which waited for its slowest piece. Now a piece is replaced as soon as it is done.
- The cache was searched for each pending piece and each finished span. It now keeps the decodable pieces in order.
- A bootstrap looked its chain up for each span, so pieces could push 86 MB of manifests out of the cache again and again. It now keeps the route.
- **A failed attempt and its retry could write one chunk on two threads at once.** The hash that was noted might then be the retry's, and some bytes
  the other's. No run had shown it. Pieces that overlap now take turns.

## What it turned up in the relays

With other random draws, one seed of `tests/simulation/test_heal.py` failed: after a cut, all the workers were 5 s late. They needed a keyframe that both
relays were compacting, two spans at a time, from deltas that they had yet to fetch. The relays were at different spans, so each waited
for pieces that only the other may download. A relay now asks for all the deltas under a keyframe that a worker is waiting for.

## The worst hosts, by layer and by expert

A host keeps and fetches at most 1.2 times its part, split by layer or by expert. These are the worst hosts' figures for a mixture of experts of 0.7 GB, whose experts have 9.4 MB each.
The kernel counted them, with packet headers and control messages (`python -m benchmarks.parts`, on one machine).

| As a multiple of its part | By layer, over 4 hosts | By expert, over 5 hosts |
|---|---|---|
| Shared memory, for each of its two copies | 1.00 | 1.00 |
| Fetched of a keyframe | 1.00 | 1.00 |
| Of a delta that changes 3% of every tensor | 1.02 | 1.04 |
| Of a delta in which one expert in eight is a hundred times as busy | 1.03 | 1.14 |
