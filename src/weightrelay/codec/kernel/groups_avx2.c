#include "groups.h"

#if HAS_X86
#include <x86intrin.h>

#define TARGET FOR_AVX2
#define COUNT_MARKS _mm_popcnt_u64
#include "eights.h"

#define LOAD(at) _mm256_loadu_si256((const __m256i *)(at))
#define STORE(at, vector) _mm256_storeu_si256((__m256i *)(at), vector)
#define ALL8(value) _mm256_set1_epi8(value)
#define ALL16(value) _mm256_set1_epi16(value)

FOR_AVX2 INLINE uint64_t byte_mask(byte bits) { return _pdep_u64(bits, 0x0101010101010101) * 0xFF; }

typedef uint64_t Eight __attribute__((aligned(1), may_alias));
typedef uint32_t Four __attribute__((may_alias));

#define EACH_OF_FOUR(v) _Pragma("GCC unroll 4") for (int v = 0; v < 4; v++)

FOR_AVX2 INLINE __m256i pick(__m256i flags, __m256i flagged, __m256i others) {
    return _mm256_blendv_epi8(others, flagged, flags);
}

FOR_AVX2 INLINE __m256i load_halves(const void *low, const void *high) {
    return _mm256_loadu2_m128i(high, low);
}

/* The next words of `from`, in the places that two masks mark, and zeros elsewhere. */
FOR_AVX2 INLINE __m256i take_spread(const Word **from, byte first, byte second) {
    const Word *start = *from, *middle = start + _mm_popcnt_u32(first);
    *from = middle + _mm_popcnt_u32(second);
    return _mm256_shuffle_epi8(load_halves(start, middle),
                               load_halves(shuffles.spread[first], shuffles.spread[second]));
}

FOR_AVX2 static void classify(const Word *base, size_t groups, int mantissa_bits, int top,
                              Tag *tags) {
    const __m128i shift = _mm_cvtsi32_si128(mantissa_bits);
    const __m256i unsign = ALL16(0x7FFF);
    for (size_t half = 0; half < 2 * groups; half++, base += 32, tags += 32) {
        __m256i low = _mm256_srl_epi16(_mm256_and_si256(LOAD(base), unsign), shift);
        __m256i high = _mm256_srl_epi16(_mm256_and_si256(LOAD(base + 16), unsign), shift);
        __m256i exponents = _mm256_permute4x64_epi64(_mm256_packus_epi16(low, high), 0xD8);
        STORE(tags, _mm256_min_epu8(_mm256_subs_epu8(ALL8(top), exponents), ALL8(CLASSES - 1)));
    }
}

/* One bit for each word of two vectors. */
FOR_AVX2 INLINE uint32_t mask_of(__m256i first, __m256i second) {
    return _mm256_movemask_epi8(_mm256_permute4x64_epi64(_mm256_packs_epi16(first, second), 0xD8));
}

FOR_AVX2 static void mark_changed(const Word *new, const Word *base, size_t groups,
                                  uint64_t *masks) {
    for (size_t half = 0; half < 2 * groups; half++, new += 32, base += 32)
        ((Four *)masks)[half] = ~mask_of(_mm256_cmpeq_epi16(LOAD(new), LOAD(base)),
                                         _mm256_cmpeq_epi16(LOAD(new + 16), LOAD(base + 16)));
}

FOR_AVX2 static size_t step(const Word *base, size_t groups, const uint64_t *masks,
                            const Word *steps, Word *out) {
    const Word *from = steps;
    for (size_t g = 0; g < groups; g++, base += GROUP, out += GROUP) {
        const byte *marks = (const byte *)(masks + g);
        for (int i = 0; i < GROUP; i += 16, marks += 2) {
            __m256i spread = take_spread(&from, marks[0], marks[1]);
            STORE(out + i, _mm256_add_epi16(LOAD(base + i), spread));
        }
    }
    return from - steps;
}

FOR_AVX2 static void mark(const Tag *tags, size_t groups, Tag least, uint64_t *masks) {
    for (size_t half = 0; half < 2 * groups; half++) {
        __m256i some = LOAD(tags + 32 * half);
        __m256i reach = _mm256_cmpeq_epi8(_mm256_max_epu8(some, _mm256_set1_epi8(least)), some);
        ((Four *)masks)[half] = _mm256_movemask_epi8(reach);
    }
}

FOR_AVX2 static void restore(Tag *tags, size_t groups, const uint64_t *masks, const Tag *kept,
                             Tag depth) {
    const byte *marks = (const byte *)masks;
    for (size_t i = 0; i < 8 * groups; i++) {
        uint64_t mask = byte_mask(marks[i]), own = ((Eight *)tags)[i] | depth * 0x0101010101010101u;
        ((Eight *)tags)[i] = (own & ~mask) | _pdep_u64(*(const Eight *)kept, mask);
        kept += _mm_popcnt_u32(marks[i]);
    }
}

/* ---- rANS. A state is kept in two halves, so that a vector holds 16 lanes and not 8. ---- */

/* 16 words, as their low bytes and their high bytes: what a byte shuffle can look up in. */
typedef struct {
    __m256i low, high;
} Table;

FOR_AVX2 INLINE Table table_of(const Chances *chances, int scale) {
    byte low[CLASSES], high[CLASSES];
    for (int i = 0; i < CLASSES; i++)
        low[i] = chances->no[i] * scale, high[i] = chances->no[i] * scale >> 8;
    return (Table){load_halves(low, low), load_halves(high, high)};
}

FOR_AVX2 INLINE void find_in(Table table, __m256i classes, __m256i *two) {
    classes = _mm256_permute4x64_epi64(classes, 0xD8);
    __m256i low = _mm256_shuffle_epi8(table.low, classes);
    __m256i high = _mm256_shuffle_epi8(table.high, classes);
    two[0] = _mm256_unpacklo_epi8(low, high), two[1] = _mm256_unpackhi_epi8(low, high);
}

typedef struct {
    __m256i high, low;
} States;

FOR_AVX2 INLINE void load_states(const Coder *coder, int scale, size_t vectors, States *states) {
    Word high[MOST_LANES], low[MOST_LANES];
    split_states(coder, scale, high, low);
    for (size_t v = 0; v < vectors; v++)
        states[v] = (States){LOAD(high + 16 * v), LOAD(low + 16 * v)};
}

FOR_AVX2 INLINE void store_states(const States *states, int scale, size_t vectors, Coder *coder) {
    Word high[MOST_LANES] = {0}, low[MOST_LANES] = {0};
    for (size_t v = 0; v < vectors; v++)
        STORE(high + 16 * v, states[v].high), STORE(low + 16 * v, states[v].low);
    join_states(high, low, scale, coder);
}

FOR_AVX2 INLINE __m256i quotients(__m256i x, __m256i chance) {
    __m256 inverse = _mm256_div_ps(_mm256_set1_ps(JUST_UNDER_ONE), _mm256_cvtepi32_ps(chance));
    return _mm256_cvttps_epi32(_mm256_mul_ps(_mm256_cvtepi32_ps(x), inverse));
}

/* Of the first `count` vectors, which is a constant, and the last first. */
FOR_AVX2 INLINE void spill(int count, States *x, const __m256i *chance, Word **at) {
    __m256i words[4];
    size_t firsts[4], seconds[4];
    EACH_OF_FOUR(v) {
        if (v >= count) continue;
        __m256i stays = _mm256_cmpgt_epi16(chance[v], x[v].high);
        size_t spills = (uint32_t)~_mm256_movemask_epi8(_mm256_packs_epi16(stays, stays));
        size_t first = spills % 256, second = spills >> 24;
        words[v] = _mm256_shuffle_epi8(
            x[v].low, load_halves(shuffles.pack_last[first], shuffles.pack_last[second]));
        firsts[v] = _mm_popcnt_u64(first), seconds[v] = _mm_popcnt_u64(second);
        x[v] = (States){_mm256_and_si256(x[v].high, stays), pick(stays, x[v].low, x[v].high)};
    }
    EACH_OF_FOUR(back) {
        int v = 3 - back;
        if (v >= count) continue;
        /* Each half ends at `at`. What is stored before it will be written over. */
        _mm_storeu_si128((__m128i *)(*at - 8), _mm256_extracti128_si256(words[v], 1));
        *at -= seconds[v];
        _mm_storeu_si128((__m128i *)(*at - 8), _mm256_castsi256_si128(words[v]));
        *at -= firsts[v];
    }
}

FOR_AVX2 INLINE States pushed(States x, __m256i chance, __m256i start) {
    const __m256i zero = _mm256_setzero_si256();
    __m256i whole = _mm256_packus_epi32(
        quotients(_mm256_unpacklo_epi16(x.low, x.high), _mm256_unpacklo_epi16(chance, zero)),
        quotients(_mm256_unpackhi_epi16(x.low, x.high), _mm256_unpackhi_epi16(chance, zero)));
    __m256i rest = _mm256_sub_epi16(x.low, _mm256_mullo_epi16(whole, chance));
    __m256i less = _mm256_sub_epi16(rest, chance);
    rest = _mm256_min_epu16(rest, less);
    whole = _mm256_sub_epi16(whole, _mm256_cmpeq_epi16(rest, less));
    rest = _mm256_add_epi16(rest, start);
    return (States){_mm256_srli_epi16(whole, 1),
                    _mm256_or_si256(_mm256_slli_epi16(whole, 15), rest)};
}

/* All ones in each of the group's words from 16 `v` on that `mask` marks. */
FOR_AVX2 INLINE __m256i flags_of(const uint64_t *mask, int v) {
    const __m256i own_bit = _mm256_setr_epi16(1, 2, 4, 8, 16, 32, 64, 128, 1 << 8, 1 << 9, 1 << 10,
                                              1 << 11, 1 << 12, 1 << 13, 1 << 14, INT16_MIN);
    return _mm256_cmpeq_epi16(_mm256_and_si256(ALL16(((const Word *)mask)[v]), own_bit), own_bit);
}

/* `vectors` is a constant in each use, which keeps the states in registers where they fit. */
FOR_AVX2 INLINE void push_with(size_t vectors, Coder *coder, const Tag *tags, size_t groups,
                               const uint64_t *masks, const Chances *chances) {
    const Table table = table_of(chances, 1);
    States states[MOST_LANES / 16];
    load_states(coder, 1, vectors, states);
    size_t last = vectors - 1;
    Word *at = coder->at;
    for (size_t g = groups; g--;) {
        __m256i nos[4];
        for (int v = 0; v < 4; v += 2) {
            __m256i classes = _mm256_and_si256(LOAD(tags + g * GROUP + 16 * v), ALL8(CLASSES - 1));
            find_in(table, classes, nos + v);
        }
#pragma GCC unroll 4
        for (int v = 3; v >= 0; v--) {
            __m256i yes = flags_of(masks + g, v);
            __m256i chance = _mm256_sub_epi16(_mm256_xor_si256(nos[v], yes), yes);
            States *x = &states[(4 * g + v) & last];
            chance = _mm256_and_si256(chance, ALL16(CERTAIN - 1));
            spill(1, x, &chance, &at);
            *x = pushed(*x, chance, _mm256_and_si256(nos[v], yes));
        }
    }
    store_states(states, 1, vectors, coder);
    coder->at = at;
}

FOR_AVX2 static void push(Coder *coder, const Tag *tags, size_t groups, const uint64_t *masks,
                          const Chances *chances) {
    if (coder->lanes == FEW_LANES) push_with(1, coder, tags, groups, masks, chances);
    else if (coder->lanes == MANY_LANES) push_with(4, coder, tags, groups, masks, chances);
    else push_with(8, coder, tags, groups, masks, chances);
}

FOR_AVX2 static void push_bundles(Coder *coder, const Tag *tags, size_t groups,
                                  const uint64_t *masks, const Chances *chances) {
    const Table table = table_of(chances, 2);
    const size_t apart = coder->lanes / GROUP, turn = turn_groups(coder);
    States states[MOST_LANES / 16];
    load_states(coder, 1, 4 * apart, states);
    Word *at = coder->at;
    for (size_t end = groups; end; end -= turn) {
        for (size_t side = apart; side--;) {
            __m256i shared[4], start[4], reserved = ALL16(OUTCOMES), nos[2];
            EACH_OF_FOUR(v) shared[v] = ALL16(CERTAIN - OUTCOMES), start[v] = ALL16(0);
            EACH_ANSWER(k) {
                size_t g = end - turn + side + k * apart;
                reserved = _mm256_srli_epi16(reserved, 1);
                EACH_OF_FOUR(v) {
                    if (v % 2 == 0)
                        find_in(table, LOAD(tags + g * GROUP + 16 * v) & ALL8(CLASSES - 1), nos);
                    __m256i yes = flags_of(masks + g, v);
                    __m256i of_no = _mm256_mulhi_epu16(shared[v], nos[v % 2]);
                    start[v] = _mm256_add_epi16(start[v], _mm256_add_epi16(of_no, reserved) & yes);
                    shared[v] = pick(yes, _mm256_sub_epi16(shared[v], of_no), of_no);
                }
            }
            States x[4];
            __m256i chance[4];
            EACH_OF_FOUR(v) {
                x[v] = states[4 * side + v], chance[v] = _mm256_add_epi16(shared[v], ALL16(1));
            }
            spill(4, x, chance, &at);
            EACH_OF_FOUR(v) states[4 * side + v] = pushed(x[v], chance[v], start[v]);
        }
    }
    store_states(states, 1, 4 * apart, coder);
    coder->at = at;
}

/* States and chances are doubled here, which makes the low half the slot, and the high the rest. */
FOR_AVX2 INLINE States advance(States x, __m256i chance, __m256i slot, const Word **at) {
    __m256i product = _mm256_mullo_epi16(x.high, chance), low = _mm256_add_epi16(product, slot);
    __m256i no_carry = _mm256_cmpeq_epi16(_mm256_adds_epu16(product, slot), low);
    __m256i high =
        _mm256_add_epi16(_mm256_mulhi_epu16(x.high, chance), _mm256_add_epi16(no_carry, ALL16(1)));

    __m256i is_low = _mm256_cmpeq_epi16(high, _mm256_setzero_si256());
    uint32_t refills = _mm256_movemask_epi8(_mm256_packs_epi16(is_low, is_low));
    __m256i words = take_spread(at, refills, refills >> 16);
    __m256i raised = _mm256_and_si256(low, is_low);
    return (States){_mm256_or_si256(_mm256_or_si256(high, raised), _mm256_srli_epi16(words, 15)),
                    _mm256_or_si256(_mm256_xor_si256(low, raised), _mm256_add_epi16(words, words))};
}

/* Takes `edge` from each slot that is at least as large, and flags those. */
FOR_AVX2 INLINE __m256i pass_edge(__m256i *slot, __m256i edge) {
    __m256i past = _mm256_sub_epi16(*slot, edge);
    return _mm256_cmpeq_epi16(*slot = _mm256_min_epu16(*slot, past), past);
}

FOR_AVX2 INLINE States pop_16(States x, __m256i no, __m256i *yes, const Word **at) {
    *yes = pass_edge(&x.low, no);
    return advance(x, _mm256_sub_epi16(_mm256_xor_si256(no, *yes), *yes), x.low, at);
}

FOR_AVX2 INLINE bool pop_with(size_t vectors, Coder *coder, const Tag *tags, size_t groups,
                              uint64_t *masks, const Chances *chances, const Word *end) {
    const Table table = table_of(chances, 2);
    States states[MOST_LANES / 16];
    load_states(coder, 2, vectors, states);
    size_t last = vectors - 1;
    const Word *at = coder->at;
    for (size_t g = 0; g < groups && at <= end; g++) {
        warm(coder, g);
#pragma GCC unroll 2
        for (int v = 0; v < 4; v += 2) {
            __m256i nos[2], yes[2];
            find_in(table, LOAD(tags + g * GROUP + 16 * v), nos);
            States *x = &states[(4 * g + v) & last], *next = &states[(4 * g + v + 1) & last];
            *x = pop_16(*x, nos[0], &yes[0], &at);
            *next = pop_16(*next, nos[1], &yes[1], &at);
            ((Four *)(masks + g))[v / 2] = mask_of(yes[0], yes[1]);
        }
    }
    store_states(states, 2, vectors, coder);
    coder->at = (Word *)at;
    return at <= end;
}

FOR_AVX2 static bool pop(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                         const Chances *chances, const Word *end) {
    if (coder->lanes == FEW_LANES) return pop_with(1, coder, tags, groups, masks, chances, end);
    if (coder->lanes == MANY_LANES) return pop_with(4, coder, tags, groups, masks, chances, end);
    return pop_with(8, coder, tags, groups, masks, chances, end);
}

FOR_AVX2 static bool pop_bundles(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                                 const Chances *chances, const Word *end) {
    const Table table = table_of(chances, 2);
    const size_t apart = coder->lanes / GROUP, turn = turn_groups(coder);
    States states[MOST_LANES / 16];
    load_states(coder, 2, 4 * apart, states);
    const Word *at = coder->at;
    for (size_t first = 0; first < groups && at <= end; first += turn) {
        for (size_t side = 0; side < apart; side++) {
            States *x = states + 4 * side;
            __m256i shared[4], slot[4], reserved = ALL16(OUTCOMES), nos[2], yes[2];
            EACH_OF_FOUR(v) {
                shared[v] = ALL16(CERTAIN - OUTCOMES), slot[v] = _mm256_srli_epi16(x[v].low, 1);
            }
            EACH_ANSWER(k) {
                size_t g = first + side + k * apart;
                warm(coder, g);
                reserved = _mm256_srli_epi16(reserved, 1);
                EACH_OF_FOUR(v) {
                    if (v % 2 == 0) find_in(table, LOAD(tags + g * GROUP + 16 * v), nos);
                    __m256i of_no = _mm256_mulhi_epu16(shared[v], nos[v % 2]);
                    yes[v % 2] = pass_edge(&slot[v], _mm256_add_epi16(of_no, reserved));
                    shared[v] = pick(yes[v % 2], _mm256_sub_epi16(shared[v], of_no), of_no);
                    if (v % 2) ((Four *)(masks + g))[v / 2] = mask_of(yes[0], yes[1]);
                }
            }
            EACH_OF_FOUR(v) {
                __m256i chance = _mm256_add_epi16(shared[v], ALL16(1));
                x[v] = advance(x[v], _mm256_add_epi16(chance, chance),
                               _mm256_add_epi16(slot[v], slot[v]), &at);
            }
        }
    }
    store_states(states, 2, 4 * apart, coder);
    coder->at = (Word *)at;
    return at <= end;
}

/* ---- Extras ---- */

#define LOAD_16(at) _mm_loadu_si128((const __m128i *)(at))

FOR_AVX2 INLINE __m128i low_nibbles(__m128i bytes) {
    return _mm_and_si128(bytes, _mm_set1_epi8(15));
}

FOR_AVX2 INLINE __m128i high_nibbles(__m128i bytes) {
    return low_nibbles(_mm_srli_epi16(bytes, 4));
}

/* As words. An exponent of 16 or more gives zero. */
FOR_AVX2 INLINE __m256i powers_of_two(__m128i exponents) {
    const __m128i powers = _mm_setr_epi8(1, 2, 4, 8, 16, 32, 64, -128, 0, 0, 0, 0, 0, 0, 0, 0);
    exponents = _mm_or_si128(exponents, _mm_cmpgt_epi8(exponents, _mm_set1_epi8(15)));
    __m128i low = _mm_shuffle_epi8(powers, exponents);
    __m128i high = _mm_shuffle_epi8(_mm_slli_si128(powers, 8), exponents);
    return _mm256_setr_m128i(_mm_unpacklo_epi8(low, high), _mm_unpackhi_epi8(low, high));
}

/* Two to the power of the width that `Buckets.of` holds. */
FOR_AVX2 INLINE __m256i bucket_sizes(__m128i shift, __m128i depth) {
    const __m128i widenings = _mm_setr_epi8(0, 0, 0, 0, 0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 16);
    return powers_of_two(_mm_add_epi8(shift, _mm_shuffle_epi8(widenings, depth)));
}

/* As in `split_steps`. Each nibble of a size asks for some depth, and the greatest wins. */
FOR_AVX2 INLINE __m128i depths_of(__m256i sizes) {
    static const byte by_nibble[4][16] = {
        {1, 2, 3, 4, 5, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 6},
        {0, 7, 8, 8, 9, 9, 9, 9, 10, 10, 10, 10, 10, 10, 10, 10},
        {0, 11, 12, 12, 13, 13, 13, 13, 14, 14, 14, 14, 14, 14, 14, 14},
        {0, 15, 15, 15, 15, 15, 15, 15, 15, 15, 15, 15, 15, 15, 15, 15},
    };
    /* The low bytes, and then the high bytes. */
    __m256i bytes = _mm256_permute4x64_epi64(
        _mm256_packus_epi16(_mm256_and_si256(sizes, ALL16(255)), _mm256_srli_epi16(sizes, 8)),
        0xD8);
    __m256i low = _mm256_and_si256(bytes, ALL8(15));
    __m256i high = _mm256_and_si256(_mm256_srli_epi16(bytes, 4), ALL8(15));
    __m256i depths =
        _mm256_max_epu8(_mm256_shuffle_epi8(load_halves(by_nibble[0], by_nibble[2]), low),
                        _mm256_shuffle_epi8(load_halves(by_nibble[1], by_nibble[3]), high));
    return _mm_max_epu8(_mm256_castsi256_si128(depths), _mm256_extracti128_si256(depths, 1));
}

/* Writes the bits of `words` that are under the ones of `masks`. */
FOR_AVX2 INLINE void put_four(BitWriter *to, uint64_t words, uint64_t masks) {
    uint64_t bits = _pext_u64(words, masks), count = _mm_popcnt_u64(masks);
    if (__builtin_expect(count > 56, 0)) put_bits(to, (uint32_t)bits, 32), bits >>= 32, count -= 32;
    put_bits(to, bits, count);
}

/* It shifts by multiplying, which needs every shift to be 1 or more, as the encoder's are. */
FOR_AVX2 static void split(const Word *steps, size_t count, const Buckets *buckets, Tag *tags,
                           BitWriter *extras) {
    const __m128i shifts = LOAD_16(buckets->shifts);
    BitWriter to = *extras;
    for (; count >= 16; count -= 16, steps += 16, tags += 16) {
        __m256i step = LOAD(steps);
        __m256i zigzag =
            _mm256_xor_si256(_mm256_add_epi16(step, step), _mm256_srai_epi16(step, 15));
        __m256i folded = _mm256_sub_epi16(zigzag, ALL16(1));
        __m128i classes = LOAD_16(tags), shift = _mm_shuffle_epi8(shifts, classes);
        __m256i scale = powers_of_two(_mm_sub_epi8(_mm_set1_epi8(16), shift));
        __m128i depth = depths_of(_mm256_mulhi_epu16(folded, scale));
        _mm_storeu_si128((__m128i *)tags, _mm_or_si128(classes, _mm_slli_epi16(depth, 4)));

        uint64_t words[4], masks[4];
        STORE(words, folded), STORE(masks, _mm256_sub_epi16(bucket_sizes(shift, depth), ALL16(1)));
        EACH_OF_FOUR(i) __asm__("" : "+r"(masks[i])); /* a batch: see groups.h */
        EACH_OF_FOUR(i) put_four(&to, words[i], masks[i]);
    }
    *extras = to;
    split_steps(steps, count, buckets, tags, extras);
}

/* Deposits the next bits in the ones of `masks`. */
FOR_AVX2 INLINE uint64_t take_four(BitReader *from, uint64_t masks) {
    uint64_t bits = peek_bits(from), count = _mm_popcnt_u64(masks);
    if (__builtin_expect(count > 56, 0))
        bits = (uint32_t)bits | peek_bits(&(BitReader){from->start, from->bits + 32}) << 32;
    from->bits += count;
    return _pdep_u64(bits, masks);
}

FOR_AVX2 static void join(const Tag *tags, size_t count, const Buckets *buckets, BitReader *extras,
                          Word *steps) {
    /* For each depth, its bucket's first step, divided by the bucket's size. */
    const __m128i leads = _mm_setr_epi8(0, 0, 1, 2, 3, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1);
    const __m128i shifts = LOAD_16(buckets->shifts);
    BitReader from = *extras;
    for (; count >= 16; count -= 16, tags += 16, steps += 16) {
        __m128i tag = LOAD_16(tags), depth = high_nibbles(tag);
        __m256i power = bucket_sizes(_mm_shuffle_epi8(shifts, low_nibbles(tag)), depth);
        __m256i lead = _mm256_cvtepu8_epi16(_mm_shuffle_epi8(leads, depth));

        uint64_t masks[4], bits[4];
        STORE(masks, _mm256_sub_epi16(power, ALL16(1)));
        for (int i = 0; i < 4; i++) bits[i] = take_four(&from, masks[i]);
        __m256i zigzag =
            _mm256_add_epi16(_mm256_add_epi16(_mm256_mullo_epi16(lead, power), ALL16(1)),
                             _mm256_setr_epi64x(bits[0], bits[1], bits[2], bits[3]));
        __m256i sign = _mm256_srai_epi16(_mm256_slli_epi16(zigzag, 15), 15);
        STORE(steps, _mm256_xor_si256(_mm256_srli_epi16(zigzag, 1), sign));
    }
    *extras = from;
    join_steps(tags, count, buckets, extras, steps);
}

const Groups avx2_groups = {
    classify, differ, step, mark, keep, restore, list,
    push, pop, push_bundles, pop_bundles, split, join};
#endif
