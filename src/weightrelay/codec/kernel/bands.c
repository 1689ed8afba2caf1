#include "bands.h"

#include "vectors.h"

#define WIDTH_BITS 5
#define STEP_WIDTH_BITS 4
#define STRIP_GROUPS (STRIP_BYTES / 64)
#define NOWHERE UINT32_MAX
#define AHEAD_BYTES 2048
#define ones __builtin_popcountll

/* ---- What each instruction set does in its own way, for 64 words ---- */

typedef uint64_t BitOf(const byte *words, int bit);
typedef uint64_t Differing(const byte *a, const byte *b);
/* The place of the bit that has `index` others set below it. */
typedef unsigned Select(uint64_t mask, unsigned index);

VECTOR_INLINE Bytes sixteen(const byte *words) {
    Bytes vector;
    return memcpy(&vector, words, 16), vector;
}

FOR_PORTABLE static inline uint64_t bit_portable(const byte *words, int bit) {
    uint64_t mask = 0;
    for (int i = 0; i < 64; i += 16)
        mask |= (uint64_t)bits_of((Bytes)((sixteen(words + i) & (byte)(1 << bit)) == 0)) << i;
    return ~mask;
}

FOR_PORTABLE static inline uint64_t differing_portable(const byte *a, const byte *b) {
    uint64_t mask = 0;
    for (int i = 0; i < 64; i += 16)
        mask |= (uint64_t)bits_of((Bytes)(sixteen(a + i) == sixteen(b + i))) << i;
    return ~mask;
}

FOR_PORTABLE static inline unsigned select_portable(uint64_t mask, unsigned index) {
    while (index--) mask &= mask - 1;
    return __builtin_ctzll(mask);
}

#if HAS_X86
#include <immintrin.h>

#define HALF(words, i) _mm256_loadu_si256((const __m256i *)(words) + i)
#define TOP_BITS(low, high)                                                                        \
    ((uint32_t)_mm256_movemask_epi8(low) | (uint64_t)_mm256_movemask_epi8(high) << 32)

FOR_AVX2 static inline uint64_t bit_avx2(const byte *words, int bit) {
    return TOP_BITS(_mm256_slli_epi16(HALF(words, 0), 7 - bit),
                    _mm256_slli_epi16(HALF(words, 1), 7 - bit));
}

FOR_AVX2 static inline uint64_t differing_avx2(const byte *a, const byte *b) {
    return ~TOP_BITS(_mm256_cmpeq_epi8(HALF(a, 0), HALF(b, 0)),
                     _mm256_cmpeq_epi8(HALF(a, 1), HALF(b, 1)));
}

FOR_AVX2 static inline unsigned select_avx2(uint64_t mask, unsigned index) {
    return __builtin_ctzll(_pdep_u64(1ull << index, mask));
}

FOR_AVX512 static inline uint64_t bit_avx512(const byte *words, int bit) {
    return _mm512_test_epi8_mask(_mm512_loadu_si512(words), _mm512_set1_epi8(1 << bit));
}

FOR_AVX512 static inline uint64_t differing_avx512(const byte *a, const byte *b) {
    return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(a), _mm512_loadu_si512(b));
}

#define select_avx512 select_avx2
#endif

/* ---- Counting ---- */

ALWAYS_INLINE BandBits band_bits(const byte *words, BitOf *bit_of) {
    return (BandBits){bit_of(words, 4), bit_of(words, 5), bit_of(words, 6)};
}

/* Which of the 64 words are of this band, or of each in a vector of bands. */
#define OF_BAND(bits, band)                                                                        \
    (((long long)(bits).low ^ ((band & 1) - 1)) & ((long long)(bits).high ^ ((band >> 2) - 1)) &   \
     ((long long)(bits).middle ^ ((band >> 1 & 1) - 1)))

ALWAYS_INLINE uint64_t of_band(BandBits bits, long long band) { return OF_BAND(bits, band); }

/* Item i of a tally counts the words whose band has at least the bits of i. That takes fewer
 * operations than counting each band. Item 0 is left to the caller. */
ALWAYS_INLINE void add_to_tally(uint32_t *tally, BandBits it) {
    tally[1] += ones(it.low), tally[2] += ones(it.middle), tally[3] += ones(it.low & it.middle);
    tally[4] += ones(it.high), tally[5] += ones(it.low & it.high);
    tally[6] += ones(it.middle & it.high), tally[7] += ones(it.low & it.middle & it.high);
}

ALWAYS_INLINE void count_bands(const uint32_t *tally, uint32_t *counts) {
    uint32_t even[4] = {tally[0] - tally[1], tally[2] - tally[3], tally[4] - tally[5],
                        tally[6] - tally[7]};
    counts[7] = tally[7], counts[5] = tally[5] - tally[7], counts[3] = tally[3] - tally[7];
    counts[6] = even[3], counts[4] = even[2] - even[3], counts[2] = even[1] - even[3];
    counts[1] = tally[1] - tally[3] - counts[5], counts[0] = even[0] - even[1] - counts[4];
}

/* Numbers the values in order, so that a step across zero is small too. It undoes itself. */
static inline byte ordinal(byte word) { return word ^ (word >> 7) * 0x7F; }

/* ---- Encoding ---- */

void begin_bands(Bands *work) {
    memset(work->tally, 0, sizeof work->tally);
    work->changes[work->count = 0].place = NOWHERE;
}

ALWAYS_INLINE bool compare_groups(Bands *work, const byte *base, const byte *new, size_t size,
                               BitOf *bit_of, Differing *differing) {
    uint32_t tally[BANDS], counts[BANDS];
    for (int i = 0; i < BANDS; i++) tally[i] = work->tally[i];
    for (const byte *end = base + size; base < end; base += 64, new += 64, tally[0] += 64) {
        BandBits bits = band_bits(base, bit_of);
        uint64_t changed = differing(base, new);
        if (__builtin_expect(changed != 0, 0)) {
            Change *to = work->changes + work->count;
            if ((work->count += ones(changed)) > MOST_LISTED) return false;
            for (count_bands(tally, counts); changed; changed &= changed - 1) {
                unsigned i = __builtin_ctzll(changed), band = base[i] >> 4 & 7;
                byte step = ordinal(new[i]) - ordinal(base[i]);
                *to++ = (Change){tally[0] + i, (byte)((step << 1 ^ -(step >> 7)) - 1), band,
                                 counts[band] + ones(of_band(bits, band) & ((1ull << i) - 1))};
            }
        }
        add_to_tally(tally, bits);
    }
    for (int i = 0; i < BANDS; i++) work->tally[i] = tally[i];
    return work->changes[work->count].place = NOWHERE, true;
}

const Change *changes_from(const Bands *work, size_t place) {
    const Change *first = work->changes;
    for (size_t count = work->count + 1; count > 1; count -= count / 2)
        first += first[count / 2 - 1].place < place ? count / 2 : 0;
    return first;
}

ALWAYS_INLINE size_t plan(Bands *work) {
    uint32_t ends[BANDS] = {0}, passed[BANDS] = {0}, *starts = work->starts;
    size_t count = work->count, bits = 0;
    for (size_t i = 0; i < count; i++) ends[work->changes[i].band]++;
    starts[0] = 0;
    for (int band = 0; band < BANDS; band++)
        starts[band + 1] = starts[band] + ends[band], ends[band] = starts[band];
    for (size_t i = 0; i < count; i++) {
        Change it = work->changes[i];
        work->gaps[ends[it.band]] = it.index - passed[it.band], passed[it.band] = it.index + 1;
        work->steps[ends[it.band]++] = it.step;
    }
    for (int band = 0; band < BANDS; band++) {
        size_t start = starts[band], own = ends[band] - start;
        bits += 2 * bit_length(own + 1) - 1 + (own ? WIDTH_BITS + STEP_WIDTH_BITS + 1 : 0);
        work->gap_codes[band] = choose(work->gaps + start, own, false, &bits);
        work->step_codes[band] = choose(work->steps + start, own, true, &bits);
    }
    return (bits + 7) / 8;
}

ALWAYS_INLINE size_t write_lists(const Bands *work, byte *start) {
    BitWriter to = {.at = start};
    for (int band = 0; band < BANDS; band++) {
        size_t first = work->starts[band], end = work->starts[band + 1];
        unsigned width = bit_length(end - first + 1) - 1;
        put_bits(&to, 1 << width, width + 1), put_bits(&to, end - first + 1 - (1 << width), width);
        if (first == end) continue;
        Code gap_code = {work->gap_codes[band].width & 31, true};
        Code step_code = work->step_codes[band];
        put_bits(&to, gap_code.width, WIDTH_BITS), put_bits(&to, step_code.width, STEP_WIDTH_BITS);
        put_bits(&to, step_code.has_quotient, 1);
        for (size_t i = first; i < end; i++)
            put_value(&to, gap_code, work->gaps[i]), put_value(&to, step_code, work->steps[i]);
    }
    return end_of_bits(&to) - start;
}

/* ---- Decoding ---- */

/* Adds a strip's words to each band's count. */
typedef void CountStrip(const BandBits *strip, const uint32_t *before, uint32_t *after);

ALWAYS_INLINE void count_portable(const BandBits *strip, const uint32_t *before, uint32_t *after) {
    uint32_t tally[BANDS] = {STRIP_BYTES}, counts[BANDS];
    for (int i = 0; i < STRIP_GROUPS; i++) add_to_tally(tally, strip[i]);
    count_bands(tally, counts);
    for (int i = 0; i < BANDS; i++) after[i] = before[i] + counts[i];
}

#if HAS_X86
#define count_avx2 count_portable

/* A lane for each band. */
FOR_AVX512 static inline void count_avx512(const BandBits *strip, const uint32_t *before,
                                           uint32_t *after) {
    const __m512i band = {0, 1, 2, 3, 4, 5, 6, 7};
    __m512i counts = {0};
    for (const BandBits *it = strip; it < strip + STRIP_GROUPS; it++)
        counts += _mm512_popcnt_epi64(OF_BAND(*it, band));
    __m256i sums = _mm256_add_epi32(HALF(before, 0), _mm512_cvtepi64_epi32(counts));
    _mm256_storeu_si256((__m256i *)after, sums);
}
#endif

/* The base may be shared memory, so places are found from these bits, and never from it again. */
ALWAYS_INLINE void index_base(Bands *work, const byte *base, size_t size, BitOf *bit_of,
                              CountStrip *count) {
    size_t strips = (size + STRIP_BYTES - 1) / STRIP_BYTES, whole = size / 64;
    byte padded[STRIP_BYTES] = {0};
    memcpy(padded, base + 64 * whole, size % 64);
    for (size_t i = 0; i < whole; i++) {
        __builtin_prefetch((const void *)((uintptr_t)base + 64 * i + AHEAD_BYTES));
        work->bits[i] = band_bits(base + 64 * i, bit_of);
    }
    for (size_t i = whole; i < strips * STRIP_GROUPS; i++)
        work->bits[i] = band_bits(padded + 64 * (i - whole), bit_of);
    uint32_t *before = memset(work->before, 0, BANDS * sizeof *before);
    for (size_t i = 0; i < strips; i++, before += BANDS)
        count(work->bits + i * STRIP_GROUPS, before, before + BANDS);
    before[0] -= -size % STRIP_BYTES; /* the padding */
}

/* Within a strip that has more than `index` words of the band. A branch would be mispredicted. */
ALWAYS_INLINE unsigned place_in(const BandBits *strip, int band, unsigned index, Select *select) {
    unsigned before[STRIP_GROUPS], group = 0;
    for (unsigned i = 0, passed = 0; i < STRIP_GROUPS; passed += ones(of_band(strip[i++], band)))
        before[i] = passed, group += i && passed <= index;
    return 64 * group + select(of_band(strip[group], band), index - before[group]);
}

ALWAYS_INLINE bool read_lists(Bands *work, size_t size, Reader coded, Select *select) {
    Source from = {coded.at, coded.end - coded.at, 0};
    size_t room = MOST_LISTED, strips = (size + STRIP_BYTES - 1) / STRIP_BYTES;
    Change *to = work->changes;
    for (int band = 0; band < BANDS; band++, to++->place = NOWHERE) {
        work->starts[band] = to - work->changes;
        uint64_t width, gap, step;
        if (!take_value(&from, (Code){0, true}, &width) || width > 30) return false;
        size_t count = (1 << width) + take_up_to_32(&from, width) - 1;
        if (count > room) return false;
        if (count == 0) continue;
        room -= count;
        Code gap_code = {take_up_to_32(&from, WIDTH_BITS), true};
        Code step_code = {take_up_to_32(&from, STEP_WIDTH_BITS), false};
        step_code.has_quotient = take_up_to_32(&from, 1);
        const uint32_t *before = work->before + band;
        for (size_t index = 0, strip = 0, all = before[strips * BANDS]; count--; index++) {
            if (!take_value(&from, gap_code, &gap) || gap >= all - index) return false;
            if (!take_value(&from, step_code, &step) || ++step > UINT8_MAX) return false;
            for (index += gap; before[(strip + 1) * BANDS] <= index;) strip++;
            const BandBits *bits = work->bits + strip * STRIP_GROUPS;
            unsigned place = place_in(bits, band, index - before[strip * BANDS], select);
            *to++ = (Change){strip * STRIP_BYTES + place, (byte)(step >> 1 ^ -(step & 1)), 0, 0};
        }
    }
    return (from.bits + 7) / 8 == from.size_bytes;
}

void step_bytes(Bands *work, const byte *base, size_t start, size_t size, byte *out) {
    if (out != base + start) memmove(out, base + start, size);
    for (int band = 0; band < BANDS; band++) {
        const Change *it = work->changes + work->starts[band];
        for (; it->place < start + size; it++)
            out[it->place - start] = ordinal(ordinal(out[it->place - start]) + it->step);
        work->starts[band] = it - work->changes;
    }
}

/* ---- Each instruction set gets its own copy of the loops ---- */

#define LOOPS(set, target)                                                                         \
    target static bool compare_##set(Bands *it, const byte *base, const byte *new, size_t size) {  \
        return compare_groups(it, base, new, size, bit_##set, differing_##set);                    \
    }                                                                                              \
    target static size_t plan_##set(Bands *work) { return plan(work); }                            \
    target static size_t write_##set(const Bands *it, byte *to) { return write_lists(it, to); }    \
    target static bool read_##set(Bands *work, const byte *base, size_t size, Reader coded) {      \
        index_base(work, base, size, bit_##set, count_##set);                                      \
        return read_lists(work, size, coded, select_##set);                                        \
    }

LOOPS(portable, FOR_PORTABLE)
#if HAS_X86
LOOPS(avx2, FOR_AVX2)
LOOPS(avx512, FOR_AVX512)
#endif

bool compare_bytes(Bands *work, const byte *base, const byte *new, size_t size) {
    size_t left = size % 64, whole = size - left;
    if (!FOR_THIS_ISA(compare)(work, base, new, whole)) return false;
    if (left == 0) return true;
    byte padded[2][64] = {{0}};
    memcpy(padded[0], base + whole, left), memcpy(padded[1], new + whole, left);
    return compare_portable(work, padded[0], padded[1], 64);
}

size_t plan_bands(Bands *work) { return FOR_THIS_ISA(plan)(work); }

size_t write_bands(const Bands *work, byte *start) { return FOR_THIS_ISA(write)(work, start); }

bool read_bands(Bands *work, const byte *base, size_t size, Reader coded) {
    return FOR_THIS_ISA(read)(work, base, size, coded);
}
