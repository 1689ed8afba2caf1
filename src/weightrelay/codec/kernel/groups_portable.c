/* The loops of groups.h on vectors of 128 bits. No branch depends on which words changed, since a
 * wrong guess costs as much as a whole group. */

#define TARGET FOR_PORTABLE
#define COUNT_MARKS(mask) shuffles.counts[mask]
#include "eights.h"

#define UNROLLED _Pragma("GCC unroll 8")

typedef int8_t SignedBytes __attribute__((vector_size(16)));
typedef int16_t SignedShorts __attribute__((vector_size(16)));
typedef int32_t Ints __attribute__((vector_size(16)));
typedef float Floats __attribute__((vector_size(16)));

Shuffles shuffles;

__attribute__((constructor)) static void make_shuffles(void) {
    memset(&shuffles, NO_PLACE, sizeof shuffles);
    for (int mask = 0; mask < 256; mask++) {
        int before = 0, skipped = 8 - (shuffles.counts[mask] = __builtin_popcount(mask));
        EACH_MARKED(i, mask) {
            shuffles.spread_bytes[mask][i] = before, shuffles.pack_bytes[mask][before] = i;
            shuffles.places[mask][before] = i;
            for (int half = 0; half < 2; half++) {
                shuffles.spread[mask][2 * i + half] = 2 * before + half;
                shuffles.pack[mask][2 * before + half] = 2 * i + half;
                shuffles.pack_last[mask][2 * (skipped + before) + half] = 2 * i + half;
            }
            before++;
        }
    }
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

FOR_PORTABLE static void mark_changed(const Word *new, const Word *base, size_t groups,
                                      uint64_t *masks) {
    for (size_t i = 0; i < groups * GROUP; i += 16) {
        Shorts same[2];
        UNROLLED for (int v = 0; v < 2; v++) {
            same[v] = (Shorts)(load(new + i + 8 * v) == load(base + i + 8 * v));
        }
        ((Word *)masks)[i / 16] = ~bits_of(narrow(same[0], same[1]));
    }
}

/* The next words of `from`, in the places that `mask` marks, and zeros elsewhere. */
VECTOR_INLINE Shorts take_spread(const Word **from, byte mask) {
    Shorts words = load(*from);
    *from += shuffles.counts[mask];
    return shuffle(words, shuffles.spread[mask]);
}

FOR_PORTABLE static size_t step(const Word *base, size_t groups, const uint64_t *masks,
                                const Word *steps, Word *out) {
    const Word *from = steps;
    UNROLLED for (size_t i = 0; i < 8 * groups; i++) {
        store(out + 8 * i, load(base + 8 * i) + take_spread(&from, ((const byte *)masks)[i]));
    }
    return from - steps;
}

FOR_PORTABLE static void mark(const Tag *tags, size_t groups, Tag lowest, uint64_t *masks) {
    for (size_t i = 0; i < 4 * groups; i++)
        ((Word *)masks)[i] = bits_of((Bytes)(load_bytes(tags + 16 * i) >= lowest));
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
    two[0] = (Shorts)interleave_low(low, high), two[1] = (Shorts)interleave_high(low, high);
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

/* All ones in each of the 8 words from 8 `v` on that a mask of 16 marks. */
VECTOR_INLINE Shorts flags_of(uint16_t mask, int v) {
    const Shorts own_bit = (Shorts){1, 2, 4, 8, 16, 32, 64, 128} << 8 * v;
    return (Shorts)((mask & own_bit) == own_bit);
}

/* Of the first `count` vectors, which is 2 or 4, and the last first. */
VECTOR_INLINE void spill(int count, States *x, const Shorts *chance, Word **at) {
    Shorts stays[4], words[4];
    size_t counts[4];
    UNROLLED for (int v = 0; v < count; v++) {
        stays[v] = (Shorts)((SignedShorts)x[v].high < (SignedShorts)chance[v]);
    }
    UNROLLED for (int v = 0; v < count; v++) {
        size_t spills = ~bits_of(narrow(stays[v & 2], stays[v | 1])) >> v % 2 * 8 & 255;
        words[v] = shuffle(x[v].low, shuffles.pack_last[spills]), counts[v] = COUNT_MARKS(spills);
        x[v] = (States){x[v].high & stays[v], (x[v].low & stays[v]) | (x[v].high & ~stays[v])};
    }
    /* They end at `at`. What is stored before them will be written over. */
    UNROLLED for (int v = count - 1; v >= 0; v--) store(*at - 8, words[v]), *at -= counts[v];
}

VECTOR_INLINE States pushed(States x, Shorts chance, Shorts start) {
    Shorts whole = quotients(x, chance), rest = x.low - whole * chance;
    Shorts is_short = (Shorts)(rest >= chance);
    whole -= is_short, rest += start - (chance & is_short);
    return (States){whole >> 1, whole << 15 | rest};
}

FOR_PORTABLE static void push(Coder *coder, const Tag *tags, size_t groups, const uint64_t *masks,
                              const Chances *chances) {
    const Table table = table_of(chances, 1);
    States states[MOST_LANES / 8];
    load_states(coder, 1, states);
    size_t last = coder->lanes / 8 - 1;
    Word *at = coder->at;
    for (size_t i = 4 * groups; i--;) {
        Shorts nos[2], yes[2], chance[2];
        States *x = states + (2 * i & last);
        look_up_words(table, load_bytes(tags + 16 * i) % CLASSES, nos);
        UNROLLED for (int v = 0; v < 2; v++) {
            yes[v] = flags_of(((const Word *)masks)[i], v);
            chance[v] = ((nos[v] ^ yes[v]) - yes[v]) & (CERTAIN - 1);
        }
        spill(2, x, chance, &at);
        UNROLLED for (int v = 0; v < 2; v++) x[v] = pushed(x[v], chance[v], nos[v] & yes[v]);
    }
    store_states(states, 1, coder);
    coder->at = at;
}

#define SIDE_LANES 32 /* So many lanes' bundles fit in the registers together. */

FOR_PORTABLE static void push_bundles(Coder *coder, const Tag *tags, size_t groups,
                                      const uint64_t *masks, const Chances *chances) {
    const Table table = table_of(chances, 2);
    const size_t lanes = coder->lanes, turn = turn_groups(coder) * GROUP;
    const Shorts outcomes = (Shorts){0} + OUTCOMES;
    States states[MOST_LANES / 8];
    load_states(coder, 1, states);
    Word *at = coder->at;
    for (size_t end = groups * GROUP; end; end -= turn) {
        for (size_t side = lanes / SIDE_LANES; side--;) {
            States *x = states + 4 * side;
            Shorts shared[4], start[4] = {{0}}, reserved = outcomes, nos[2];
            UNROLLED for (int v = 0; v < 4; v++) shared[v] = CERTAIN - outcomes;
            EACH_ANSWER(k) {
                size_t i = end - turn + side * SIDE_LANES + k * lanes;
                reserved >>= 1;
                UNROLLED for (int v = 0; v < 4; v++) {
                    if (v % 2 == 0)
                        look_up_words(table, load_bytes(tags + i + 8 * v) % CLASSES, nos);
                    Shorts yes = flags_of(((const Word *)masks)[i / 16 + v / 2], v % 2);
                    Shorts of_no = multiply_high(shared[v], nos[v % 2]);
                    start[v] += (of_no + reserved) & yes;
                    shared[v] = distance(shared[v] & yes, of_no);
                }
            }
            Shorts chance[4] = {shared[0] + 1, shared[1] + 1, shared[2] + 1, shared[3] + 1};
            spill(4, x, chance, &at);
            UNROLLED for (int v = 0; v < 4; v++) x[v] = pushed(x[v], chance[v], start[v]);
        }
    }
    store_states(states, 1, coder);
    coder->at = at;
}

/* For two vectors. States and chances are doubled here, which makes the low half the slot, and the
 * high the rest. */
VECTOR_INLINE void advance(States *x, const Shorts *chance, const Shorts *slot, const Word **at) {
    Shorts high[2], low[2], is_low[2];
    UNROLLED for (int v = 0; v < 2; v++) {
        low[v] = x[v].high * chance[v] + slot[v];
        high[v] = multiply_high(x[v].high, chance[v]) + 1 + (Shorts)(low[v] >= slot[v]);
        is_low[v] = (Shorts)(high[v] == 0);
    }
    unsigned refills = bits_of(narrow(is_low[0], is_low[1]));
    UNROLLED for (int v = 0; v < 2; v++) {
        Shorts raised = low[v] & is_low[v], words = take_spread(at, refills >> 8 * v);
        x[v] = (States){high[v] | raised | words >> 15, (low[v] ^ raised) | words << 1};
    }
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
            Shorts nos[2], yes[2], chance[2], slot[2];
            States *x = states + ((8 * g + 2 * i) & last);
            look_up_words(table, load_bytes(tags + g * GROUP + 16 * i), nos);
            UNROLLED for (int v = 0; v < 2; v++) {
                yes[v] = (Shorts)(x[v].low >= nos[v]);
                chance[v] = (nos[v] ^ yes[v]) - yes[v], slot[v] = x[v].low - (nos[v] & yes[v]);
            }
            ((Word *)masks)[4 * g + i] = bits_of(narrow(yes[0], yes[1]));
            advance(x, chance, slot, &at);
        }
    }
    store_states(states, 2, coder);
    coder->at = (Word *)at;
    return at <= end;
}

FOR_PORTABLE static bool pop_bundles(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                                     const Chances *chances, const Word *end) {
    const Table table = table_of(chances, 2);
    const size_t lanes = coder->lanes, turn = turn_groups(coder) * GROUP;
    const Shorts outcomes = (Shorts){0} + OUTCOMES;
    States states[MOST_LANES / 8];
    load_states(coder, 2, states);
    const Word *at = coder->at;
    for (size_t first = 0; first < groups * GROUP && at <= end; first += turn) {
        for (size_t i = first; i < first + turn; i += GROUP) warm(coder, i / GROUP);
        for (size_t side = 0; side < lanes / SIDE_LANES; side++) {
            States *x = states + 4 * side;
            Shorts shared[4], slot[4], chance[4], reserved = outcomes, nos[2], yes[2];
            UNROLLED for (int v = 0; v < 4; v++) {
                shared[v] = CERTAIN - outcomes, slot[v] = x[v].low >> 1;
            }
            EACH_ANSWER(k) {
                size_t i = first + side * SIDE_LANES + k * lanes;
                reserved >>= 1;
                UNROLLED for (int v = 0; v < 4; v++) {
                    if (v % 2 == 0) look_up_words(table, load_bytes(tags + i + 8 * v), nos);
                    Shorts of_no = multiply_high(shared[v], nos[v % 2]);
                    Shorts past = slot[v] - reserved - of_no;
                    slot[v] = least(slot[v], past), yes[v % 2] = (Shorts)(slot[v] == past);
                    shared[v] = distance(shared[v] & yes[v % 2], of_no);
                    if (v % 2) ((Word *)masks)[i / 16 + v / 2] = bits_of(narrow(yes[0], yes[1]));
                }
            }
            UNROLLED for (int v = 0; v < 4; v++) chance[v] = 2 * shared[v] + 2, slot[v] *= 2;
            UNROLLED for (int v = 0; v < 4; v += 2) advance(x + v, chance + v, slot + v, &at);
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

/* One look at the extras has enough bits for three steps, and vectors do the unfolding. */
FOR_PORTABLE static void join(const Tag *tags, size_t count, const Buckets *buckets,
                              BitReader *extras, Word *steps) {
    static const uint16_t ones[17] = {0,   1,    3,    7,    15,   31,    63,    127,  255,
                                      511, 1023, 2047, 4095, 8191, 16383, 32767, 65535};
    BitReader from = *extras;
    size_t most = count - count % 3;
    for (size_t i = 0; i < most; i += 3) {
        uint64_t bits = peek_bits(&from);
        UNROLLED for (size_t k = 0; k < 3; k++) {
            size_t tag = tags[i + k], width = buckets->of[tag].width;
            steps[i + k] = buckets->of[tag].first + (bits & ones[width]);
            bits >>= width, from.bits += width;
        }
    }
    for (size_t i = 0; i < most; i++) steps[i] = unfold(steps[i]);
    *extras = from;
    join_steps(tags + most, count - most, buckets, extras, steps + most);
}

const Groups portable_groups = {
    classify, differ, step, mark, keep, restore, list,
    push, pop, push_bundles, pop_bundles, split, join};
