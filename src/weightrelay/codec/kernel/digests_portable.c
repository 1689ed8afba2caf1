#include "digests.h"

#define LANES 4
#define TARGET FOR_PORTABLE
#define EACH_TILE(picks) picks(0)
#define SHUFFLE_BYTES(words, places) look_up((Bytes)(words), (Bytes)(places))
#include "digests_lanes.h"

const Digests portable_digests = {hash, add_to_checksum};
