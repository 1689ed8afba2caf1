#include "digests.h"

#if HAS_X86
#include <immintrin.h>

#define LANES 8
#define TARGET FOR_AVX2
#define EACH_TILE(picks) picks(0), picks(1)
#define SHUFFLE_BYTES(words, places) _mm256_shuffle_epi8((__m256i)(words), (__m256i)(places))
#include "digests_lanes.h"

const Digests avx2_digests = {hash, add_to_checksum};
#endif
