/* The loops of groups.h on vectors of 128 bits. No branch depends on which words changed, since a
 * wrong guess costs as much as a whole group. */

#include "groups.h"
#include "vectors.h"

#define UNROLLED _Pragma("GCC unroll 8")

typedef int8_t SignedBytes __attribute__((vector_size(16)));
typedef int16_t SignedShorts __attribute__((vector_size(16)));
typedef int32_t Ints __attribute__((vector_size(16)));
typedef float Floats __attribute__((vector_size(16)));
typedef uint64_t Halves __attribute__((vector_size(16)));

Shuffles shuffles;

__attribute__((constructor)) static void make_shuffles(void) {
    memset(&shuffles, NO_PLACE, sizeof shuffles);
    for (int mask = 0; mask < 256; mask++) {
        int before = 0, skipped = 8 - (shuffles.counts[mask] = __builtin_popcount(mask));
        EACH_MARKED(i, mask) {
            shuffles.spread_bytes[mask][i] = before, shuffles.pack_bytes[mask][before] = i;
            for (int half = 0; half < 2; half++) {
                shuffles.spread[mask][2 * i + half] = 2 * before + half;
                shuffles.pack[mask][2 * before + half] = 2 * i + half;
                shuffles.pack_last[mask][2 * (skipped + before) + half] = 2 * i + half;
            }
            before++;
        }
    }
}

VECTOR_INLINE Bytes load_bytes(const void *at) {
    Bytes bytes;
    memcpy(&bytes, at, sizeof bytes);
    return bytes;
}

VECTOR_INLINE Bytes load_eight(const byte *at) {
    uint64_t eight;
    memcpy(&eight, at, sizeof eight);
    return (Bytes)(Halves){eight, 0};
}

VECTOR_INLINE Shorts load(const Word *at) { return (Shorts)load_bytes(at); }
VECTOR_INLINE void store(Word *at, Shorts words) { memcpy(at, &words, sizeof words); }
VECTOR_INLINE void store_bytes(byte *at, Bytes bytes) { memcpy(at, &bytes, sizeof bytes); }
VECTOR_INLINE void store_eight(byte *at, Bytes bytes) { memcpy(at, &bytes, 8); }

VECTOR_INLINE Shorts shuffle(Shorts words, const byte *places) {
    return (Shorts)look_up((Bytes)words, load_bytes(places));
}

/* The next words of `from`, in the places that `mask` marks, and zeros elsewhere. */
VECTOR_INLINE Shorts take_spread(const Word **from, byte mask) {
    Shorts words = load(*from);
    *from += shuffles.counts[mask];
    return shuffle(words, shuffles.spread[mask]);
}

FOR_PORTABLE static void classify(const Word *base, size_t groups, int mantissa_bits, int top,
                                  Tag *tags) {
    for (size_t i = 0; i < groups * GROUP; i += 16) {
        Shorts below[2];
        UNROLLED for (int v = 0; v < 2; v++) {
            below[v] = (uint16_t)top - ((load(base + i + 8 * v) & 0x7FFF) >> mantissa_bits);
        }
        SignedBytes classes = (SignedBytes)narrow(below[0], below[1]);
        SignedBytes is_last = classes >= CLASSES;
        store_bytes(tags + i, (Bytes)((classes | is_last) & (classes > 0)) % CLASSES);
    }
}

FOR_PORTABLE static size_t differ(const Word *new, const Word *base, size_t groups, uint64_t *masks,
                                  Word *steps) {
    Word *to = steps;
    for (size_t i = 0; i < groups * GROUP; i += 16) {
        Shorts all[2] = {load(new + i) - load(base + i), load(new + i + 8) - load(base + i + 8)};
        unsigned mask = ~bits_of(narrow((Shorts)(all[0] == 0), (Shorts)(all[1] == 0)));
        ((Word *)masks)[i / 16] = mask;
        UNROLLED for (int v = 0; v < 2; v++, mask >>= 8) {
            store(to, shuffle(all[v], shuffles.pack[(byte)mask]));
            to += shuffles.counts[(byte)mask];
        }
    }
    return to - steps;
}

FOR_PORTABLE static size_t step(const Word *base, size_t groups, const uint64_t *masks,
                                const Word *steps, Word *out) {
    const Word *from = steps;
    UNROLLED for (size_t i = 0; i < 8 * groups; i++) {
        store(out + 8 * i, load(base + 8 * i) + take_spread(&from, ((const byte *)masks)[i]));
    }
    return from - steps;
}

FOR_PORTABLE static void mark(const Tag *tags, size_t groups, Tag least, uint64_t *masks) {
    for (size_t i = 0; i < 4 * groups; i++)
        ((Word *)masks)[i] = bits_of((Bytes)(load_bytes(tags + 16 * i) >= least));
}

FOR_PORTABLE static size_t keep(const Tag *tags, size_t groups, const uint64_t *masks, Tag *kept) {
    Tag *to = kept;
    UNROLLED for (size_t i = 0; i < 8 * groups; i++) {
        byte mask = ((const byte *)masks)[i];
        store_eight(to, look_up(load_eight(tags + 8 * i), load_eight(shuffles.pack_bytes[mask])));
        to += shuffles.counts[mask];
    }
    return to - kept;
}

FOR_PORTABLE static void restore(Tag *tags, size_t groups, const uint64_t *masks, const Tag *kept,
                                 Tag depth) {
    for (size_t i = 0; i < 8 * groups; i++) {
        byte mask = ((const byte *)masks)[i];
        Bytes places = load_eight(shuffles.spread_bytes[mask]);
        Bytes own = (load_eight(tags + 8 * i) | depth) & (Bytes)(places == NO_PLACE);
        store_eight(tags + 8 * i, own | look_up(load_eight(kept), places));
        kept += shuffles.counts[mask];
    }
}

/* ---- rANS. A state is kept in two halves, so that a vector holds 8 lanes and not 4. ---- */

/* 16 words, as their low bytes and their high bytes: what `look_up` can look up in. */
typedef struct {
    Bytes low, high;
} Table;

VECTOR_INLINE Table table_of(const Chances *chances, int scale) {
    byte low[CLASSES], high[CLASSES];
    for (int i = 0; i < CLASSES; i++)
        low[i] = chances->no[i] * scale, high[i] = chances->no[i] * scale >> 8;
    return (Table){load_bytes(low), load_bytes(high)};
}

VECTOR_INLINE void look_up_words(Table table, Bytes classes, Shorts *two) {
    Bytes low = look_up(table.low, classes), high = look_up(table.high, classes);
    two[0] = (Shorts)SHUFFLE(low, high, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    two[1] =
        (Shorts)SHUFFLE(low, high, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
}

typedef struct {
    Shorts high, low;
} States;

VECTOR_INLINE void load_states(const Coder *coder, int scale, States *states) {
    Word high[MOST_LANES], low[MOST_LANES];
    split_states(coder, scale, high, low);
    for (size_t v = 0; v < coder->lanes / 8; v++)
        states[v] = (States){load(high + 8 * v), load(low + 8 * v)};
}

VECTOR_INLINE void store_states(const States *states, int scale, Coder *coder) {
    Word high[MOST_LANES] = {0}, low[MOST_LANES] = {0};
    for (size_t v = 0; v < coder->lanes / 8; v++)
        store(high + 8 * v, states[v].high), store(low + 8 * v, states[v].low);
    join_states(high, low, scale, coder);
}

VECTOR_INLINE Shorts divide_four(Shorts x, Shorts chance) {
    Floats inverse = JUST_UNDER_ONE / __builtin_convertvector((Ints)chance, Floats);
    return (Shorts) __builtin_convertvector(__builtin_convertvector((Ints)x, Floats) * inverse,
                                            Ints);
}

/* Each is right, or one short. */
VECTOR_INLINE Shorts quotients(States x, Shorts chance) {
    const Shorts zero = {0};
    Shorts first = divide_four(SHUFFLE(x.low, x.high, 0, 8, 1, 9, 2, 10, 3, 11),
                               SHUFFLE(chance, zero, 0, 8, 1, 9, 2, 10, 3, 11));
    Shorts second = divide_four(SHUFFLE(x.low, x.high, 4, 12, 5, 13, 6, 14, 7, 15),
                                SHUFFLE(chance, zero, 4, 12, 5, 13, 6, 14, 7, 15));
    return SHUFFLE(first, second, 0, 2, 4, 6, 8, 10, 12, 14);
}

VECTOR_INLINE States push_8(States x, Shorts no, Shorts yes, Word **at) {
    Shorts chance = ((no ^ yes) - yes) & (CERTAIN - 1);
    Shorts stays = (Shorts)((SignedShorts)x.high < (SignedShorts)chance);
    byte spills = ~bits_of(narrow(stays, stays));
    /* They end at `at`. What is stored before them will be written over. */
    store(*at - 8, shuffle(x.low, shuffles.pack_last[spills]));
    *at -= shuffles.counts[spills];
    x = (States){x.high & stays, (x.low & stays) | (x.high & ~stays)};

    Shorts whole = quotients(x, chance), rest = x.low - whole * chance;
    Shorts is_short = (Shorts)(rest >= chance);
    whole -= is_short, rest += (no & yes) - (chance & is_short);
    return (States){whole >> 1, whole << 15 | rest};
}

FOR_PORTABLE static void push(Coder *coder, const Tag *tags, size_t groups, const uint64_t *masks,
                              const Chances *chances) {
    const Table table = table_of(chances, 1);
    const Shorts own_bits[2] = {{1, 2, 4, 8, 16, 32, 64, 128},
                                (Shorts){1, 2, 4, 8, 16, 32, 64, 128} << 8};
    States states[MOST_LANES / 8];
    load_states(coder, 1, states);
    size_t last = coder->lanes / 8 - 1;
    Word *at = coder->at;
    for (size_t i = 4 * groups; i--;) {
        Shorts nos[2], mask = (Shorts){0} + ((const Word *)masks)[i];
        States *x = states + (2 * i & last);
        look_up_words(table, load_bytes(tags + 16 * i) % CLASSES, nos);
        UNROLLED for (int v = 1; v >= 0; v--) {
            x[v] = push_8(x[v], nos[v], (Shorts)((mask & own_bits[v]) == own_bits[v]), &at);
        }
    }
    store_states(states, 1, coder);
    coder->at = at;
}

/* States and chances are doubled here, which makes the low half the slot, and the high the rest. */
VECTOR_INLINE States pop_8(States x, Shorts no, Shorts *yes) {
    *yes = (Shorts)(x.low >= no);
    Shorts chance = (no ^ *yes) - *yes, slot = x.low - (no & *yes), low = x.high * chance + slot;
    return (States){multiply_high(x.high, chance) + 1 + (Shorts)(low >= slot), low};
}

VECTOR_INLINE States refill(States x, Shorts is_low, Shorts words) {
    Shorts raised = x.low & is_low;
    return (States){x.high | raised | words >> 15, (x.low ^ raised) | words << 1};
}

FOR_PORTABLE static bool pop(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                             const Chances *chances, const Word *end) {
    const Table table = table_of(chances, 2);
    States states[MOST_LANES / 8];
    load_states(coder, 2, states);
    size_t last = coder->lanes / 8 - 1;
    const Word *at = coder->at;
    for (size_t g = 0; g < groups && at <= end; g++) {
        warm(coder, g);
        UNROLLED for (size_t i = 0; i < 4; i++) {
            Shorts nos[2], yes[2], is_low[2];
            States *x = states + ((8 * g + 2 * i) & last), popped[2];
            look_up_words(table, load_bytes(tags + g * GROUP + 16 * i), nos);
            UNROLLED for (int v = 0; v < 2; v++) {
                popped[v] = pop_8(x[v], nos[v], &yes[v]);
                is_low[v] = (Shorts)(popped[v].high == 0);
            }
            ((Word *)masks)[4 * g + i] = bits_of(narrow(yes[0], yes[1]));
            unsigned refills = bits_of(narrow(is_low[0], is_low[1]));
            UNROLLED for (int v = 0; v < 2; v++) {
                x[v] = refill(popped[v], is_low[v], take_spread(&at, refills >> 8 * v));
            }
        }
    }
    store_states(states, 2, coder);
    coder->at = (Word *)at;
    return at <= end;
}

/* ---- Extras ---- */

static void split(const Word *steps, size_t count, const Buckets *buckets, Tag *tags,
                  BitWriter *extras) {
    split_steps(steps, count, buckets, tags, extras);
}

static void join(const Tag *tags, size_t count, const Buckets *buckets, BitReader *extras,
                 Word *steps) {
    join_steps(tags, count, buckets, extras, steps);
}

const Groups portable_groups = {classify, differ, step, mark,  keep,
                                restore,  push,   pop,  split, join};
