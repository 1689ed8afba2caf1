/* Rice codes, which need no tables. See docs/format.md. */

#pragma once

#include "bits.h"

typedef struct {
    unsigned width;    /* of a value's plain, low bits: at most 63 */
    bool has_quotient; /* whether the rest comes before those, as that many zeros and a one */
} Code;

/* ---- Encoding ---- */

/* Adds the size of the values, in the best code for them, to `bits`. */
ALWAYS_INLINE Code choose(const uint64_t *values, size_t count, bool may_be_plain, size_t *bits) {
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

ALWAYS_INLINE void put_value(BitWriter *to, Code code, uint64_t value) {
    if (code.has_quotient) {
        uint64_t zeros = value >> code.width;
        for (; zeros > 32; zeros -= 32) put_bits(to, 0, 32);
        put_bits(to, 1ull << zeros, zeros + 1);
    }
    value &= (1ull << code.width) - 1;
    put_bits(to, (uint32_t)value, code.width < 32 ? code.width : 32);
    if (code.width > 32) put_bits(to, value >> 32, code.width - 32);
}

/* ---- Decoding ---- */

/* Unlike a BitReader, it needs no slack. Past its end it reads zeros. */
typedef struct {
    const byte *start;
    size_t size_bytes, bits;
} Source;

/* The next 57 bits at least. */
static inline uint64_t peek(const Source *from) {
    uint64_t window = 0;
    size_t at = from->bits / 8;
    if (at + 8 <= from->size_bytes) memcpy(&window, from->start + at, 8);
    else
        for (size_t i = at; i < from->size_bytes; i++)
            window |= (uint64_t)from->start[i] << 8 * (i - at);
    return window >> from->bits % 8;
}

static inline uint64_t take_up_to_32(Source *from, unsigned width) {
    uint64_t value = peek(from) & ((1ull << width) - 1);
    return from->bits += width, value;
}

ALWAYS_INLINE bool take_value(Source *from, Code code, uint64_t *value) {
    uint64_t quotient = 0;
    if (code.has_quotient) {
        uint32_t window;
        for (; !(window = peek(from)); quotient += 32, from->bits += 32)
            if (from->bits > 8 * from->size_bytes) return false;
        quotient += __builtin_ctz(window), from->bits += __builtin_ctz(window) + 1;
    }
    *value = quotient << code.width | take_up_to_32(from, code.width < 32 ? code.width : 32);
    if (code.width > 32) *value |= take_up_to_32(from, code.width - 32) << 32;
    return from->bits <= 8 * from->size_bytes && *value >> code.width == quotient;
}
