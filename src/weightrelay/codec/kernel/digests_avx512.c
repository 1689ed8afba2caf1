#include "digests.h"

#if HAS_X86
#define LANES 16
#define TARGET FOR_AVX512
#define EACH_TILE(picks) picks(0), picks(1), picks(2), picks(3)
#include "digests_lanes.h"

const Digests avx512_digests = {hash, add_to_checksum};
#endif
