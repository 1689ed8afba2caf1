# T21, open: a region that starts with nothing is late

**How it shows.** 16 workers wait for a first version of 48 MiB at the brief's ratios, and three usual deltas follow. The link needs 123 s for them all, so they are due after 157 s.
A tester saw the last worker serve after 168 to 199 s. On four quiet cores we saw 296 s, and each relay sent about 5 copies. Nothing had failed.

**Cause.** We have not proved one. A keyframe's piece holds up to 16 MiB and is passed on only when it is whole, so at this size each takes 37 s on the link and 15 s for each hop.
Workers stall meanwhile, the relays unchoke them, and they then share the relays' NICs. With larger models a piece would be quicker, but we haven't run one.

**What we tried.** No fix. The reports of dripping peers are not the cause: side by side on two busy cores it took 293 s with them, and 278 s without.
The model in `benchmarks/fanout` doesn't show it: it takes 106 s for a keyframe that the link needs 85 s for.

**The change to [how relays share the link](bug-t3-dense-deltas.md) seems to have made it worse.** In one run of each, side by side, it took 210 s at c58c655,
221 s just before that change, and 277 s after it.

**Test.** `a_cold_region_is_late.py`.
