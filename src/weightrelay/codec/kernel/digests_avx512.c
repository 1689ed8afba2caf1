#include "digests.h"

#if HAS_X86
#define LANES 16
#define TARGET FOR_AVX512
#define LOW_HALVES 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23
#define HIGH_HALVES 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31
#include "digests_lanes.h"

const Digests avx512_digests = {hash, checksum, survey};
#endif
