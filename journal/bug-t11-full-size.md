# T11, open: at 140 GB a returning worker misses its 90 s

**Measured.** We restarted one of two real workers, with TLS, and read its processor time when it served again. Two runs each, on a very busy machine, which inflates them.

| Weights | Its event loop | All its threads |
|---|---|---|
| 20 MB | 0.82 and 0.85 s | 0.95 and 0.98 s |
| 1,020 MB | 3.2 and 3.6 s | 6.7 and 7.0 s |

So a GB costs the loop 2.5 s, and 140 GB about 350 s, however many cores there are. The simulator's 254 s is no overestimate, and we left its costs alone.

**What a fix needs.** The 90 s allow 0.64 s for each GB. One loop decrypts and frames every piece, so pieces would have to be received on at least four threads or processes.
That is a new transport, and we haven't tried it.

[An added tensor](bug-t11-added-tensor.md) no longer makes versions late.
