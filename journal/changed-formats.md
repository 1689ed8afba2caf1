# What changed since e7a5425

**New nodes read old data, but old and new nodes don't work together, and there is no way back but a restore.** Only the first row was run with real
old nodes (and L8's and L12's old data). The other verdicts are those of the bugs' pages, `bug-PAGE….md`, or, where marked (r), from reading the diff.

## On disk, in etcd and in the bucket

| Change | Page | Old and new |
|---|---|---|
| The log's record is `[13 decoys, {"format": 2, "state"}]` | d44 | The old record is read. Old stores and trainers stop, and say to upgrade. |
| Format 3 while a version is prepared; field `prepared` | l7 | Format-2 builds say to upgrade meanwhile. An old trainer doesn't prepare. |
| Fields `pinned`; `given_up`; `restored`; more than two keyframes | l6; h2; x-restore-without-witness; x-diverging-run | Old records and `seen` files are read. |
| A restore's epoch is its fence; `--accept-loss` may skip a million | l15; l4 | Newer nodes refuse what an old `restore` leaves; restore again. |
| Bucket marks are signed; names may end in `-prepared`; a mark for a restore's epoch | l8; l7 | Unsigned marks are read. Old stores don't know the new names (r). |
| `damaged-NAME` in a store's attempts | l3 | Old folders are read. |
| `cluster` in a relay's folder | x-relays-foreign-folder | An old folder is adopted. |
| `.pins` and `-spare.buffer` in shared memory | h8, t11-added-tensor | An old reader takes no lock (r): upgrade readers with their worker. |
| A version's files may be in `additional_chat_templates/` | x-files-left-behind | Old nodes reject such a version. |
| etcd needs `*.may-start-empty`, and a new token at each restore | l2; x-etcd-procedures | Deployment only. |

Pieces, manifests and delta files are unchanged.

## On the wire

| Change | Page | Old and new |
|---|---|---|
| `POST /confirm`, `GET /mark`, `Mark` | l1, l2, w3 | No: a new trainer raises `Uncertain` beside old stores. |
| `SignedHead.is_confirmed` | w3 | Old nodes reject an unconfirmed head as badly signed. |
| `Replicate.frees_others`, `.epoch`; `Progress.has_bucket`; `Inventory.caught_up`, `.signed_mark`, `.signed` | x-bad-vouchers; l7; l4, l8 | Trailing fields with defaults: they decode, and old nodes ignore them. |
| `Condition.has_outdated_keys`, also in `/status` | x-keys-that-do-not-load | A trailing field with a default. Old relays drop it (r). |
| `Note`, `Waiting`; a relay's `Hello` to a store | t1 | No: old nodes take them for corrupt. |
| `Lacking` | t6 | An old worker hangs up, and reconnects. |
| `Leaving` | x-rotation-crosses-again | An unknown tag to old nodes (r). |
| Five more fields of `Stalled` | t6, s6 | May be left out. |
| At most 4,096 messages to a frame; limits on queues and standing requests; 64 connections from a host to a store | s1, s2, s9 | Yes, unless an old source holds over 4,096 versions. |
| Only whole binary frames; no chunked, interim or unasked replies | x-empty-frames, x-unasked-replies | Yes, but not through such a proxy. aiohttp is held to 3.14. |
| Ranks' messages (`Compare`, `Hashes`, meetings, a tag for each) | w8, h9, l11 | No: all ranks must be of one release. |
| A pin's grant has `header_hash` | w14 | An old reader ignores it. A new reader refuses an old worker. |
| A pin's grant has `file_names` | h21 | An old reader ignores it. A new reader lists an old worker's folder, as before. |
| A request for the history names the cluster | w15 | Optional. |
| `members_tag` covers names, machines and regions | x-operators-leads | `wait` takes both tags. |
| A store's `/status`: `is_rotting`, `needs_a_second`, `lacks_room_for_older`, `leaving_relays`, `bucket_place`, `bucket_oldest`; `unready` after a failed write | l11, x-wait-*, x-smaller-store, x-rotation-crosses-again, x-unseen-outages, x-unwritable-store | Additions. |
| Relays copy each other's `/report`; stores copy each other's history | l11; l16 | Existing routes (r). |
| Workers may not read a store's `/status` or `/metrics` | s8 | No node did. |
| Stores read etcd's `/metrics` and alarms, count `cluster_id`, and may move the leader | w16, x-unseen-outages, x-stray-etcd, x-slow-etcd-leader | etcd only. |
| Gauge `fleet_able_stores`; alerts `RegionCutOff`, `RegionNotStarting` | x-unseen-outages, x-region-* | The new rules need the new monitor. |
| SGLang's `weight_version` carries its folder's hash | w6 | The worker must see the server's process; its unit lost `ProtectProc`. |

## Settings

No key was added or removed, and no default changed.

| Change | Page |
|---|---|
| More than three stores are refused (remove them before upgrading). A first start needs every store. | l14; l2 |
| Commits are at least 0.8 s apart. Relays take over within half a lease. Reads are paced by the lesser lease. | t8; x-raised-lease |
| `keyframe_every` is also the least number of versions kept. The trainer sends no keyframe for a stalled compaction. | x-diverging-run; l10-t9 |
| `link_limit_mbit_per_s` is divided among distrusted relays too | x-split-region-limit |
| `publish_timeout_s` also times a store's hung disk, and a rank's read | h3-hung-store-disk, h9 |
| A drain may be shortened. vLLM's `step_timeout_s` also bounds a load's tensors, and a quarter of it starts refusals. | x-slow-engine; x-vllm-frozen-load, h15-vllm |
| Engines refuse a dtype or quantization that rounds, outer caches, and a version with no tokenizer | w5, x-outer-caches, x-no-tokenizer |
| SGLang needs variables for grammars and images | x-sglang-dead-ends, x-sglang-images |
| With them, every request asks SGLang for logprobs. On a server without a parser, a chat with a JSON schema comes whole. | x-sglang-nan-logits, x-sglang-dead-ends |
| On SGLang `echo` must be a boolean. With a `--stream-interval` over 1, a chat that isn't streamed is run as a completion, or whole. | x-sglang-nan-logits, w20-sglang-split-character |
| A worker heeds its cgroup's memory limit | h15-container-limit |

## Commands and the Python API

| Change | Page |
|---|---|
| `restore --accept-loss`. `restore` refuses without two witnesses, and keeps the older chain. | l4, l9 |
| `wait --lost-workers`. `wait` also waits for silent workers, all ranks, rot, the bucket, and a store that can't yet stand alone. | l11, x-wait-* |
| `publish --copied`. `publish` refuses a checkpoint that is being saved, or with an adapter beside it, and checks before it fences. | w9, x-small-losses, h12-refused-command-fences |
| `publish`, `hash` and `diff` refuse a single file beside an index. `diff` and `patch` won't overwrite an input. | x-old-shards; l13 |
| `rollback` pins its chain, and may raise `NoSpace`. `export` starts again if overtaken. | l6; x-export-overtaken |
| `log` and `explain` refuse another cluster. `status` shows more troubles, and may ask twice. | w15; x-unseen-outages, f6-h16 |
| `rotate retire` waits up to 30 s. Stores refuse an older key than the head's. | x-rotation-crosses-again; x-operators-leads |
| `rotate switch` and `retire` refuse while a node can't load its keys, unless given `--force`. `status` and `wait` say so. | x-keys-that-do-not-load |
| `store` and `relay` exit 2 s after `stop_timeout_s`, whatever hangs | x-frozen-bucket-stop |
| `publish` raises `Unavailable` where it sent a keyframe, and `Uncertain` in more cases | l5; l1, l7, x-copy-lost-before-commit |
| More tensors stay uncast, and some names change: a running job may need `new_layout` once | w11, w12, x-fsdp1, x-peft-names |
| Replicas that differ, freed tensors and `__file__/` names raise `BadWeights`. No code is taken from a folder. | w8, w10, x-tensor-as-file; s7 |
| Four errors are exported. Futures can't be cancelled. Exit waits for the last version. A forked child can't publish. | h14; x-cancelled-submit; h11; h10 |
| A pin's `files` raises `PinRevoked` if one has gone. An engine's `Load` has `file_names`, and its `read_files` raises `Unavailable`. | h21 |
| Pins wait for the engine's check. `/rollout` heeds a minimum version. | w4; x-minimum-on-rollout |
| New 400s: costly bodies, long prompts and options, `rid`, `stop_regex`, `logprob_token_ids` | s4, s5-*, x-neighbours-top-logprobs |
| `segments` has `reasoning` and `reasoning_end`, and ends with `abort` where it went on wrongly | x-reasoning-as-answer, x-lost-image, x-continuation-options |
