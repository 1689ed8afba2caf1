#include "digests.h"

#define LANES 4
#define TARGET
#define LOW_HALVES 0, 4, 1, 5
#define HIGH_HALVES 2, 6, 3, 7
#include "digests_lanes.h"

const Digests portable_digests = {hash, checksum, survey};
