#include "digests.h"

#if HAS_X86
#include <immintrin.h>

#define LANES 8
#define TARGET FOR_AVX2
#define EACH_TILE(picks) picks(0), picks(1)
#define LOAD_TILES(at, apart) _mm256_loadu2_m128i((void *)((at) + (apart)), (void *)(at))
#define ROUNDS "rounds_avx2.h"
#include "hash_lanes.h"

#define STREAM(to, words) _mm256_stream_si256(to, (__m256i)(words))
#define MULTIPLY_EVEN(a, b) _mm256_mul_epu32((__m256i)(a), (__m256i)(b))
#include "check_lanes.h"

const Digests avx2_digests = {hash, check, check_and_stream};
#endif
