#include "groups.h"

#if HAS_X86
#include <immintrin.h>

#define LOAD(at) _mm512_loadu_si512(at)
#define STORE(at, vector) _mm512_storeu_si512(at, vector)
#define ALL(value) _mm512_set1_epi32(value)
#define ALL16(value) _mm512_set1_epi16(value)

typedef uint16_t Mask16 __attribute__((may_alias));
typedef uint32_t Mask32 __attribute__((may_alias));

FOR_AVX512 static void classify(const Word *base, size_t groups, int mantissa_bits, int top,
                                Tag *tags) {
    const __m512i in_order = _mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7);
    const __m512i shift = _mm512_set1_epi16(mantissa_bits), unsign = _mm512_set1_epi16(0x7FFF);
    for (size_t g = 0; g < groups; g++, base += GROUP, tags += GROUP) {
        __m512i low = _mm512_srlv_epi16(_mm512_and_si512(LOAD(base), unsign), shift);
        __m512i high = _mm512_srlv_epi16(_mm512_and_si512(LOAD(base + 32), unsign), shift);
        __m512i exponents = _mm512_permutexvar_epi64(in_order, _mm512_packus_epi16(low, high));
        __m512i below = _mm512_subs_epu8(_mm512_set1_epi8(top), exponents);
        STORE(tags, _mm512_min_epu8(below, _mm512_set1_epi8(CLASSES - 1)));
    }
}

/* The masks come first, so that no store has to wait long for its address. */
FOR_AVX512 static size_t differ(const Word *new, const Word *base, const Tag *tags, size_t groups,
                                uint64_t *masks, Word *steps, Tag *kept) {
    for (size_t i = 0; i < groups * GROUP; i += 32)
        ((Mask32 *)masks)[i / 32] = _mm512_cmpneq_epi16_mask(LOAD(new + i), LOAD(base + i));
    size_t done = 0;
    for (size_t g = 0; g < groups; g++, new += GROUP, base += GROUP, tags += GROUP) {
        uint64_t mask = masks[g];
        __m512i own = LOAD(tags), low = _mm512_sub_epi16(LOAD(new), LOAD(base));
        __m512i high = _mm512_sub_epi16(LOAD(new + 32), LOAD(base + 32));
        STORE(kept + done, _mm512_mask_compress_epi8(own, mask, own));
        STORE(steps + done, _mm512_mask_compress_epi16(low, mask, low));
        STORE(steps + done + _mm_popcnt_u32(mask),
              _mm512_mask_compress_epi16(high, mask >> 32, high));
        done += _mm_popcnt_u64(mask);
    }
    return done;
}

FOR_AVX512 static size_t step(const Word *base, size_t groups, const uint64_t *masks,
                              const Word *steps, Word *out) {
    const Word *from = steps;
    for (size_t half = 0; half < 2 * groups; half++, base += 32, out += 32) {
        __mmask32 changed = ((const Mask32 *)masks)[half];
        /* An expansion into zeros would wait for the one before it, on AMD's processors. */
        __m512i next = LOAD(from), words = LOAD(base);
        next = _mm512_mask_expand_epi16(next, changed, next);
        STORE(out, _mm512_mask_add_epi16(words, changed, words, next));
        from += _mm_popcnt_u32(changed);
    }
    return from - steps;
}

FOR_AVX512 static void mark(const Tag *tags, size_t groups, Tag least, uint64_t *masks) {
    for (size_t g = 0; g < groups; g++)
        masks[g] = _mm512_cmpge_epu8_mask(LOAD(tags + g * GROUP), _mm512_set1_epi8(least));
}

FOR_AVX512 static size_t keep(const Tag *tags, size_t groups, const uint64_t *masks, Tag *kept) {
    Tag *to = kept;
    for (size_t g = 0; g < groups; g++, tags += GROUP) {
        uint64_t mask = masks[g];
        STORE(to, _mm512_mask_compress_epi8(LOAD(tags), mask, LOAD(tags)));
        to += _mm_popcnt_u64(mask);
    }
    return to - kept;
}

FOR_AVX512 static size_t list(const uint64_t *masks, size_t groups, uint16_t first,
                              uint16_t *positions) {
    const __m512i numbers = _mm512_setr_epi64(
        0x0706050403020100, 0x0F0E0D0C0B0A0908, 0x1716151413121110, 0x1F1E1D1C1B1A1918,
        0x2726252423222120, 0x2F2E2D2C2B2A2928, 0x3736353433323130, 0x3F3E3D3C3B3A3938);
    __m512i start = ALL16(first);
    uint16_t *to = positions;
    if (groups > LIST_GROUPS) groups = LIST_GROUPS;
    for (size_t g = 0; g < groups; g++, start = _mm512_add_epi16(start, ALL16(GROUP))) {
        __m512i marked = _mm512_mask_compress_epi8(numbers, masks[g], numbers);
        size_t count = _mm_popcnt_u64(masks[g]);
        __m256i usual = _mm256_cvtepu8_epi16(_mm512_castsi512_si128(marked));
        _mm256_storeu_si256((__m256i *)to, _mm256_add_epi16(usual, _mm512_castsi512_si256(start)));
        if (count > 16) {
            __m512i low = _mm512_cvtepu8_epi16(_mm512_castsi512_si256(marked));
            __m512i high = _mm512_cvtepu8_epi16(_mm512_extracti64x4_epi64(marked, 1));
            STORE(to, _mm512_add_epi16(low, start)), STORE(to + 32, _mm512_add_epi16(high, start));
        }
        to += count;
    }
    return to - positions;
}

FOR_AVX512 static void restore(Tag *tags, size_t groups, const uint64_t *masks, const Tag *kept,
                               Tag depth) {
    for (size_t g = 0; g < groups; g++, tags += GROUP) {
        uint64_t mask = masks[g];
        __m512i own = _mm512_or_si512(LOAD(tags), _mm512_set1_epi8(depth));
        STORE(tags, _mm512_mask_expand_epi8(own, mask, LOAD(kept)));
        kept += _mm_popcnt_u64(mask);
    }
}

/* ---- rANS. A state is kept in two halves, so that a vector holds 32 lanes and not 16. ---- */

typedef struct {
    __m512i high, low;
} States;

/* Each loop does one stage for every vector, so that the processor sees their work side by side. */
#define EACH_VECTOR(v, count) _Pragma("GCC unroll 4") for (int v = 0; v < (count); v++)

FOR_AVX512 INLINE void load_states(const Coder *coder, int scale, States *states) {
    Word high[MOST_LANES], low[MOST_LANES];
    split_states(coder, scale, high, low);
    EACH_VECTOR(v, 4) states[v] = (States){LOAD(high + 32 * v), LOAD(low + 32 * v)};
}

FOR_AVX512 INLINE void store_states(const States *states, int scale, Coder *coder) {
    Word high[MOST_LANES], low[MOST_LANES];
    EACH_VECTOR(v, 4) STORE(high + 32 * v, states[v].high), STORE(low + 32 * v, states[v].low);
    join_states(high, low, scale, coder);
}

FOR_AVX512 INLINE __m512i load_tags(const Tag *tags) {
    return _mm512_cvtepu8_epi16(_mm256_loadu_si256((const __m256i *)tags));
}

/* For each class, and then again for a "yes". Each inverse is a float, in two halves. */
typedef struct {
    __m512i chance, start, inverse_high, inverse_low;
} Answers;

FOR_AVX512 INLINE Answers answers_of(const Chances *chances) {
    Word chance[32], start[32], high[32], low[32];
    for (int i = 0; i < 32; i++) {
        uint32_t no = chances->no[i % CLASSES], bits;
        chance[i] = i < CLASSES ? no : CERTAIN - no, start[i] = i < CLASSES ? 0 : no;
        memcpy(&bits, &(float){JUST_UNDER_ONE / chance[i]}, 4);
        high[i] = bits >> 16, low[i] = bits;
    }
    return (Answers){LOAD(chance), LOAD(start), LOAD(high), LOAD(low)};
}

/* Whole numbers times floats, rounded down. */
FOR_AVX512 INLINE __m512i times(__m512i x, __m512i inverse) {
    return _mm512_cvttps_epi32(_mm512_mul_ps(_mm512_cvtepi32_ps(x), _mm512_castsi512_ps(inverse)));
}

FOR_AVX512 INLINE States spill(States x, __m512i chance, Word **at) {
    __mmask32 spills = _mm512_cmpge_epu16_mask(x.high, chance);
    unsigned count = _mm_popcnt_u32(spills);
    _mm512_mask_storeu_epi16(*at -= count, _bzhi_u32(-1, count),
                             _mm512_mask_compress_epi16(x.low, spills, x.low));
    return (States){_mm512_mask_sub_epi16(x.high, spills, x.high, x.high),
                    _mm512_mask_mov_epi16(x.low, spills, x.high)};
}

/* Each is right, or one short. */
FOR_AVX512 INLINE __m512i quotients(States x, __m512i given, const Answers *answers) {
    __m512i high = _mm512_permutexvar_epi16(given, answers->inverse_high);
    __m512i low = _mm512_permutexvar_epi16(given, answers->inverse_low);
    return _mm512_packus_epi32(
        times(_mm512_unpacklo_epi16(x.low, x.high), _mm512_unpacklo_epi16(low, high)),
        times(_mm512_unpackhi_epi16(x.low, x.high), _mm512_unpackhi_epi16(low, high)));
}

FOR_AVX512 INLINE States pushed(States x, __m512i whole, __m512i chance, __m512i start) {
    __m512i rest = _mm512_sub_epi16(x.low, _mm512_mullo_epi16(whole, chance));
    __m512i less = _mm512_sub_epi16(rest, chance);
    whole = _mm512_add_epi16(_mm512_add_epi16(whole, ALL16(1)), _mm512_srai_epi16(less, 15));
    rest = _mm512_add_epi16(_mm512_min_epu16(rest, less), start);
    return (States){_mm512_srli_epi16(whole, 1),
                    _mm512_or_si512(_mm512_slli_epi16(whole, 15), rest)};
}

/* One item for each lane of the first `vectors`, which is a constant: so `x` stays in registers. */
FOR_AVX512 INLINE void push_turn(int vectors, States *x, const Tag *tags, const uint64_t *masks,
                                 const Answers *answers, Word **at) {
    __m512i given[4], chance[4], whole[4];
    EACH_VECTOR(v, vectors) {
        __m512i classes = _mm512_and_si512(load_tags(tags + 32 * v), ALL16(CLASSES - 1));
        __mmask32 yes = ((const Mask32 *)masks)[v];
        given[v] = _mm512_mask_add_epi16(classes, yes, classes, ALL16(CLASSES));
        chance[v] = _mm512_permutexvar_epi16(given[v], answers->chance);
    }
    EACH_VECTOR(back, vectors) {
        int v = vectors - 1 - back;
        x[v] = spill(x[v], chance[v], at);
    }
    EACH_VECTOR(v, vectors) whole[v] = quotients(x[v], given[v], answers);
    EACH_VECTOR(v, vectors) {
        __m512i start = _mm512_permutexvar_epi16(given[v], answers->start);
        x[v] = pushed(x[v], whole[v], chance[v], start);
    }
}

FOR_AVX512 static void push(Coder *coder, const Tag *tags, size_t groups, const uint64_t *masks,
                            const Chances *chances) {
    if (coder->lanes == FEW_LANES) { /* They fill only half a vector. */
        avx2_groups.push(coder, tags, groups, masks, chances);
        return;
    }
    const Answers answers = answers_of(chances);
    States x[4];
    load_states(coder, 1, x);
    Word *at = coder->at;
    size_t g = groups, paired = coder->lanes == MOST_LANES ? groups / 2 * 2 : 0;
    while (g > paired) g -= 1, push_turn(2, x, tags + g * GROUP, masks + g, &answers, &at);
    while (g > 0) g -= 2, push_turn(4, x, tags + g * GROUP, masks + g, &answers, &at);
    store_states(x, 1, coder);
    coder->at = at;
}

FOR_AVX512 INLINE __m512i divide(__m512i x, __m512i chance) {
    __m512 inverse = _mm512_div_ps(_mm512_set1_ps(JUST_UNDER_ONE), _mm512_cvtepi32_ps(chance));
    return times(x, _mm512_castps_si512(inverse));
}

/* Twice over, so that a lookup may ignore a tag's depth. */
FOR_AVX512 INLINE __m512i doubled_nos(const Chances *chances) {
    return _mm512_broadcast_i64x4(_mm512_cvtepi32_epi16(_mm512_slli_epi32(LOAD(chances->no), 1)));
}

FOR_AVX512 INLINE void push_bundles_with(int vectors, Coder *coder, const Tag *tags, size_t groups,
                                         const uint64_t *masks, __m512i nos) {
    const size_t turn = turn_groups(coder);
    States x[4];
    load_states(coder, 1, x);
    Word *at = coder->at;
    for (size_t end = groups; end; end -= turn) {
        __m512i shared[4], start[4], chance[4], reserved = ALL16(OUTCOMES);
        EACH_VECTOR(v, vectors) shared[v] = ALL16(CERTAIN - OUTCOMES), start[v] = ALL16(0);
        EACH_ANSWER(k) {
            size_t g = end - turn + k * vectors / 2;
            reserved = _mm512_srli_epi16(reserved, 1);
            EACH_VECTOR(v, vectors) {
                __mmask32 yes = ((const Mask32 *)(masks + g))[v];
                __m512i no = _mm512_permutexvar_epi16(load_tags(tags + g * GROUP + 32 * v), nos);
                __m512i of_no = _mm512_mulhi_epu16(shared[v], no);
                __m512i edge = _mm512_add_epi16(of_no, reserved);
                start[v] = _mm512_mask_add_epi16(start[v], yes, start[v], edge);
                shared[v] = _mm512_mask_sub_epi16(of_no, yes, shared[v], of_no);
            }
        }
        EACH_VECTOR(back, vectors) {
            int v = vectors - 1 - back;
            x[v] = spill(x[v], chance[v] = _mm512_add_epi16(shared[v], ALL16(1)), &at);
        }
        EACH_VECTOR(v, vectors) {
            __m512i first = divide(_mm512_unpacklo_epi16(x[v].low, x[v].high),
                                   _mm512_unpacklo_epi16(chance[v], ALL16(0)));
            __m512i second = divide(_mm512_unpackhi_epi16(x[v].low, x[v].high),
                                    _mm512_unpackhi_epi16(chance[v], ALL16(0)));
            x[v] = pushed(x[v], _mm512_packus_epi32(first, second), chance[v], start[v]);
        }
    }
    store_states(x, 1, coder);
    coder->at = at;
}

FOR_AVX512 static void push_bundles(Coder *coder, const Tag *tags, size_t groups,
                                    const uint64_t *masks, const Chances *chances) {
    const __m512i nos = doubled_nos(chances);
    if (coder->lanes == MANY_LANES) push_bundles_with(2, coder, tags, groups, masks, nos);
    else push_bundles_with(4, coder, tags, groups, masks, nos);
}

/* States and chances are doubled here, which makes the low half the slot, and the high the rest. */
FOR_AVX512 INLINE States advance(States x, __m512i chance, __m512i slot) {
    __m512i product = _mm512_mullo_epi16(x.high, chance);
    /* Both terms are even, so their sum is odd only if it saturates. */
    __m512i carry = _mm512_and_si512(_mm512_adds_epu16(product, slot), ALL16(1));
    return (States){_mm512_add_epi16(_mm512_mulhi_epu16(x.high, chance), carry),
                    _mm512_add_epi16(product, slot)};
}

FOR_AVX512 INLINE States popped(States x, __m512i no, Mask32 *yes) {
    __mmask32 is_yes = *yes = _mm512_cmpge_epu16_mask(x.low, no);
    __m512i slot = _mm512_min_epu16(x.low, _mm512_sub_epi16(x.low, no));
    return advance(x, _mm512_mask_sub_epi16(no, is_yes, ALL16(0), no), slot);
}

FOR_AVX512 INLINE States refill(States x, const Word **at) {
    __mmask32 refills = _mm512_testn_epi16_mask(x.high, x.high);
    __m512i words = LOAD(*at);
    words = _mm512_mask_expand_epi16(words, refills, words);
    *at += _mm_popcnt_u32(refills);
    return (States){_mm512_mask_add_epi16(x.high, refills, x.low, _mm512_srli_epi16(words, 15)),
                    _mm512_mask_add_epi16(x.low, refills, words, words)};
}

FOR_AVX512 INLINE void pop_turn(int vectors, States *x, const Tag *tags, uint64_t *masks,
                                __m512i nos, const Word **at) {
    EACH_VECTOR(v, vectors) {
        __m512i no = _mm512_permutexvar_epi16(load_tags(tags + 32 * v), nos);
        x[v] = popped(x[v], no, (Mask32 *)masks + v);
    }
    EACH_VECTOR(v, vectors) x[v] = refill(x[v], at);
}

/* The few lanes fit in one vector with their states whole, and each turn then has fewer steps. */
FOR_AVX512 static bool pop_few(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                               const Chances *chances, const Word *end) {
    const __m512i nos = LOAD(chances->no);
    __m512i x = LOAD(coder->states);
    Word *at = coder->at;
    for (size_t i = 0; i < 4 * groups && at <= end; i++) {
        if (i % 4 == 0) warm(coder, i / 4);
        __m512i classes = _mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)tags + i));
        __m512i no = _mm512_permutexvar_epi32(classes, nos);
        __m512i slot = _mm512_and_si512(x, ALL(CERTAIN - 1));
        __mmask16 yes = ((Mask16 *)masks)[i] = _mm512_cmpge_epu32_mask(slot, no);
        __m512i scaled = _mm512_mullo_epi32(_mm512_srli_epi32(x, CHANCE_BITS), no);
        x = _mm512_mask_sub_epi32(_mm512_add_epi32(scaled, slot), yes, _mm512_sub_epi32(x, no),
                                  scaled);

        __mmask16 refills = _mm512_cmplt_epu32_mask(x, ALL(STATE_FLOOR));
        __m512i words = _mm512_cvtepu16_epi32(_mm256_loadu_si256((const __m256i *)at));
        words = _mm512_mask_expand_epi32(words, refills, words);
        at += _mm_popcnt_u32(refills);
        x = _mm512_mask_or_epi32(x, refills, _mm512_slli_epi32(x, 16), words);
    }
    STORE(coder->states, x);
    coder->at = at;
    return at <= end;
}

FOR_AVX512 static bool pop(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                           const Chances *chances, const Word *end) {
    if (coder->lanes == FEW_LANES) return pop_few(coder, tags, groups, masks, chances, end);
    const __m512i nos = doubled_nos(chances);
    States x[4];
    load_states(coder, 2, x);
    const Word *at = coder->at;
    size_t g = 0, paired = coder->lanes == MOST_LANES ? groups / 2 * 2 : 0;
    for (; g < paired && at <= end; g += 2)
        warm(coder, g), warm(coder, g + 1), pop_turn(4, x, tags + g * GROUP, masks + g, nos, &at);
    for (; g < groups && at <= end; g += 1)
        warm(coder, g), pop_turn(2, x, tags + g * GROUP, masks + g, nos, &at);
    store_states(x, 2, coder);
    coder->at = (Word *)at;
    return at <= end;
}

FOR_AVX512 INLINE bool pop_bundles_with(int vectors, Coder *coder, const Tag *tags, size_t groups,
                                        uint64_t *masks, __m512i nos, const Word *end) {
    const size_t turn = turn_groups(coder);
    States x[4];
    load_states(coder, 2, x);
    const Word *at = coder->at;
    for (size_t first = 0; first < groups && at <= end; first += turn) {
        __m512i shared[4], slot[4], reserved = ALL16(OUTCOMES);
        EACH_VECTOR(v, vectors) {
            shared[v] = ALL16(CERTAIN - OUTCOMES), slot[v] = _mm512_srli_epi16(x[v].low, 1);
        }
        EACH_ANSWER(k) {
            size_t g = first + k * vectors / 2;
            reserved = _mm512_srli_epi16(reserved, 1);
            EACH_VECTOR(v, vectors) {
                if (v % 2 == 0) warm(coder, g + v / 2);
                __m512i no = _mm512_permutexvar_epi16(load_tags(tags + g * GROUP + 32 * v), nos);
                __m512i of_no = _mm512_mulhi_epu16(shared[v], no);
                __m512i past = _mm512_sub_epi16(slot[v], reserved);
                __mmask32 yes = ((Mask32 *)(masks + g))[v] = _mm512_cmpge_epi16_mask(past, of_no);
                slot[v] = _mm512_mask_sub_epi16(slot[v], yes, past, of_no);
                shared[v] = _mm512_mask_sub_epi16(of_no, yes, shared[v], of_no);
            }
        }
        EACH_VECTOR(v, vectors) {
            __m512i chance = _mm512_add_epi16(shared[v], ALL16(1));
            x[v] = advance(x[v], _mm512_slli_epi16(chance, 1), _mm512_slli_epi16(slot[v], 1));
        }
        EACH_VECTOR(v, vectors) x[v] = refill(x[v], &at);
    }
    store_states(x, 2, coder);
    coder->at = (Word *)at;
    return at <= end;
}

FOR_AVX512 static bool pop_bundles(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                                   const Chances *chances, const Word *end) {
    const __m512i nos = doubled_nos(chances);
    if (coder->lanes == MANY_LANES) return pop_bundles_with(2, coder, tags, groups, masks, nos, end);
    return pop_bundles_with(4, coder, tags, groups, masks, nos, end);
}

/* ---- Extras ---- */

/* Twice over, so that a lookup may ignore a tag's depth. */
FOR_AVX512 INLINE __m512i load_shifts(const Buckets *buckets) {
    __m128i shifts = _mm_loadu_si128((const __m128i *)buckets->shifts);
    return _mm512_cvtepu8_epi16(_mm256_broadcastsi128_si256(shifts));
}

/* What `Buckets.of` holds, for 32 tags. Returns the widths. */
FOR_AVX512 INLINE __m512i describe(__m512i depth, __m512i shift, __m512i *first) {
    __mmask32 doubles = _mm512_cmpgt_epu16_mask(depth, ALL16(4));
    __m512i width = _mm512_mask_add_epi16(shift, doubles, shift, _mm512_sub_epi16(depth, ALL16(3)));
    width = _mm512_mask_min_epu16(ALL16(16), _mm512_cmplt_epu16_mask(depth, ALL16(MAX_DEPTH)),
                                  width, ALL16(16));
    __m512i lead = _mm512_mask_mov_epi16(_mm512_sub_epi16(depth, ALL16(1)), doubles, ALL16(1));
    *first = _mm512_sllv_epi16(lead, width);
    return width;
}

/* Of words above zero. */
FOR_AVX512 INLINE __m512i leading_zeros(__m512i words) {
    return _mm512_or_si512(_mm512_lzcnt_epi32(_mm512_slli_epi32(words, 16)),
                           _mm512_slli_epi32(_mm512_lzcnt_epi32(words), 16));
}

/* Joins neighbours in pairs and then in fours, which leaves 8 writes where there were 32. */
FOR_AVX512 INLINE void put_words(BitWriter *to, __m512i values, __m512i widths) {
    __m512i low_widths = _mm512_and_si512(widths, ALL(0xFFFF));
    values = _mm512_or_si512(_mm512_and_si512(values, ALL(0xFFFF)),
                             _mm512_sllv_epi32(_mm512_srli_epi32(values, 16), low_widths));
    widths = _mm512_madd_epi16(widths, ALL16(1));
    low_widths = _mm512_maskz_mov_epi32(0x5555, widths);
    uint64_t fours[8], four_widths[8];
    STORE(fours, _mm512_or_si512(_mm512_maskz_mov_epi32(0x5555, values),
                                 _mm512_sllv_epi64(_mm512_srli_epi64(values, 32), low_widths)));
    STORE(four_widths, _mm512_add_epi64(low_widths, _mm512_srli_epi64(widths, 32)));
    for (int i = 0; i < 8; i++) {
        if (__builtin_expect(four_widths[i] > 56, 0)) {
            put_bits(to, (uint32_t)fours[i], 32);
            fours[i] >>= 32, four_widths[i] -= 32;
        }
        put_bits(to, fours[i], four_widths[i]);
    }
}

FOR_AVX512 static void split(const Word *steps, size_t count, const Buckets *buckets, Tag *tags,
                             BitWriter *extras) {
    const __m512i shifts = load_shifts(buckets), one = ALL16(1);
    BitWriter to = *extras;
    for (; count >= 32; count -= 32, steps += 32, tags += 32) {
        __m512i step = LOAD(steps), classes = load_tags(tags), first;
        __m512i zigzag =
            _mm512_xor_si512(_mm512_add_epi16(step, step), _mm512_srai_epi16(step, 15));
        __m512i folded = _mm512_sub_epi16(zigzag, one);
        __m512i shift = _mm512_permutexvar_epi16(classes, shifts);
        __m512i size = _mm512_srlv_epi16(folded, shift);
        __m512i depth = _mm512_sub_epi16(ALL16(18), leading_zeros(_mm512_or_si512(size, one)));
        depth = _mm512_min_epu16(_mm512_min_epu16(depth, ALL16(MAX_DEPTH)),
                                 _mm512_add_epi16(size, one));
        __m512i tag = _mm512_or_si512(classes, _mm512_slli_epi16(depth, 4));
        _mm256_storeu_si256((__m256i *)tags, _mm512_cvtepi16_epi8(tag));
        __m512i widths = describe(depth, shift, &first);
        put_words(&to, _mm512_sub_epi16(folded, first), widths);
    }
    *extras = to;
    split_steps(steps, count, buckets, tags, extras);
}

FOR_AVX512 INLINE __m512i running_sums(__m512i words) {
    const __m512i zero = _mm512_setzero_si512();
    words = _mm512_add_epi16(words, _mm512_slli_epi64(words, 16));
    words = _mm512_add_epi16(words, _mm512_slli_epi64(words, 32));
    __m512i fours = _mm512_shufflehi_epi16(_mm512_shufflelo_epi16(words, 0xFF), 0xFF);
    fours = _mm512_alignr_epi64(fours, zero, 7);
    fours = _mm512_add_epi16(fours, _mm512_alignr_epi64(fours, zero, 7));
    fours = _mm512_add_epi16(fours, _mm512_alignr_epi64(fours, zero, 6));
    fours = _mm512_add_epi16(fours, _mm512_alignr_epi64(fours, zero, 4));
    return _mm512_add_epi16(words, fours);
}

FOR_AVX512 static void join(const Tag *tags, size_t count, const Buckets *buckets,
                            BitReader *extras, Word *steps) {
    const __m512i shifts = load_shifts(buckets), one = ALL16(1);
    BitReader from = *extras;
    for (; count >= 32; count -= 32, tags += 32, steps += 32) {
        __m512i tag = load_tags(tags), shift = _mm512_permutexvar_epi16(tag, shifts), first;
        __m512i widths = describe(_mm512_srli_epi16(tag, 4), shift, &first);
        __m512i ends = running_sums(widths);
        /* Each value starts in one of the next 32 words, and may run on into the one after. */
        __m512i starts = _mm512_add_epi16(_mm512_sub_epi16(ends, widths), ALL16(from.bits % 8));
        __m512i places = _mm512_srli_epi16(starts, 4);
        const byte *at = from.start + from.bits / 8;
        __m512i bits = _mm512_shrdv_epi16(_mm512_permutexvar_epi16(places, LOAD(at)),
                                          _mm512_permutexvar_epi16(places, LOAD(at + 2)), starts);
        from.bits += _mm_extract_epi16(_mm512_extracti32x4_epi32(ends, 3), 7);
        bits = _mm512_andnot_si512(_mm512_sllv_epi16(ALL16(-1), widths), bits);
        __m512i zigzag = _mm512_add_epi16(_mm512_add_epi16(first, one), bits);
        __m512i sign = _mm512_srai_epi16(_mm512_slli_epi16(zigzag, 15), 15);
        STORE(steps, _mm512_xor_si512(_mm512_srli_epi16(zigzag, 1), sign));
    }
    *extras = from;
    join_steps(tags, count, buckets, extras, steps);
}

const Groups avx512_groups = {
    classify, differ, step, mark, keep, restore, list,
    push, pop, push_bundles, pop_bundles, split, join};
#endif
