#include "digests.h"

#if HAS_X86
#include <immintrin.h>

#define LANES 16
#define TARGET FOR_AVX512
#define EACH_TILE(picks) picks(0), picks(1), picks(2), picks(3)
#include "hash_lanes.h"

#define STREAM(to, words) _mm512_stream_si512(to, (__m512i)(words))
#define MULTIPLY_EVEN(a, b) _mm512_mul_epu32((__m512i)(a), (__m512i)(b))
#include "check_lanes.h"

const Digests avx512_digests = {hash, check, check_and_stream};
#endif
