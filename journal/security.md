# Security

**Problem.** The weights are the lab's most valuable asset, and relays and workers, which are nearly
all of the machines, are the least guarded. One of them in the wrong hands may cost time, but not
the truth. [docs/security.md](../docs/security.md) has the threat model. This page comes from a
review by someone who did not write the design, so its reasons are those that the code shows.

Figures are from a 32-core Xeon Sapphire Rapids VM, shared, at a load average of about 40.

## The choices

| Choice | Instead of | Why, and the price |
|---|---|---|
| A certificate for each role | one for each node | A worker is added without the authority. Revoking one node takes a rotation. |
| A second authority for etcd | etcd's own users | etcd admits all that its authority signed, so relays and workers can't even connect. Stores and the trainer can do anything there, on the peer port too. |
| The log names a manifest by checksum, and that names its pieces and its base | trusting a signature alone | A failed attempt is signed too. Only the log says what was committed. |
| A folded keyframe is checked against chunk hashes | signing it | Relays fold, and must hold no signing key. A forged one is noticed only once it is decoded. |
| A store signs each read over a Merkle root of nonces | a signed time | No wall clock is trusted, and one signature serves a relay's workers. |
| Routes are declared under their callers | a check in each handler | None can be added without saying who may call it. |
| Keys are reread, and the issuer checked on each request | restarts, revocation lists | Retiring works on open connections. etcd must still be restarted, a member at a time. |

## What held

`pytest tests/security`. No forged manifest, piece, keyframe or chunk, uncommitted attempt or
replayed head got through. The matrix of 19 kinds of caller, 17 routes and 3 roles, and etcd's two
ports, was as documented at the first run. So was the rotation: no refusal, and no failed publish.

To show that these tests can fail, five defences were removed in turn: the store's signature, the
nonce, the match of manifest and log, the checks on pieces and chunks, and the issuer's check. Each
was caught.

## What didn't: a relay that holds pieces back

A node was given up only if it fell silent and failed `/readyz`. One that said it was ready had
300 s for each request, and was then asked again. The honest relay was no help, since it waited for
half of its own pieces from the hostile one. Meanwhile the head kept coming, so workers stayed on the
old version, and would have gone stale three versions later.

`pytest tests/security/test_withholding.py -rP`: 60 MB, 2 workers, one relay of two hostile. Seconds
from the return of `publish`, one run each.

| The hostile relay | Before | After |
|---|---|---|
| never answers for a manifest or piece | not served after 800 | 7.2 |
| sends a byte every 0.3 s | not served after 800 | 7.3 |
| answers each request after 1.8 s | 5.5 on 6 cores, 13.8 on 2 | 6.5 on 4 cores |
| sends altered pieces | 0.6 | 1.2 |

The third row shows no gain: with 30 pieces there are only a few rounds to delay. It matters with
thousands, and that is checked only by arithmetic, in `tests/protocol/test_patience` at 334e68c.

| Option | Verdict |
|---|---|
| A shorter timeout | Sends pieces twice over a slow link, and an attacker answers just inside it, for each of 8,750 pieces. |
| Ask the store whether the sibling is fetching | The attacker reads slowly from the store. |
| Shun a late sibling for minutes | One false alarm makes the link carry 1.5 times for that long. |
| **Keep an account of the sibling's time** | Chosen. Time counts only while this relay has no crossing of its own open, and deliveries earn four times what they would have taken at its own measured pace. At 5 s of debt, beyond what the open requests are worth, it is passed over for 10 s. |

The first three were reasoned about, not run. On a 3 Mbit/s link, where a piece takes longer than the
5 s, a version still costs under 1.1 times its size.

Workers don't cross the link, so they can be less careful. They rank relays by recent delay times
open requests, and ask a second relay for what is 2 s late, one such request at a time.

**Where it falls short.**

- A sibling whose NIC is swamped looks the same as one that trickles. If it delivers at under a
  quarter of the link's pace, its pieces cross twice.
- A relay that has never crossed assumes 8 MB/s, so that it doesn't refetch what its sibling holds.
  Until it has, an attacker gets 0.5 s for each MB that is awaited.

## What the fuzzers found

`make fuzz`. Inputs are read as edits to a valid sample, made before its checksum, and what is
accepted is then used. Each bug is in [bugs.md](bugs.md). All came from the short runs, or from
reading. After the fixes:

- 802,558 inputs to 15 targets under libFuzzer, ASan and UBSan, 100 s each: nothing. That is few,
  because Python under ASan runs 10 to 2,000 a second. The C kernel had 58,442 of them. With one of
  its bounds checks removed, the overflow was found after 8,365.
- 10,800 requests to real nodes, 1,800 connections to the attach socket, and 4,500 each of damaged
  HTTP replies and grants: nothing.

ASan can't see an overflow from one of the kernel's scratch arrays into the next, since they are one
struct. UBSan sees only those that index an array directly.

## What TLS costs

`python -m benchmarks.tls`: 400 MB, 3% changed, 3 stores, a relay and a worker on loopback, all on 6
cores that other work was also using. Median and range of 3. It includes the signatures.

| | Plain | TLS |
|---|---|---|
| Keyframe: time-to-fleet, s | 5.02 (4.90-5.55) | 6.11 (5.77-6.50) |
| Keyframe: CPU of the stores, s | 2.92 (2.78-2.93) | 3.79 (3.59-3.81) |
| Keyframe: CPU of the relay, s | 1.31 (1.20-1.34) | 1.73 (1.58-2.02) |
| Keyframe: CPU of the worker, s | 1.86 (1.83-1.96) | 2.30 (2.28-2.44) |
| Delta: time-to-fleet, s | 0.99 (0.84-1.09) | 1.17 (1.05-1.27) |
| Delta: CPU of the worker, s | 0.28 (0.25-0.29) | 0.32 (0.30-0.32) |
| A rollout on an open connection, ms | 0.64 (0.53-0.65) | 0.67 (0.65-0.92) |
| A rollout on a new connection, ms | 0.97 (0.86-1.26) | 7.35 (7.27-7.82) |

So about a fifth, where no link is the limit. Rollout clients should keep their connections.

## The defences as built

- **Mutual TLS on every link.** A certificate names a role. A client checks that it has reached the
  role that it meant to, and every route lists the roles that may call it. Only a worker and the
  monitor accept a caller without a certificate: with an API key for rollouts and the page, and with none for a worker's health.
- **Channels**, which carry the pieces, share a node's port with HTTP, and have the same roles. They always need a certificate. Their TLS 1.3 is the OpenSSL
  inside the `cryptography` package, and HTTP's is Python's own, so keep both up to date. One byte comes before the handshake, so a proxy between nodes must pass TCP on as it is.
- **The pump** (`net/native/`) is the only C of ours that reads from the network, and with keys it parses nothing before the handshake. It knows only lengths, and checks each before it allocates.
  A connection is read at most one message and 4 MB ahead of its use, and a sender waits for a peer that doesn't read. A caller has 60 s to begin, and 60 s more to open its channel.
- **The page** shows what nodes say as text. Its Content-Security-Policy lets a browser load nothing
  from elsewhere, and turn no string into markup.
- **`/filler`**, by which `doctor` measures a link, is open to whoever may fetch pieces from that store
  or relay. It serves one host at a time, for at most 6 s.
- **A sharded trainer's ranks** listen for each other, and admit only the trainer's certificate.
  Only the trainer may ask a store for an excerpt of a piece, and it checks what that decodes to against the manifest.
- **etcd has an authority of its own**, because it admits every certificate that its authority
  signed. Only the trainer and the stores hold one.
- **The trainer signs** each piece and manifest (Ed25519). A compacted keyframe is checked against the
  chunk hashes in the signed manifest.
- **Pending versions, announcements and lists of peers are only advice**, and nobody signs them. A worker passes on no piece that it
  has not checked, reaches only peers that show a worker's certificate, and asks another if one
  falls behind (`protocol/scheduler.py`).
- **So are reports.** A worker can lie about itself, or in another's name, and so mislead `status` and
  the history. What it says is bounded in size, and is printed without control characters.
- **A relay can't tell one worker from another**, as they share a certificate. It knows each by its connection, so none
  can take another's place in the mesh. One worker can connect many times, so seeds, peers and help are shared out among the hosts
  that connections come from. One that has many addresses, or that of its victims, can still take their share. So a relay also
  serves any worker that has itself waited too long or would miss its 30 s, whatever others say, and workers keep the peers that have really delivered.
- **What a message costs is bounded** by what exists, and not by what it claims. A node gives way to its other work between messages,
  and hangs up at a frame that is empty or needlessly short, or a reply to nothing.
- **No message ends a process.** A peer whose address makes no sense is one that can't be reached. If a
  message trips a bug, the node [reports it](../docs/monitoring.md#logs) and carries on.
- **A store signs each read of the log**, over the nonces of all who asked (`protocol/signed_head.py`).
  A worker activates only the manifest that such a read names, or a later one that a store has signed
  as a commit notification. That is for no nonce, so it never counts towards freshness.
- **A relay that drags its feet is worked round.** Workers subscribe to every relay of their region, and
  request from others what one is late with. A relay downloads what the other has claimed once that
  is 5 s behind the link's pace, and a worker is waiting (`protocol/scheduler.py`). Notes that come through the stores are believed no
  further. A liar that keeps downloading still takes its part of the link, as no store can tell which of two relays is the honest one.
- **A region's `router` or `plain_port` opens a port for rollouts without TLS.** It takes only the API key, and serves no weights. [Keep the router private](../docs/routers.md#set-it-up).
- **Without keys a node listens only on loopback**, unless `allow_plaintext = true` is set under
  `[security]`. `weightrelay up` runs that way unless given `--tls`.
