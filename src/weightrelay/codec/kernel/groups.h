/* The hot loops of classes.c, of which each instruction set has its own. They work on whole groups
 * of 64 items, with one mask of 64 bits for each, and may overrun a packed list by one group. */

#pragma once

#include "bits.h"
#include "isa.h"

#define GROUP 64
#define LIST_GROUPS 32 /* So many groups have 256 eights of items, which a byte can number. */
#define CLASSES 16
#define CHANCE_BITS 15
#define CERTAIN (1u << CHANCE_BITS)
#define STATE_FLOOR (1u << 15) /* a state stays in [STATE_FLOOR, STATE_FLOOR << 16) */
/* Vectors divide by multiplying floats. With this the quotient is right or one short, never over.
 */
#define JUST_UNDER_ONE (1.0f - 1.0f / (1 << 21))
#define FEW_LANES 16
#define MANY_LANES 64
#define MOST_LANES 128 /* So a group need not wait for the one before it. */

/* A tensor in a file need not be aligned. */
typedef uint16_t Word __attribute__((aligned(1), may_alias));

/* A word's class in the low 4 bits, and its depth in the high 4. */
typedef byte Tag;

/* A step of rANS costs several times as much as dividing a range in two. So a lane may take its next
 * four answers as one symbol, a *bundle*. Each answer picks its part of the range that the one
 * before left. One slot is reserved for every outcome, so that no part is empty, and only the rest,
 * the *shared* slots, are divided by the chance. See journal/bundles.md. */
#define BUNDLE 4
#define OUTCOMES (1 << BUNDLE)
#define EACH_ANSWER(k) _Pragma("GCC unroll 4") for (size_t k = 0; k < BUNDLE; k++)

/* rANS. Item `i` of a round uses state `i % lanes`, and all share one stream of spills. */
typedef struct {
    uint32_t states[MOST_LANES];
    size_t lanes;
    bool is_bundled;
    Word *at;
    const Word *wanted[2]; /* where set, as many words as are being decoded will soon be needed */
} Coder;

/* For each class, out of CERTAIN, the chance of a "no". */
typedef struct {
    uint32_t no[CLASSES];
} Chances;

/* The folded steps that each tag stands for: `first`, plus `width` extra bits. */
typedef struct {
    byte shifts[CLASSES]; /* from which the rest follows */
    struct {
        uint16_t first, width;
    } of[256];
} Buckets;

typedef struct {
    void (*classify)(const Word *base, size_t groups, int mantissa_bits, int top, Tag *tags);
    /* Marks the changed words, packs their steps and their tags, and returns how many. */
    size_t (*differ)(const Word *new, const Word *base, const Tag *tags, size_t groups,
                     uint64_t *masks, Word *steps, Tag *kept);
    /* The reverse. `out` may be `base`. */
    size_t (*step)(const Word *base, size_t groups, const uint64_t *masks, const Word *steps,
                   Word *out);
    /* Marks the tags that are `least` or more. */
    void (*mark)(const Tag *tags, size_t groups, Tag least, uint64_t *masks);
    /* Packs the marked tags, and returns how many. */
    size_t (*keep)(const Tag *tags, size_t groups, const uint64_t *masks, Tag *kept);
    /* The reverse. The tags that are not marked get `depth`, which is already shifted. */
    void (*restore)(Tag *tags, size_t groups, const uint64_t *masks, const Tag *kept, Tag depth);
    /* Lists the marks of the first LIST_GROUPS at most, counting from `first`. Returns how many. */
    size_t (*list)(const uint64_t *masks, size_t groups, uint16_t first, uint16_t *positions);
    /* Codes the masks, last first. Here and in `pop`, the first group starts at lane 0. */
    void (*push)(Coder *, const Tag *tags, size_t groups, const uint64_t *masks, const Chances *);
    /* Decodes them. False once it has read past `end`, which it does by two groups at most. */
    bool (*pop)(Coder *, const Tag *tags, size_t groups, uint64_t *masks, const Chances *,
                const Word *end);
    /* The same by bundles, for a whole number of `turn_groups`. They need MANY_LANES or more. */
    void (*push_bundles)(Coder *, const Tag *tags, size_t groups, const uint64_t *masks,
                         const Chances *);
    bool (*pop_bundles)(Coder *, const Tag *tags, size_t groups, uint64_t *masks, const Chances *,
                        const Word *end);
    /* `split_steps` and `join_steps`, below, which count items and not groups. */
    void (*split)(const Word *steps, size_t count, const Buckets *, Tag *tags, BitWriter *extras);
    void (*join)(const Tag *tags, size_t count, const Buckets *, BitReader *extras, Word *steps);
} Groups;

extern const Groups portable_groups, avx2_groups, avx512_groups;

static inline const Groups *loops(void) {
#if HAS_X86
    if (isa != PORTABLE) return isa == AVX512 ? &avx512_groups : &avx2_groups;
#endif
    return &portable_groups;
}

/* For each mask of 8 items, how many it marks, and the byte shuffles that spread so many out to the
 * marks, or pack the marked ones together. Items are words, unless the name says bytes. */
typedef struct {
    _Alignas(16) byte spread[256][16], pack[256][16], pack_last[256][16];
    _Alignas(16) uint16_t places[256][8]; /* of the marks, in order */
    byte spread_bytes[256][8], pack_bytes[256][8], counts[256];
} Shuffles;

extern Shuffles shuffles;

/* ---- One item at a time: the definition, which the vectors must match ---- */

#define INLINE static inline __attribute__((always_inline))

/* In a loop that packs, each store's address is known late, and a load may be held back behind it.
 * So the loop loads a batch before it stores any of it. */
#define BATCH 4
#define EACH_OF_BATCH(k) _Pragma("GCC unroll 8") for (size_t k = 0; k < BATCH; k++)

/* How many groups make one bundle for each lane. */
INLINE size_t turn_groups(const Coder *coder) { return BUNDLE * coder->lanes / GROUP; }

/* Decoding is all arithmetic, so memory may as well be on its way meanwhile. */
INLINE void warm(const Coder *coder, size_t group) {
    for (int i = 0; i < 2 && coder->wanted[i]; i++) {
        __builtin_prefetch(coder->wanted[i] + group * GROUP, 0, 2);
        __builtin_prefetch(coder->wanted[i] + group * GROUP + GROUP / 2, 0, 2);
    }
}

/* Vectors hold twice as many lanes if each state, times `scale`, is kept in two halves. */
INLINE void split_states(const Coder *coder, int scale, Word *high, Word *low) {
    for (size_t i = 0; i < MOST_LANES; i++)
        high[i] = coder->states[i] * scale >> 16, low[i] = coder->states[i] * scale;
}

INLINE void join_states(const Word *high, const Word *low, int scale, Coder *coder) {
    for (size_t i = 0; i < MOST_LANES; i++)
        coder->states[i] = ((uint32_t)high[i] << 16 | low[i]) / scale;
}

INLINE void push_one(uint32_t *state, Word **at, uint32_t no, bool is_yes) {
    uint32_t chance = is_yes ? CERTAIN - no : no, x = *state;
    uint32_t spills = x >> 16 >= chance;
    (*at)[-1] = x;
    *at -= spills;
    x >>= 16 * spills;
    *state = (x / chance << CHANCE_BITS) + x % chance + (no & -is_yes);
}

INLINE bool pop_one(uint32_t *state, Word **at, uint32_t no) {
    uint32_t x = *state, slot = x % CERTAIN, scaled = (x >> CHANCE_BITS) * no;
    uint32_t yes = -(uint32_t)(slot >= no);
    x = ((x - scaled - no) & yes) | ((scaled + slot) & ~yes);
    if (x < STATE_FLOOR) x = x << 16 | *(*at)++;
    *state = x;
    return yes;
}

/* +1, -1, +2, -2, ... become 1, 0, 3, 2, ...: the direction, and above it the size less one. */
INLINE uint16_t fold(uint16_t step) { return ((uint16_t)(step << 1) ^ -(step >> 15)) - 1; }

INLINE uint16_t unfold(uint16_t folded) {
    uint16_t zigzag = folded + 1;
    return (zigzag >> 1) ^ -(zigzag & 1);
}

#define MAX_DEPTH 15

/* Gives each tag its depth: 1 to 4 for the four smallest sizes, then one for each doubling. */
INLINE void split_steps(const Word *steps, size_t count, const Buckets *buckets, Tag *tags,
                        BitWriter *extras) {
    BitWriter to = *extras;
    for (size_t i = 0; i < count; i++) {
        uint32_t folded = fold(steps[i]), size = folded >> buckets->shifts[tags[i]];
        uint32_t depth = bit_length(size | 1) + 2;
        depth = size + 1 < depth ? size + 1 : depth;
        Tag tag = tags[i] |= (depth < MAX_DEPTH ? depth : MAX_DEPTH) << 4;
        put_bits(&to, folded - buckets->of[tag].first, buckets->of[tag].width);
    }
    *extras = to;
}

INLINE void join_steps(const Tag *tags, size_t count, const Buckets *buckets, BitReader *extras,
                       Word *steps) {
    BitReader from = *extras;
    for (size_t i = 0; i < count; i++) {
        Tag tag = tags[i];
        steps[i] = unfold(buckets->of[tag].first + take_bits(&from, buckets->of[tag].width));
    }
    *extras = from;
}

#define EACH_MARKED(i, mask)                                                                       \
    for (uint64_t left_ = (mask), i; left_ && (i = __builtin_ctzll(left_), 1); left_ &= left_ - 1)
