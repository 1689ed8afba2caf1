#include "digests.h"

#if HAS_X86
#include <immintrin.h>

#define LANES 8
#define TARGET FOR_AVX2
#define LOW_HALVES 0, 8, 1, 9, 2, 10, 3, 11
#define HIGH_HALVES 4, 12, 5, 13, 6, 14, 7, 15
/* One shuffle, in place of two shifts and an or. */
#define ROTATE_BYTES(words, count)                                                                 \
    (Words) _mm256_shuffle_epi8((__m256i)(words), (__m256i)(BYTE_STARTS + BYTE_PICKS(count)))
#define BYTE_STARTS ((Words){0, 4, 8, 12, 0, 4, 8, 12} * 0x01010101)
#define BYTE_PICKS(count) (uint32_t)(0x0302010003020100 >> 8 * (count))
#include "digests_lanes.h"

const Digests avx2_digests = {hash, checksum, survey};
#endif
