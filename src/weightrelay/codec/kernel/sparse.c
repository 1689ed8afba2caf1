#include "sparse.h"

#include "bits.h"

#define MOST_CHANGES 2048 /* With more, a coding that has tables wins. */
#define GAP_WIDTH_BITS 5
#define STEP_WIDTH_BITS 6

typedef struct {
    unsigned width;    /* of a value's plain, low bits: at most 63 */
    bool has_quotient; /* whether the rest comes before those, as that many zeros and a one */
} Code;

/* ---- Encoding ---- */

/* Adds the size of the values, in the best code for them, to `bits`. */
static Code choose(const uint64_t *values, size_t count, bool may_be_plain, size_t *bits) {
    uint64_t any = 0;
    for (size_t i = 0; i < count; i++) any |= values[i];
    unsigned widest = any ? 64 - __builtin_clzll(any) : 0;
    Code best = {widest, !may_be_plain};
    size_t least = widest < 64 ? count * (widest + best.has_quotient) : SIZE_MAX, last = SIZE_MAX;
    /* The size falls and then rises, so the search ends long before a sum could overflow. */
    for (unsigned width = widest; width--;) {
        size_t size = count * (width + 1);
        for (size_t i = 0; i < count; i++) size += values[i] >> width;
        if (size > last) break;
        if (size < least) least = size, best = (Code){width, true};
        last = size;
    }
    *bits += least;
    return best;
}

static void put_value(BitWriter *to, Code code, uint64_t value) {
    if (code.has_quotient) {
        uint64_t zeros = value >> code.width;
        for (; zeros > 32; zeros -= 32) put_bits(to, 0, 32);
        put_bits(to, 1ull << zeros, zeros + 1);
    }
    value &= (1ull << code.width) - 1;
    put_bits(to, (uint32_t)value, code.width < 32 ? code.width : 32);
    if (code.width > 32) put_bits(to, value >> 32, code.width - 32);
}

size_t write_sparse(const Sparse *changes, byte *start, size_t limit_bytes) {
    if (changes->count > MOST_CHANGES) return 0;
    uint64_t gaps[MOST_CHANGES + 1], steps[MOST_CHANGES + 1];
    size_t count = 0, left = changes->word_count, bits = GAP_WIDTH_BITS + STEP_WIDTH_BITS + 1;
    for (size_t i = 0, gap = 0; i < changes->gap_bytes; i++) {
        gap += changes->gaps[i];
        if (changes->gaps[i] == SKIP) continue;
        uint64_t step = 0;
        memcpy(&step, changes->steps + count * changes->word_bytes, changes->word_bytes);
        gaps[count] = gap, steps[count++] = step - 1, left -= gap + 1, gap = 0;
    }
    gaps[count] = left, steps[count] = 0;
    Code gap_code = choose(gaps, count + 1, false, &bits);
    Code step_code = choose(steps, count, true, &bits);
    if ((bits + 7) / 8 >= limit_bytes) return 0;

    BitWriter to = {.at = start};
    put_bits(&to, gap_code.width, GAP_WIDTH_BITS);
    put_bits(&to, step_code.width, STEP_WIDTH_BITS);
    put_bits(&to, step_code.has_quotient, 1);
    for (size_t i = 0; i < count; i++)
        put_value(&to, gap_code, gaps[i]), put_value(&to, step_code, steps[i]);
    put_value(&to, gap_code, left);
    return end_of_bits(&to) - start;
}

/* ---- Decoding ---- */

/* Unlike a BitReader, it needs no slack. Past its end it reads zeros. */
typedef struct {
    const byte *start;
    size_t size_bytes, bits;
} Source;

static uint64_t take_up_to_32(Source *from, unsigned width) {
    uint64_t window = 0;
    size_t at = from->bits / 8;
    if (at + 8 <= from->size_bytes) memcpy(&window, from->start + at, 8);
    else if (at < from->size_bytes) memcpy(&window, from->start + at, from->size_bytes - at);
    window >>= from->bits % 8, from->bits += width;
    return window & ((1ull << width) - 1);
}

static bool take_value(Source *from, Code code, uint64_t *value) {
    uint64_t quotient = 0;
    for (; code.has_quotient && !take_up_to_32(from, 1); quotient++)
        if (from->bits > 8 * from->size_bytes) return false;
    *value = quotient << code.width | take_up_to_32(from, code.width < 32 ? code.width : 32);
    if (code.width > 32) *value |= take_up_to_32(from, code.width - 32) << 32;
    return from->bits <= 8 * from->size_bytes && *value >> code.width == quotient;
}

bool read_sparse(Reader coded, Sparse *changes) {
    Source from = {coded.at, coded.end - coded.at, 0};
    Code gap_code = {take_up_to_32(&from, GAP_WIDTH_BITS), true};
    Code step_code = {take_up_to_32(&from, STEP_WIDTH_BITS), false};
    step_code.has_quotient = take_up_to_32(&from, 1);
    changes->gap_bytes = changes->count = 0;
    for (uint64_t left = changes->word_count, gap, step;;) {
        if (!take_value(&from, gap_code, &gap) || gap > left) return false;
        if (gap == left) return (from.bits + 7) / 8 == from.size_bytes;
        if (!take_value(&from, step_code, &step)) return false;
        left -= gap + 1, step++;
        for (; gap >= SKIP; gap -= SKIP) changes->gaps[changes->gap_bytes++] = SKIP;
        changes->gaps[changes->gap_bytes++] = gap;
        memcpy(changes->steps + changes->count++ * changes->word_bytes, &step, changes->word_bytes);
    }
}
