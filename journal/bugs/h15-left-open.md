# H15: what the journal had left open

The review of weakened promises listed seven things that no one had followed up. Six are real. Four of those are fixed, one is in part, and one has a test that is expected to fail.

| What | Verdict |
|---|---|
| A store's memory was still rising after 500 versions | Refuted, as far as the simulation can. We weighed all that a store refers to at versions 50, 100, 150 and 200. Only its history grew steadily, by 0.7 kB a version, and that stops at 1,000. Real processes [level off too](../soak.md#2000-versions). |
| Under a quota, a compaction is begun and deleted for ever | Real, and [fixed](h15-quota.md). |
| Nodes on one file system ignore each other's reservations | Real: one's unfinished keyframe makes another's write fail. It gives way only at its own next piece, by which time the other has been refused. Allocating the room beforehand would show it to others, but make their writes fail sooner. They would need shared accounts, and a way to tell each other to make room. Having the writer wait for its neighbour to give way would not help beside a frozen one, and nodes in containers can't see each other's files. |
| A hung vLLM seems ready for 60 s | Real, and [now fixed](h15-vllm.md). |
| A killed vLLM leaks shared memory | Real, with several ranks on a CPU, and [now fixed](h15-vllm.md). |
| A container's memory limit is ignored | Real, and [fixed](h15-container-limit.md). |
| Starved stores | They did prolong it, and [that part is fixed](h15-starved-stores.md). |

**An attempt at the reservations.** An unfinished keyframe was marked on disk, and a neighbour that lacked room deleted it. That write then succeeded. But the owner went on
counting the deleted bytes, and took its keyframe for finished with a piece missing. A neighbour that pauses between seeing the mark and deleting could also delete a keyframe that has since been
vouched for, and a lock against that would be kept by a frozen owner. It would turn a refused write into a lost copy, so it was left out.

**Trying to break it.** Each fix's page has its own attempt, and its cost. Before those fixes, the four expected failures in `test_room.py` and `test_host_limits.py` were run as ordinary tests,
and each failed. The one for vLLM's shared memory was not run, and a store's memory was not weighed again.
