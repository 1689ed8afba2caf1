#include "quantize.h"

#include "isa.h"

#define MAGNITUDE 0x7fffffff
#define EXPONENT 0x7f800000
#define LARGEST 0x7e             /* 448 */
#define LEAST_NORMAL (121 << 23) /* 2^-6 */
#define AHEAD_BYTES 2048

typedef union {
    float value;
    int32_t bits;
} Float;

ALWAYS_INLINE int32_t bits_at(const byte *source, size_t i, size_t word_bytes) {
    uint16_t half;
    int32_t whole;
    if (word_bytes == 2) return memcpy(&half, source + 2 * i, 2), (uint32_t)half << 16;
    return memcpy(&whole, source + 4 * i, 4), whole;
}

ALWAYS_INLINE uint32_t greatest(const byte *source, size_t word_bytes) {
    int16_t half = 0; /* A vector holds twice as many of these. */
    int32_t whole = 0;
    for (size_t i = 0; i < FP8_BLOCK; i++) {
        int16_t narrow;
        memcpy(&narrow, source + 2 * i, 2), narrow &= MAGNITUDE >> 16;
        int32_t wide = bits_at(source, i, word_bytes) & MAGNITUDE;
        half = narrow > half ? narrow : half, whole = wide > whole ? wide : whole;
    }
    return word_bytes == 2 ? half << 16 : whole;
}

/* Adding 2^20 times the power of two below a value leaves it 3 bits after its first, rounded to
 * even. They are the low bits of the sum. */
ALWAYS_INLINE byte to_e4m3(int32_t bits, float factor) {
    Float scaled = {.bits = bits & MAGNITUDE};
    scaled.value *= factor;
    int32_t power = scaled.bits & EXPONENT;
    power = power > LEAST_NORMAL ? power : LEAST_NORMAL;
    Float sum = {.bits = power + (20u << 23)};
    sum.value += scaled.value;
    byte rounded = (uint32_t)sum.bits + ((power - LEAST_NORMAL) >> 20);
    /* Only a value that was written after its block was measured can be too large. */
    return (rounded < LARGEST ? rounded : LARGEST) | ((uint32_t)bits >> 24 & 0x80);
}

ALWAYS_INLINE void in_block(const byte *restrict source, size_t word_bytes, void *block,
                            byte *restrict out) {
    if (out) {
        float factor = 1 / *(const float *)block;
        for (size_t i = 0; i < FP8_BLOCK; i++) out[i] = to_e4m3(bits_at(source, i, word_bytes), factor);
        return;
    }
    uint32_t found = greatest(source, word_bytes), *maximum = block;
    uint32_t known = __atomic_load_n(maximum, __ATOMIC_RELAXED);
    while (found > known && !__atomic_compare_exchange_n(maximum, &known, found, true,
                                                         __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {}
}

/* Without `out` it measures. */
ALWAYS_INLINE void walk(Run run, size_t word_bytes, const byte *source, size_t count,
                        uint32_t *blocks, byte *out) {
    size_t columns = run.columns, across = (columns + FP8_BLOCK - 1) / FP8_BLOCK;
    size_t row = run.first / columns, column = run.first % columns;
    for (size_t done = 0, size; done < count; done += size) {
        size = FP8_BLOCK - column % FP8_BLOCK;
        if (size > columns - column) size = columns - column;
        if (size > count - done) size = count - done;
        uint32_t *block = blocks + run.first_block + row / FP8_BLOCK * across + column / FP8_BLOCK;
        const byte *from = source + done * word_bytes;
        byte *to = out ? out + done : NULL;
        for (size_t i = 0; i < FP8_BLOCK * word_bytes; i += 64)
            __builtin_prefetch((const void *)((uintptr_t)from + AHEAD_BYTES + i));
        if (size == FP8_BLOCK) {
            in_block(from, word_bytes, block, to);
        } else { /* Padding costs less than a loop without vectors. */
            byte padded[4 * FP8_BLOCK], rounded[FP8_BLOCK];
            memcpy(memset(padded, 0, FP8_BLOCK * word_bytes), from, size * word_bytes);
            in_block(padded, word_bytes, block, to ? rounded : NULL);
            if (to) memcpy(to, rounded, size);
        }
        if ((column += size) == columns) column = 0, row++;
    }
}

#define WALKER(name, target)                                                                       \
    target static void name(Run run, const byte *source, size_t count, void *blocks, byte *out) {  \
        if (run.word_bytes == 2) walk(run, 2, source, count, blocks, out);                         \
        else walk(run, 4, source, count, blocks, out);                                             \
    }

WALKER(walk_portable, FOR_PORTABLE)
#if HAS_X86
WALKER(walk_avx2, FOR_AVX2)
WALKER(walk_avx512, FOR_AVX512)
#endif

void measure_run(Run run, const byte *source, size_t count, uint32_t *maxima) {
    FOR_THIS_ISA(walk)(run, source, count, maxima, NULL);
}

void quantize_run(Run run, const byte *source, size_t count, const float *scales, byte *out) {
    FOR_THIS_ISA(walk)(run, source, count, (void *)scales, out + run.out_start);
}
