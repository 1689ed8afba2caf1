#include "digests.h"

#define LANES 4
#define TARGET FOR_PORTABLE
#define EACH_TILE(picks) picks(0)
#define SHUFFLE_BYTES(words, places) look_up((Bytes)(words), (Bytes)(places))
#include "hash_lanes.h"

#if HAS_X86
#define STREAM(to, words) _mm_stream_si128(to, (__m128i)(words))
#define MULTIPLY_EVEN(a, b) _mm_mul_epu32((__m128i)(a), (__m128i)(b))
#else /* An Arm core streams by itself, once it sees whole lines being written. */
#define STREAM(to, words) memcpy(to, (Words[]){words}, sizeof(Words))
#endif
#include "check_lanes.h"

const Digests portable_digests = {hash, check, check_and_stream};
