# The page, and progress

Figures are from a shared, noisy 32-core Xeon (Sapphire Rapids) VM, on four of its cores.

## Who serves it

A store or a relay could have. But a browser has no certificate, and those two refuse any caller
without one at the handshake, which is worth keeping. A page should also outlive the node whose death it
shows. So it has a process of its own, with the operator's keys.

A browser can't be made to send a bearer token on a plain visit. A login form would have meant a
cookie, and a route that takes input. Basic authentication with the API key as the password needs
neither, and rotates with the key. With `ca.pem` added by `certutil`, Chromium accepted the monitor's
certificate; without, it refused.

## How often to look

A version spreads in seconds, and nobody looks for most of the day. The page's request is held until the
next survey, and asking is what makes the monitor hurry. A hidden tab doesn't ask.

| One region, 60 real workers, 20 versions, TLS | Surveys a second | Monitor to region, both ways | Monitor's CPU |
|---|---|---|---|
| nobody asks | 0.2, as set | 0.86 kB/s | 0.5% of a core |
| `/fleet` is asked for in a loop | 3.75 | 9.0 kB/s | 8% |

Each is 20 s of `ss -ti` on the monitor's sockets, so without packet headers. It was not measured with 300.

Workers report with their next question for the head, about once a second, so we feared that a spread
would come in two or three lumps, and thought of replaying it from each worker's own timing. That
wasn't needed. With `python -m benchmarks.fleet --profile fleet900 --workers 20 --size 14MB --rest 4`,
`benchmarks/fleet/screenshots.py` caught each of 16 deltas at 5 to 9 different shares of the fleet.
The page shows only what the last survey says.

## What looking at it showed

- One keyframe would flatten every delta in a chart. It is now cut off, and labelled with its value.
- The head's bar was animated, and so stood at 17% beside the words "22 of 60".
- With all stores down nothing is known of etcd, and its members were drawn green.
- "1 behind" read as one worker, not one version.
- "Every promise holds" claimed more than a survey can know. It says "No promise is at risk".

## Progress

A callback would have run through the publisher's whole interface, for the sake of one command. Instead
a job names its stage in a context variable, which follows it onto the publisher's loop, and adds to an
integer for each span. A thread draws that four times a second, and only on a terminal.

`weightrelay diff` of 1 GB, 15 runs each in turn: a median of 0.84 s with no terminal (0.72 to 0.96), and
0.86 s with one (0.78 to 1.06). Importing the drawing code takes about 0.03 s, so scripts don't.
