/* Vectors of 128 bits, for processors without AVX2. Compilers know how to add, compare and
 * interleave them. The few other operations are spelled out for SSE, for NEON, and in plain C. */

#pragma once

#include "bytes.h"
#include "isa.h"

typedef uint8_t Bytes __attribute__((vector_size(16)));
typedef uint16_t Shorts __attribute__((vector_size(16)));

#define VECTOR_INLINE FOR_PORTABLE static inline __attribute__((always_inline))

/* Picks from the items of `a` and then `b`. */
#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (__typeof__(a)){__VA_ARGS__})
#endif

#if defined(__aarch64__) && defined(__ARM_NEON)
#define HAS_NEON 1
#else
#define HAS_NEON 0
#endif

/* Puts a vector in a register, and hides from the compiler where it came from. */
#if HAS_X86
#define HOLD(vector) ({ __asm__("" : "+v"(vector)); })
#elif HAS_NEON
#define HOLD(vector) ({ __asm__("" : "+w"(vector)); })
#else
#define HOLD(vector) ({ __asm__("" : "+m"(vector)); })
#endif

#define NO_PLACE 0x80

/* The byte of `table` at each place, which is below 16, or zero for NO_PLACE. */
VECTOR_INLINE Bytes look_up(Bytes table, Bytes places);

/* One bit for each flag, which is all ones or all zeros. */
VECTOR_INLINE unsigned bits_of(Bytes flags);

/* Signed words to signed bytes, held within their range. */
VECTOR_INLINE Bytes narrow(Shorts first, Shorts second);

/* The upper half of each product. */
VECTOR_INLINE Shorts multiply_high(Shorts a, Shorts b);

VECTOR_INLINE Shorts least(Shorts a, Shorts b);

/* Of words below 32,768. */
VECTOR_INLINE Shorts distance(Shorts a, Shorts b);

#if HAS_X86
#include <smmintrin.h>

VECTOR_INLINE Shorts least(Shorts a, Shorts b) {
    return (Shorts)_mm_min_epu16((__m128i)a, (__m128i)b);
}

VECTOR_INLINE Shorts distance(Shorts a, Shorts b) {
    return (Shorts)_mm_abs_epi16((__m128i)(a - b));
}

VECTOR_INLINE Bytes look_up(Bytes table, Bytes places) {
    return (Bytes)_mm_shuffle_epi8((__m128i)table, (__m128i)places);
}

VECTOR_INLINE unsigned bits_of(Bytes flags) { return _mm_movemask_epi8((__m128i)flags); }

VECTOR_INLINE Bytes narrow(Shorts first, Shorts second) {
    return (Bytes)_mm_packs_epi16((__m128i)first, (__m128i)second);
}

VECTOR_INLINE Shorts multiply_high(Shorts a, Shorts b) {
    return (Shorts)_mm_mulhi_epu16((__m128i)a, (__m128i)b);
}

#elif HAS_NEON
#include <arm_neon.h>

VECTOR_INLINE Shorts least(Shorts a, Shorts b) { return vminq_u16(a, b); }

VECTOR_INLINE Shorts distance(Shorts a, Shorts b) { return vabdq_u16(a, b); }

VECTOR_INLINE Bytes look_up(Bytes table, Bytes places) { return vqtbl1q_u8(table, places); }

VECTOR_INLINE unsigned bits_of(Bytes flags) {
    Bytes bits = flags & (Bytes){1, 2, 4, 8, 16, 32, 64, 128, 1, 2, 4, 8, 16, 32, 64, 128};
    for (int i = 0; i < 3; i++) bits = vpaddq_u8(bits, bits);
    return ((Shorts)bits)[0];
}

VECTOR_INLINE Bytes narrow(Shorts first, Shorts second) {
    return (Bytes)vqmovn_high_s16(vqmovn_s16((int16x8_t)first), (int16x8_t)second);
}

VECTOR_INLINE Shorts multiply_high(Shorts a, Shorts b) {
    return vuzp2q_u16((Shorts)vmull_u16(vget_low_u16(a), vget_low_u16(b)),
                      (Shorts)vmull_high_u16(a, b));
}

#else

VECTOR_INLINE Shorts least(Shorts a, Shorts b) { return a - ((a - b) & (Shorts)(a > b)); }

VECTOR_INLINE Shorts distance(Shorts a, Shorts b) { return a + b - 2 * least(a, b); }

VECTOR_INLINE Bytes look_up(Bytes table, Bytes places) {
    for (int i = 0; i < 16; i++) places[i] = places[i] < 16 ? table[places[i]] : 0;
    return places;
}

VECTOR_INLINE unsigned bits_of(Bytes flags) {
    unsigned bits = 0;
    for (int i = 0; i < 16; i++) bits |= (flags[i] & 1) << i;
    return bits;
}

VECTOR_INLINE Bytes narrow(Shorts first, Shorts second) {
    Bytes bytes = {0};
    for (int i = 0; i < 16; i++) {
        int16_t word = i < 8 ? first[i] : second[i - 8];
        bytes[i] = word < INT8_MIN ? INT8_MIN : word > INT8_MAX ? INT8_MAX : word;
    }
    return bytes;
}

VECTOR_INLINE Shorts multiply_high(Shorts a, Shorts b) {
    for (int i = 0; i < 8; i++) a[i] = (uint32_t)a[i] * b[i] >> 16;
    return a;
}

#endif
