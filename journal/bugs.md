# Bugs found

Each with how it showed, its cause and its fix.

## By reading the code again

- **A rotten base was mended in silence.** When an activation found a chunk bad, it fetched that chunk
  and went on, while rollouts kept reading the same rot in the active buffer, for up to a minute after
  the swap. A bad chunk now has the active buffer's copy checked, and its pins revoked.
- **A request could outlive its server by five minutes.** A node that loses power and returns answers
  probes, so nothing gave up the request that it had been holding. Connections now use TCP keepalive.
- **Every read of the head waited for an fsync** whenever the log had moved, so slow disks under the
  stores could have cut off the whole fleet. Only the publisher's reads wait now. We looked because a
  worker once refused on an overloaded machine; that this was the cause is not shown.
- **Two machines could disagree on `cutoff_s`.** A publisher with a shorter one commits faster than
  workers assume, and they fall more than 3 behind without knowing. The log now records the
  publisher's; workers use the lesser, and a publisher that shortens it first waits out the old one.

## By the fault campaign

- **A worker 4 behind said that it was serving** (seed 2, a region cut off one way). Where its last
  read could not prove it fresh, a rollout waited for a new one, but `/status` and `/readyz` took "ask
  first" for "yes". They now ask too, and say `stale` if no answer comes in 0.8 s.
- **A store logged tracebacks when relays hung up in mid-reply** (seed 1, under heavy load). asyncio
  closes a socket twice if a write fails inside `resume_writing`, and the second close trips. Nothing
  is lost, but it reads as a crash. Nodes now drop that one report.
- **Both relays brought the first keyframe over the link** (seeds 4 and 5, on a crowded machine). A
  relay whose reads of the head were 3 s late called itself unready, although pieces were streaming
  in, so its sibling gave up on it. One that is hearing from a store is now ready. A relay that can't
  answer at all for 2.5 s is still taken for frozen: see [faults.md](faults.md).
- **Rot went unnoticed while an activation waited for its pieces** (seed 4). The same bug as the
  replaced buffer's, below, and the same fix.

## By the fleet benchmark

- **TLS took the publisher to within 12 MB of its memory limit** (`standin`, seed 3253165178: 3268 MB
  of 3280). Each connection encrypted a whole piece at once, and kept the buffers. Bodies are now sent
  in blocks, and it peaks at 3020 MB. See [failover.md](failover.md).

## By holding the documents' words to the checker

- **Rot in a replaced buffer was never found** (suspected from the code, then shown on a real
  cluster; no seed). A reader with a pin on the old version saw wrong bits 12 s after the damage,
  with `scrub_pause_s` at 1, and left its pin without an error. Only the active buffer was scrubbed,
  and only while the builder was idle: so not while it waited for a pin or a slow link. The scrubber
  now keeps its own time, and covers every buffer that can be read.

## By attacks and fuzzing

`tests/security` and `tests/fuzz` hold each of these. [security.md](security.md) has the figures.

- **A relay that said it was ready could hold a version back for good**, even beside an honest one,
  which waited for it too. Only silence was ever judged. Now pace is (`protocol/patience` at 334e68c).
- **Another user could plant a worker's folder in `/dev/shm`.** As its owner they could swap the
  buffers that engines map; as a link, the worker emptied whatever it pointed to. Both are refused.
- **A manifest was parsed before its signature was checked**, and a few KB of it, or of a delta file,
  could unfold into a 32 MB layout or a 100 MB header. The signature comes first, and nothing unfolds
  to more than 1 MiB plus 64 times its size.
- **A body with `Content-Encoding` was unpacked**, and a damaged one gave a 500. Any malformed request
  put a traceback in the log, even from a caller with no credentials. Neither happens now.
- **The log's record was taken as it came.** A number beyond 64 bits raised OverflowError, an infinite
  cutoff would have had the publisher sleep for ever, and a head without a keyframe would have ended
  a node with IndexError. These are now Corrupt, or BadLog from etcd.
- **`attach` mapped whatever path the socket named.** It takes only a buffer's name.
- **Pieces were readable by all** if the operator had made the data folder so. Nodes set their umask.
- **Keys that failed to load once were not tried again** until they changed, so a passing error could
  leave retired keys trusted.
- **`init` took any text for a host**: `::1` became port 1, and a name outside ASCII gave a traceback
  and half a set of keys. A NUL in a folder's name also got past the configuration's checks.

## By the simulation

Seeds are those of the code at the time. Each bug has a test in `tests/simulation/test_scenarios.py`
or `tests/protocol/test_log.py`.

- **A healthy worker refused rollouts** (`service`, seed 8: no fault at all). With long rollouts and a
  version every 5 s, it chose its target, waited 10 s for the standby buffer's pins, and built a
  version that was by then two old. Twice in a row made it 4 behind. It now drains first.
- **A repaired store could lose the repair in a power cut** (`roles`, seed 222). It fsynced the files
  but not their folders, and `status` called the version whole. It now syncs them first.
- **`publish` raised `IndexError`** (`roles`, seed 321) if the log was lost while it fetched its base.
- **A publisher made a published version garbage** (`protocol`, seed 638). etcd went back just after
  the stores had read it. The publisher took a new fence in the old log, and a store that lagged
  took the newest version for a failed attempt, and deleted its copy. The publisher now remembers
  what it and the stores have seen, and refuses a log that is behind that.
- **A fenced publisher came back** (`protocol`, seed 23587). etcd went back by one change, the taking
  of a fence. The old publisher, waiting for its turn, committed an attempt that a store had already
  deleted. That made up the lost revision, so everyone accepted the log, and a worker counting by
  the other publisher's `cutoff_s` admitted a rollout 4 behind. A fence may now never go back, and
  `publish` returns only once two stores have seen its commit. Otherwise it raises `Uncertain`.
- **A store that lagged deleted its copy on the word of a log that had gone back** (`protocol`, seeds
  134352 and 158961). A store now deletes only once a second has accepted the log. This one has no
  test of its own yet.
- **A store that had lagged vouched for a log that had gone back** (`protocol`, seed 182512). A frozen,
  fenced publisher woke in the old log and committed a number that had been used, and a worker that
  had lagged too activated it. Two stores' signatures on every read would cure it, and would also
  stop the fleet whenever two stores are down. But a store can miss a takeover only by not reading
  for a whole spacing. So only after such a break does it need a second store to agree.

## By reviewing the tests and the store's reader

All need a log that has gone back. The last two need a store that lagged as well, and came up in no
seeded schedule.

- **A restore chose a failed attempt over the published version** (`protocol`, seed 176909, once the
  ledger compared more than their numbers). A second publisher took a fence in the old log and
  uploaded under the head's number. It couldn't commit, but its fence was the higher. Of rivals for
  a number, a restore now prefers the one that a store saw committed.
- **A lying relay could get round the second store.** `/head?remember`, which publishers ask of two
  stores, is answered by each alone, and workers accepted its signature. In a scripted schedule a
  worker then activated a version that was never committed. That answer is now signed over a root
  to which no worker's nonce can lead.
- **A slow read was signed after the store knew better.** It was checked against what had been seen
  when it was issued, and by its answer another read had mended the break. The store now signs the
  later of what it read and what it has seen.

## By `make test` on two cores

- **The last store left would not export.** After a restart, or any break in reading the log, a store
  vouches for the head only with a second. `export` asked for that, so with two stores gone it failed,
  though the third held everything. With a cutoff of 1 s, a busy machine was break enough for
  `test_a_store_that_missed_the_chain_catches_up_before_it_counts`. `export` now falls back on one
  store's own word, and warns that it has. Workers, `status` and `rotate` still don't.

## By the campaign's histories, under a stricter checker

- **The standby buffer could rot unseen for as long as a build was stalled** (seed 1535, cluster 0). A
  chunk was hashed, rotted while the rest was awaited, and was served until the first scrub after the
  swap. What was hashed more than `scrub_pause_s` before the swap is now hashed again, and the next
  scrub is due from the oldest hash, not from the last scrub.

## By the campaign of seed 24423

- **A store's memory of the log stayed rotten while the log stood still** (clusters 7 and 11: disk rot
  while the trainer was dead, and while the other stores were frozen). The scrub read only pieces and
  manifests, and `seen` was written only when the log moved. A restart meanwhile would have forgotten
  how far the log had gone. The scrub now replaces a damaged `seen`. The runs' disks were not kept, so
  the file was found by elimination; `test_an_idle_store_mends_its_memory_of_the_log` fails without the fix.

## By the last campaign

- **A frozen relay and one broken connection to the other cut a worker off** (seed 24423, cluster 7). A
  race asked each node once, and then waited out the silent one. A node that fails is now asked again.

## By the fleet benchmark's fixes, in simulation

- **A worker passed over relays that it had never asked** (`hostile` with "denies" and 13 workers: 7 of
  seeds 1 to 13). Moving back to a peer marked all that were ranked before it as slower, the relays
  too, so for 20 s it had only liars left. A move to a peer now leaves the relays as they are.

## By the link's benchmark

- **A manifest was parsed once for each piece that waited for it** (`make bench-link ARGS=intake`; 11 s
  before a relay's first piece). Its fetch was shared, but not its opening. Now both are.

## By attacking streaming and forwarding

Each was found by the simulation's `peer`, `hostile` or `crowd` tier, on the code of that moment, unless
it says otherwise. None gave a wrong answer. All but the last two stalled a worker.

- **A peer's inventions hid its own withholding** (`peer` seed 51: 52 s). A stripe asked the spares only
  about its oldest and newest want, and a peer could make both be pieces that will never exist. The
  worker's own wants now come first.
- **A relay that named new black holes in every answer kept its workers for good** (`hostile` seeds 16
  and 29). Each fresh address outranked the honest relay that the worker had just moved to. The spare
  that was chosen now comes first for 20 s, and spares are asked at once instead of in turn.
- **A withholding relay's workers queued for the other relay's rationed offers** (`hostile` seed 2:
  87 s). After 8 s without a piece that the other relay holds, a worker takes a seat there.
- **Peers that all refused kept a worker from the relays** (by reading). A refusal ended the want before
  its rounds could reach a relay. The stripe now remembers the refusal.
- **Black holes still cost 54 s when a keyframe was due** (`hostile` seeds 1044 and 1047), as that rule leaves
  keyframes out. A worker none of whose spares answers now takes a seat at the relay that helped it.
- **False offers doubled a worker's patience each time** (`hostile` seed 24). It grows only while bytes flow.
- **Going back from a lure passed over both relays** (`hostile` seeds 41 and 48), so two liars could
  hand a worker to and fro. This came from an earlier fix of ours. Only the feeder that is left is
  passed over now, and after three moves the relays are asked before the peers.
- **A withheld piece of a deleted version was awaited for 300 s** (`hostile` seed 27, `crowd` seed 128). No
  spare had it, so none could show the feeder up. It is given up after four rounds.
- **A joiner never fell back on a keyframe** while the head kept moving (`hostile` seeds 8, 28 and 40),
  and a relay could send a current worker to join. It now gives peers 58 s without gain and then
  changes relay, and decides for itself whether it is a joiner. Any stripe's feeder is a spare for a
  gift, and a donor that is past the version says so at once, not after 10 s.
- **Spares dropped a keyframe at their swap**, just when a worker that had been let down asked for it
  (`peer` seed 27: 3.85 s). They keep it 5 s longer.
- **Invented drafts opened requests without limit, and invented addresses were remembered** (by reading).
- **`clock_jump` crashed the campaign** (seed 5003), as replies had lost their `Date`. `/healthz` has it again.

Still open, all by reading:

- A relay seats whatever address a worker gives. So a hostile worker can take many seats, or move another's.
- A relay's ration of offers is shared, and one hostile worker can use it up. In a region of one row, with
  no spare peers, its victims then wait 8 s and change relay, where it can do the same.
- A peer that trickles a keyframe's piece is left only after 20 to 40 s.

## By running 900 workers, and by the hostile tiers

- **TLS needed a temporary file.** Seen in a profile: the library decodes each peer's certificate through
  one. With no room for it, no connection could be made. It is given a file in memory.
- **A cached manifest outlived its refusal.** One with the trainer's signature and the committed attempt's
  name, but not the log's checksum, stayed in a worker's cache and was refused for ever.
  `test_forgery.py` found it. A build that fails as corrupt now empties the cache.
- **The relay's ration could starve honest workers.** With half the workers lying, `hostile` was 31 to
  36 s late in about one schedule in twenty, and one lying peer cost 4.2 s (`peer`, seed 7). Loans are
  now counted by the version, a worker to which nothing has come for 5 s insists, and one that is lent
  to twice by the other relay moves there.
- **One failed gift threw away the others in flight** (`make faults`, seed 38663, `donor_lost`). They
  arrived, were dropped, and were asked for again at the next head, so a join on a slow NIC took over
  90 s. A round now keeps them, and takes at most three at once.
- **A question that failed just as it was given up logged a traceback** (the same run). Its error is
  now always marked as seen (`tests/net/test_client.py`).

## By CI's campaign, and a test that failed now and then

- **The last store would not sign after an election or a starved second** (seeds 24423 and 1,
  `two_stores_down`). It now takes etcd's word where that is sound: see [last-store.md](last-store.md).
- **`test_in_flight.py` failed 1 run in 23 at 200 Mbit/s.** Seen again in 1 of 14 on crowded cores, with `ss`
  listing the connections: 7 where it allows 6. A slow first read of the head had been raced across all
  three stores, which left two idle connections, and the lane had opened a second for its last 0.4 MB.
  Both are meant. The 6 holds only on a link too slow to need a second, so the test stays at 50 Mbit/s.

## By cutting the relays' copies

- **One refusal sent a joiner to the relays' keyframe** (`fleet900`, 1 x 300, seed 1611660947: 24 copies
  in a version). Its donor had not built the head within 10 s. A keyframe weighs 56 deltas there, so this
  was the largest cause of excess copies, and not the loans. A joiner now keeps trying until it has gained
  nothing for 25 s. `tests/worker/test_joiner` at 334e68c holds this, the next entry, and the failed gift above.
- **A join that outlasted retention started again from the keyframe.** The oldest version that it had
  gathered never advanced. What it has is now brought level whenever a newer keyframe appears.
- **Most workers' spares changed whenever a row came or went**, as they were counted round the last level.
- **After the commit only two pieces of a small delta were fetched at once**, since the build went by
  spans, four to a piece. One delta is now taken piece by piece, as a draft is.
- **A feeder that had failed once was never asked again for that piece** (`crowd` seed 102, on the new rule
  for racing), so a request that the other relay never answered held a worker for 100 s. Failures now lapse.
- **A gift of an old version was awaited for 60 s from liars** (`hostile` seed 103, likewise). Honest donors
  no longer had it to offer. It is given up once the head is two ahead, and each attempt gets its turn.
- **A connection's thread failed under a faked clock** (`make faults`, seed 1): libfaketime makes
  `time.sleep` raise EINVAL, so no piece over 128 kB could be read. It pauses with `select`.
- **A new worker missed news until the relay's next read** (`test_a_commit_reaches_a_worker_without_waiting_for_a_read`).
  Its first question takes none, and went on waiting after a hurried read had overtaken it. It is now asked anew.
- **Black holes cost 46 s when a keyframe was due** (`hostile` seed 264, likewise). Their victims queued for the
  other relay's idle moments. One whose spares are all silent now insists on a keyframe's piece too.

## By attacking the gateway and its engines

- **A vLLM that hung behind its API was reported ready for good** (SIGSTOP to its core, or to a rank: after
  30 s `/status` said `serving`, and a request had timed out). Only the API process was asked, and a hung
  device leaves that answering. The gate now pings the core, which answers between steps, and the server is
  replaced once one takes `step_timeout_s`. That is 60 s, as a step that compiles a kernel is slow.
- **One request could cut everyone's rollouts on the transformers engine.** With `top_p = 1e-300` no token
  was left, and the error failed the whole batch. The likeliest token now always stays.
- **One request could kill SGLang**: a token id beyond the vocabulary in `prompt` or `stop_token_ids`, or
  `logprobs = 500` of 300 tokens. A client's retries would have gone on to other workers. These are a 400 now.
- **A streamed chat with `prompt_logprobs` came as one whole reply**, with a `message` where clients look
  for a `delta`. It is now put in a chunk's shape.
- Nothing came of 35 swaps a second apart on each real engine, under streams, hang-ups, two prompts with
  `n = 2`, and segments: 450, 676 and 526 samples (transformers, vLLM, SGLang) had their tags' logprobs.
- Nor of these: 43 other odd requests to each of vLLM and transformers; every cast between
  the four floats, on eight kinds of view, against torch; 19 architectures, tied and not, against
  `save_pretrained`; and 5 of 12 workers hung in a load for 10 versions, which delayed no other.

## By a third reader

- **Anyone who could answer a connection could crash the caller** (by reading, then a script of five lines).
  After an orderly end and then a reset, `ssl` wraps a socket and gives it no session, and our own calls to OpenSSL
  took `None` for one: a segmentation fault in a worker, relay or trainer, before any certificate was shown.
  It is now a lost connection (the tests of the blocking uploads, since replaced).
- **A piece crossed a link twice with no fault** (`make test-checker`, on crowded cores: 3.85 MB for 3.39).
  A relay that asked a store too early told its sibling that the piece was missing. The sibling queued to
  cross for it, and meanwhile the first asked again. That order is inferred from the files' times. The sibling
  now waits until the piece is due, and asks once more (`tests/relay/test_link.py`).
- **A relay opened a connection to every store** (`test_a_relay_crosses_its_link_on_few_connections`: over its
  limit in 8 of 20 runs, ten at a time on five cores). A request that was too early went round all three. It now
  ends at the first, which left 4 of 20 under a heavier load. In those a lane had opened a connection, measured
  no rate on it, and then opened another. It now keeps to the first.
- **With half the workers lying, an honest one was 48 and 32 s late** (`hostile` seeds 5273423 and 5273436).
  It gave a piece up after 2.5 s, and would have insisted after 5. And it waited up to 11 s before insisting on
  each manifest and each piece in turn. It now holds on while a relay declines, and having insisted once,
  doesn't wait again for 20 s (`tests/worker/test_stripe` at 334e68c). Both seeds are now under 15 s. What that costs the
  relays of a fleet that is short of cores has not been measured.
- **`kill_rank` and `freeze_rank` never struck at `--size 10MB`**, which CI uses. Since deltas have half as
  many pieces, the last rank stores none, so it could not be held. The second rank is now the victim.

## A streamed event that ended early

A client in the vLLM swap test got half an event, cut inside its text. httpx ends a line at U+0085, U+2028
and U+2029, which the gateway sent as they are. It now escapes them (`tests/worker/test_events.py`).

## A traceback at shutdown

aiohttp gives a running request 0.2 s at a stop, and then cancels the future that the request is to
resolve. If the request ends in that same turn of the loop, it resolves a cancelled future, and
`InvalidStateError` is logged. The reply has been sent by then. Twelve stops of a loaded cluster didn't
show it; it was found by reading aiohttp, and a loop held up for 0.3 s shows it every time. That one
error from that one function is now left out of the log (`tests/cluster/test_server.py`).

## A joiner among liars

- **A joiner missed its 90 s when half of its peers withheld** (`hostile` seed 71013). A donor offered only what was in
  its active buffer, so once the head had moved no honest one owned up to the span, and the joiner waited for the liar
  until the head moved again. A donor now offers out of either buffer. Over 140 such schedules, joins of over 45 s
  went from at least 10 to 6, though the slowest went from 65 to 78 s. One whose donors all lie still waits 58 s.
- **A worker waited 300 s for a request that both relays had swallowed** (`crowd` seed 71123), though both were honest
  again. Whoever was being asked was never asked anew. When a race has had no winner and no newcomer for 20 s, its
  oldest request is now dropped, and that feeder is a spare again.

## A rollout that could not go on

`segments.complete`, given a prompt of token ids and a reply without any, added text to the list once a
swap had cut it. The `TypeError` lost the tokens so far. It was found by reading. The rollout is now
returned as it is, unfinished (`tests/test_segments.py`).

## A store's word on its bucket, unfiltered

Found by reading. A survey bounds each node's text and removes control characters, but it missed a
store's `bucket_trouble`, which so reached `status --json` and the page's JSON as it was sent. It is now
treated like the rest (`tests/monitor/test_collector.py`).

## A second reading of the bucket

- **One store with a mistyped prefix stopped all publishing**, though two stores are enough. The others asked it
  to upload its third, believed its answer, found the pieces missing, and asked it again. A store now uploads
  for itself whatever is still missing after another has answered for it (`tests/deploy/test_bucket.py`).
- **Marks that were all damaged counted as no marks.** Had every store's disk and etcd been lost as well, the
  empty log would have been believed, and the next publisher would have made garbage of the only copy. The
  epoch and revision in a mark's name now count if none is intact (`tests/deploy/test_blob_stores.py`).

## Planned stops, at a relay

Both were found by reading, and shown by `tests/relay/test_node.py`.

- **A goodbye could be undone.** A worker's last question for the head is still held at its relay when it
  says goodbye. If a read answered that question before the process had gone, the worker was seated again,
  and named as a feeder for 10 s more. The relay now goes by the roll's latest word of the worker.
- **A version could go uncounted.** A draining relay refused a question before it took the report in it. The
  worker takes a refusal to mean that it was heard, so the sibling didn't count that version either. The
  report is now taken first.

## A caller at the moment of a stop

- **A relay that was told to stop logged a traceback** (`make faults`, seed 1, four times in two runs). Python 3.11's
  `sock_accept` takes the connection although it has just been cancelled, and then trips. Nothing was answered wrongly.
  We now wait for the listener to be readable, and accept for ourselves.

## Relays that come back

- **Half a version crossed twice, just after a relay was started again** (`make faults`, seed 743203: 183,513 bytes for 117,449).
  A relay probed a sibling that had been down only when it next wanted a piece of it. So for the first version it still took
  the sibling for dead, and both crossed that one's share. Probing while idle only narrowed the window.
  [An order of events closed it](once-over-the-link.md#a-relay-that-comes-back).
- **A manifest could cross twice** where a piece would not: a relay that was fetching it told its sibling that it didn't hold
  it, rather than letting that one wait. Found by reading, while mending the above.
- **A pass over the deltas that skipped ahead counted as caught up**, so the next fetched a chain with a hole in it. Found by
  reading the change that stopped relays from skipping too soon.

## A store that was listed twice

- **One store could count as two copies**, if two entries of `cluster.toml` led to it, say by name and by IP address. Then
  `publish` could return with the version on one machine, a fold could release the old chain, and a store could be its
  own second opinion. Found by reading. Stores share a certificate, so each now gives its name in its answers, and
  those are counted. `restore` and `status` take an entry that another store answers for as out
  (`tests/cluster/test_aliases.py`). A store of the release before gives no name, and is counted by its entry as it was.

## A hung mount

- **A node froze if the mount with its `cluster.toml` or its keys hung**, since it looked at both every second on its
  event loop. Found by reading, and shown with a pipe in the file's place (`tests/cluster/test_hung_mount.py`). Each look
  now has a thread that no exit waits for, and the next begins only when it has ended.

## A region that can't be asked

- **`status` and the page showed 0 workers for a region whose relays were unreachable**, since only the relays know of
  workers that `cluster.toml` doesn't list. Both now say that its counts are unknown (`tests/cluster/test_status.py`).

## A keyframe's bytes, charged to a delta

- **The fleet benchmark gave link ratios of 1.54 and 1.82** for versions that shared the link with unfinished pieces of a sent
  keyframe. Those are now [counted apart](soak.md#counting-unfinished-pieces) (`tests/benchmarks/test_fleet.py`).

## A goodbye in another's name

- **Not mended: a hostile worker can unseat the others.** All workers have one certificate, so a relay can't check whose
  goodbye it is, and a question for the head that says `draining` does the same. We said goodbye for all 24 workers of a
  region, several times a second (40 MB, loopback, four cores of the Xeon, five versions each way). The relays then sent 23 to 25
  copies of a version between them, and not 5, and it took 0.7 to 1.3 s from its commit, and not 0.3 to 0.9. The copies grow with
  the region. [security.md](../docs/security.md#how) now says so. The cure is an identity for each worker.

## A bucket that comes back

Found while hunting one failure of a deploy test. [The bucket's journal](bucket.md#a-bucket-that-was-only-half-back) has the figures.

- **Stores called a bucket well while it took no upload**, because any answered read cleared the failure. Only a probe that writes does now.
- **One mark that the server couldn't give stopped publishing for good.** A store that has seen as much now replaces it.
- **A killed local S3 server could lose its ports to another cluster's**, and then join it. The launcher now holds them.

## A mark that was replaced too readily

- **A version's number could be reused, if the bucket failed to give its newest mark** while it still listed and took uploads.
  Found in review. With etcd and the stores' disks put back by one commit, and 503 for every GET under `seen/`, a publisher's new
  fence made up the lost revision, a store overwrote the mark, and there were two versions 3. A log that has gone back can gain
  revisions but no commit, so a mark's name now has its version, and a store must have seen that too
  (`tests/deploy/test_blob_stores.py`). A mark of the release before has no version in its name, and is never replaced.

## By the campaign of seed 302528503

- **A store's `history` stayed rotten while nothing was published** (cluster 1: disk rot while the trainer was dead), as
  `seen` once did. A restart meanwhile would have lost that store's accounts for `weightrelay log`. The scrub now replaces it.
  The disks were not kept, so the file was found by elimination; `test_an_idle_store_mends_its_history` fails without the fix.

## A damaged mark

- **A store with an empty disk accepted a log that had lost a commit, if the newest mark was damaged.** It fell back on the mark
  before, so with every store's disk lost and etcd rolled back, that number could have been reused. The check of the promises
  showed it on a bucket in memory. The version in a mark's name now counts whatever the object holds
  (`test_a_damaged_mark_still_refuses_a_log_that_lost_its_commit`).
- **That fix was half of one: `restore` still reused the number**, if the version's objects were gone as well. The next check found it.
  Stores went by the names, but told `restore` only of the newest mark that they could read. The worker that had served the true
  version refused the false one. For the same reason a stray object named for version 1,000 stopped the cluster, and each restore
  gained only one version on it. An inventory now carries the highest version in any name. Both cases are in `tests/deploy/test_bucket.py`.
- **Then a false name could end a cluster for good.** One for version 2^63 - 2 made `restore` commit the last number that there is. A forged
  mark could always have. `restore` now declines, before it changes anything, to go more than 2^32 past the newest signed manifest.
- **`restore` could reuse an epoch**, if an earlier restore's only mark was damaged and all else was lost. Workers refused until a third
  restore. The epoch in a name now counts too. The check after the fix above found both of these.
- **Left**, as each needs a bucket that loses objects or is tampered with, and none gives a wrong answer: if that mark is gone altogether,
  the epoch is still reused, and workers refuse until one more restore. And a false epoch just within the limit, once taken, can put the
  cluster's own beyond it, so that a later restore declines. Both have [since been fixed](bugs/l15-bucket-and-restore.md).

## A ring across two relays

- **After a cut of 67 s, 300 workers asked their relays for no piece for 10 s.** Found on real machines. A worker that is cut off
  has a question waiting at both relays. At the heal both answer and seat it, it follows one guide, and the other seat was kept for
  10 s. If the top of each tree is such a seat, it waits for a worker lower in the other tree, and nobody asks a relay. A relay now
  unseats a newcomer that hasn't asked again within a second (`tests/simulation/test_heal.py`). In the simulation, with 60 workers,
  5 heals of 12 took 10 to 12 s from the head to the last swap, and a sixth 4.7 s. Now none of the 12 takes 2 s.
  That the real run had such a ring is inferred from its timing: its records hold no guides.
- **One seed of six with 300 workers got worse**, from 10.7 s to 14.4. Its ring went, but the trainer sent a keyframe just then, and
  about 20 joiners waited 10 s for a gift with no request out. We don't know why.
- **A cut too short to unseat anyone made rings too.** Workers that changed relays left seats that were no newcomer's. A worker now
  says goodbye to a relay that it has left. [The options and the times](seats.md).

## By the campaign of seed 185062

- **A worker that reached its relays and none of its peers fell behind for good**, and broke promise 6. A relay's loan is for one version,
  so for each the worker waited out its feeder and then its spares again: 2.5 to 4.6 s, with a version every 1.7 s. In the end its chain
  was collected, and it waited for donors that it couldn't reach. Every campaign has this fault, but seldom for 35 s.
  A worker that has had to borrow because everyone was silent now asks the relay at once, until a peer next delivers
  (`tests/simulation/test_partitioned.py`). In the simulation, at that pace, 12 seeds of 12 failed before and none after. At the default
  pace none failed before. With real processes, parted for 70 s, three runs had no violation.
- We considered letting a loan last for 20 s, whatever the version, and didn't try it: that would pass by the relay's ration, and a
  fleet that is merely short of cores borrows too. As it is, each loan is still asked for, and counted.
- What it costs a fleet that is short of cores: `make bench-fleet PROFILE=fleet900 ARGS="--regions 1 --workers 200 --versions 7"`, on eight
  cores of an EPYC, in turn. Median time-to-fleet was 7.34, 6.09 and 6.25 s before, and 6.69, 6.63 and 6.13 after. A relay served at most
  3.2 copies either way. But in the simulation, with all 26 workers parted for 15 s, it sent 8.6 where it had sent 4.9.

## The mesh

- **A source that kept talking could hold a request for ever.** Any bytes put off its deadline, heartbeats too, and without limit
  until the node had timed a delivery. A relay that had just started, beside one that withheld pieces, never got the version. In the region,
  a request that is 15 s old now makes its source overdue, whatever that has been sending.
- **A relay that had just started was unready until its first periodic read**, a twelfth of the cutoff later. It now reads at once.
- **A worker's log said "by peers" when its relay had sent a keyframe of the head.** It now goes by who sent the pieces.
- **An item that a source had once refused was never requested from it again**, even if the cause had passed, since a source announces only
  changes. The fuzzer found the same with an announcement that it had garbled. A source now repeats itself to a subscriber that has stalled.
- **`doctor` on a worker's host couldn't learn the model's size.** It reads the head's manifest from a relay, and that route had gone
  with the old way of fetching pieces. `make test-deploy` found it. Stores and relays now share the route.
- **One refusal could send a joiner to the relay's keyframe.** When its peers swap, they all refuse what it had requested of the old snapshot,
  and it stopped believing their announcements. It now does so only after more refusals in a row than one queue of requests explains.
- **A peer's chatter counted as progress on its reply.** One that withheld a piece and kept announcing cost its victim 20 s (`peer`
  tier). Only the reply's blocks count now, and the frame that is still arriving.
- **One slow reply set the pace that its sender was held to.** The usual pace was a mean, so after its first trickle a peer's next ones
  looked normal, and it cost the others 18 s (`peer`). The pace is now the median over the bytes of the last 16 replies.
- **A relay that listed false peers ended up with all of a worker's places**, since it answered first at each vacancy, and each stall
  dropped a good peer for it. Workers were up to 59 s late (`hostile`). One place is now kept for the other relays' lists, and a
  relay's list replaces only a peer that it had listed.
- **Some workers sent 5.5 copies of a version.** The first to start were on every list and had up to 12 peers, and random seeding gave
  one worker six pieces of eight. A worker now has six peers at most, one that is turned away tries the rest of its list, and seeds take turns.
  With seven peers it still came to 4.1 copies, once in some 300 schedules. Nothing bounds it but the number of peers.
- **Workers that all needed a compacted keyframe waited 5 s for it**, since no relay seeds one. After a drain of 10 s that left them four
  versions behind, and they refused (`service`). So it was with the trainer's keyframes and new layouts, which have no draft for a pinned
  seed to act on. A serving worker that is behind now asks its relays at once for such a piece or manifest, if no peer announces it.
- **Five workers that kept saying they had stalled made a relay choke everyone**, again and again, and the rest were 32 s late (`hostile`).
  The relay now takes itself to be too slow only on the word of workers whose requests it has queued.
- **A worker waited for ever for a manifest that had been deleted** just before it came to ask, once the trainer had stopped (`crowd`).
  Waits were ended only as the log changed. A worker now also checks the log when a wait begins.
- **A peer that answered each request just in time cost another 3.05 s** (`peer`), since every reply began a new deadline for those still
  owed. A peer's reply now puts the deadline off only by what its size is worth.
- **A whole region that was starting could wait for ever after a change of layout** (`crowd`). Each worker saw a peer announce span 1 of the
  version before, and chose that start, but the new span 1 was made from the old span 0, which nobody had. Such a base is no longer a start.
- **A relay that had just come back crossed for its share while its sibling did too**, as the sibling had not noticed it yet. A relay
  now takes its share only once the others have subscribed to it and sent a heartbeat.
- **A relay that had just started fetched the head over the link again.** A store tells each new subscriber of its last draft, and before its
  first read of the log the relay took any draft for a new one. After a trainer's keyframe, that is the whole model. It now ignores drafts until that read.
- **Repairing a chunk waited for a relay that had no reason to fetch its pieces.** Relays divide the link by piece, which assumes that both want
  each piece. With no keyframe in the region, a worker whose memory had rotted refused rollouts for 16 s in a fault campaign, until it had fallen
  far enough behind to start again from its peers. A relay now owns the pieces that it needs for a repair.
- **`restore` failed if the head had a sliced chunk.** It repeated the head's pieces as unchanged ones, and so named that chunk once for each
  slice. The first fault campaign with dense steps and a lost log found it. It now makes one piece of all the slices.
- **Joiners had nothing to give each other.** All took spans from the lowest up, so they moved at the pace of one holder shared by six peers.
  Each now takes a span that a peer has announced, going round from a random place ([the simulation](mesh-simulation.md)).
- **Snapshot pieces pushed every delta out of a joiner's cache**, and the others then needed a relay to follow the head. One now goes when its span is built.
- **A busy relay took on ever more workers.** Any stall doubled its quota, also those that its own load had caused, and a cold region never finished.
  The quota now doubles only for workers that were refused, and a relay whose unchoked workers stall too starts again from two.
  It refuses what those had requested, or their backlog would keep it just as busy.
- **A worker could not begin to build a trainer's keyframe until all of it had crossed the link.** The manifest is announced last, so
  it waited behind the 32 pieces that were already requested. A source now sends manifests first.
- **Workers caught up at the pace of their relays' compaction.** Both relays had restarted and missed a delta. They fetched it slowly, to compact,
  and seeded each piece, so no worker stalled and asked for it: 8.5 s for 1 MB in a fault campaign. An old piece is now seeded only if a worker has asked for its version.
- **A relay left its store for a second one whenever the trainer had not reached the first yet**, and the new connection was slow for seconds.
  A store's refusal of what only others had announced no longer counts against it ([pieces](pieces.md)).
- **Of several dense deltas in a row, the first arrived with the second.** A relay had 16 s of the link in requests, and the slowest connection kept
  its share of them. A store now owes only what it can soon send. And a worker builds the version whose manifest it waited for, not the next.
- **After an outage a relay waited for TCP's own backoff**, on subscriptions that were silent or still opening. It now dials the stores again as
  soon as it can read the log.
- **A stalled worker waited for a second stall** if the relay had to fetch what it asked for. It is now helped as soon as the first of that arrives.
- **After an outage a relay fetched the missed manifests one round trip at a time.** It looked at what the stores had announced before they had announced anything.
- **A subscription outlived its certificate.** Roles were checked only as a request began. They are now checked at every message.
- **A relay that had never used the link waited for a sibling that dawdled**: 69 s for 120 MB. It judges a sibling by the link's pace, and had none, so any
  piece within 5 s counted as progress. It now crosses for one piece to measure the link, and was served in 9 to 16 s. A review of the replaced tests found this and the next.
- **A lone piece crossed a slow link twice**, as its owner had nothing to show for 8 s. A relay that has announced a request is now given twice the time that the piece needs, up to 10 s more.
- **Workers that reached no peer were over 30 s late** if there were 50 or more of them, since a relay only doubled the number that it helped ([mesh](mesh.md)).
- **A worker judged only once whether a wait was urgent.** It was one version behind then and two behind 40 ms later, so it waited out a stall and refused briefly
  (`ambush:1 --seed 9130015`). It now judges again whenever the head moves.
- **A relay that woke took half of a dense delta over the link again.** It copied a later version from its sibling first, so the earlier one stalled. A version that
  was wanted while it was pending no longer comes after later ones.

These are left. Each costs only time or copies.

- If a region has missed so much that a compacted keyframe is smaller than the deltas, both relays may compact it anyway. Each then waits for pieces that the other owns and
  doesn't want yet, until it stalls. And a relay that reads the log later than its workers ignores their first request for that keyframe. Each cost one stall of 5 s in one of 30
  simulated outages (`_long_cut` in `tests/simulation/test_heal.py`, seeds 21 and 23).
- Two relays that were cut off from each other find each other in 1 to 3.6 s, where it was 1.6 s at most. Both may cross meanwhile.
- By reading: a relay's takeover (3 s) and stall (5 s) don't shrink with `lease_s`, so with a lease of 3 s workers may refuse rollouts meanwhile.
- By reading: a relay remembers one stalled series for each worker, so a second may wait for another stall. And it seeds and lists a frozen worker for up to 20 s.
- A relay that has just started times the link by one piece, which includes a round trip. A lying sibling that claims everything and sends a piece every second or two
  still looks as quick as that. The trees had the same gap, at a piece every 10 s. This one can break the 30 s, and takes a restart and a liar at once.
- A relay that wakes treats all that was published since its process started as new. If its sibling dies while it is copying those versions, they cross the link unasked, ahead
  of the next version, which took 48 s with dense deltas. What a sibling has announced whole should cross only if a worker asks for it.
- A lying relay costs each version a stall of its own, so two in a row on a very slow link can exceed 30 s.
- Dense deltas in a row arrive late ([mesh](mesh.md#dense-deltas-in-a-row-not-solved)).
- Many false greetings from one worker made others 25 to 30 s late in one simulated run of 16.
- By reading: five lying workers that read slowly could still make a relay choke the rest.
- By reading: a wait that begins just after a `restore` may last until the oldest kept version passes it.
- **A worker that fell 2 behind while it was waiting for a piece did not ask for help.** It judged that only when the wait began. If the piece's
  seeds were pinned, it sat out a stall and then a pin of its own, and was 4 behind for a moment. It now judges again at each new head.
- **A relay that woke up downloaded half of a dense delta that the other relay held.** It had begun that version while it was pending, so it asked
  for all of the next one first. The first stalled, which looked like withholding. Both now count as one chain, and are taken by position.

## The two that the trees left open

Both broke promise 6 in the simulation, and neither gave a wrong answer. Both went with the change to the mesh.

- **A relay that withheld a chunk could stall a worker's build** (`make simulate ARGS='crowd:1 --seed 567660'`, at 2b9edb5). The lying relay
  took the request, never answered it, and said that it was ready. The honest one had failed once, and nobody was asked twice, so only the
  300 s limit on a transfer ended the wait. `Sources.hedged` now asks a node that failed again for as long as another is silent. That seed
  draws another run whenever the code changes, so `test_scenarios.py` plays the bug itself, with each relay asked first.
- **A worker that was parted from all its peers but one feeder fell behind** when versions came every 1.3 s, in 4 seeds of 9. Each feeder
  carried only its own stripes. In the mesh any one peer has every piece, and `test_partitioned.py` has the case.

## A piece that was held and still awaited

A node checks several replies of one source at once, and hands them over in order. If it dropped that source meanwhile, a piece that had passed its check stayed in the cache, but whoever waited for it never heard.
Usually another source sent it again. In the simulation every peer had moved on from that snapshot, so a worker waited a whole stall (`tests/simulation/test_heal.py`, seed 26). Such a piece is now handed over as the subscription ends.
