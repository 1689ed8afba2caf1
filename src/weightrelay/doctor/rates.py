"""The measured rates by which `weightrelay plan` predicts, each with its source.

They are from AMD EPYC machines (Zen 3, AVX2), with 3% of BF16 weights changed unless a row says
otherwise. A dict is a curve, which is interpolated between its points and flat beyond them.
"""

# GB of weights a second, by the number of cores.
# journal/earlier-figures.md: "Its stages before packs" (1), "Publishing before packs" (16).
# journal/full-size.md (8).
CODING_GB_PER_S = {1: 1.8, 8: 9.0, 16: 13.2}
# journal/earlier-figures.md: "Its stages before packs" (1), "The first patched swaps" (16).
BUILDING_GB_PER_S = {1: 2.0, 16: 14.5}
# How much longer both take, by the share that changes. journal/last-figures.md: "The codec".
SLOWDOWN = {0.03: 1.0, 0.1: 1.3, 0.8: 3.5}

# By the share that changes. journal/earlier-figures.md: "The codec at every density".
BITS_PER_CHANGE = {0.005: 7.12, 0.015: 6.56, 0.03: 6.11, 0.1: 5.16, 0.3: 4.46, 0.8: 4.94}
KEYFRAME_SHARE = 0.667  # of the weights. The same section.
FP8_BITS_PER_CHANGE = 8.4  # with 1% changed. journal/packs-and-patches-timed.md: "One terabyte".

LINK_COPIES = 1.06  # with packet headers. journal/earlier-figures.md: "The stand-in before packs".
LINK_ROUND_TRIPS = 2.5  # beyond the bytes' time. docs/benchmarks.md: "A delta of 1.6 GB".
RELAY_COPIES = 2.1  # that each relay sends. journal/earlier-figures.md: "900 workers before packs".
SPREAD_S_PER_DOUBLING = 0.2  # of the peers. journal/separate-machines.md: 300 workers against 10.
RELAY_S_PER_PIECE = 0.4e-3  # of its event loop. journal/terabyte-timed.md.

# The stages overlap, and each but the slowest adds this share of its own time. It is fitted to the
# stand-in alone. journal/plan.md.
UNHIDDEN_SHARE = 0.4

JOINING_GB_PER_S = 2.63  # from peers, on 16 cores. journal/join-speed.md.
KEYFRAME_OVER_LINK = 1.21  # times its bytes' time. journal/earlier-figures.md: "A first keyframe".

# Beyond this size, `plan` prints this warning. journal/terabyte-timed.md.
LARGEST_CHECKED_GB = 142
BEYOND_CHECKED = "1 TB of experts took 16 to 17 s, with all nodes on one machine"
