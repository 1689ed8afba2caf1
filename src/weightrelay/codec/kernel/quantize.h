/* Block-scaled FP8 from BF16 or FP32, in two passes. See journal/fp8-quantizing.md. */

#pragma once

#include "bytes.h"

#define FP8_BLOCK 128 /* the rows, and the columns, that share a scale */

/* Consecutive elements of a matrix. They may start and end anywhere in a row. */
typedef struct {
    int64_t word_bytes; /* 2 for BF16, or 4 for FP32 */
    int64_t columns;
    int64_t first;       /* counted from the start of a row of blocks */
    int64_t first_block; /* the number of the first block in that row of blocks */
    int64_t out_start;
} Run;

/* Raises each block's maximum, the bits of an FP32, to the run's greatest magnitude there. NaN
 * counts as greater than infinity. Other threads may do the same meanwhile. */
void measure_run(Run run, const byte *source, size_t count, uint32_t *maxima);

/* Multiplies by the reciprocal of the block's scale, and rounds to the nearest E4M3. */
void quantize_run(Run run, const byte *source, size_t count, const float *scales, byte *out);
