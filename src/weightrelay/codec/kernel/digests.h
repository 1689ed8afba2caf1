/* A chunk's BLAKE3 hash and its checksum, without the GIL. The library's hash takes the GIL back
 * after every chunk, which caps all threads together (journal/threads.md). Tests hold the two to
 * the same answers. */

#pragma once

#include "bytes.h"
#include "isa.h"

#define HASH_BYTES 32
#define MAX_HASHED_BYTES (1 << 20)

typedef struct {
    byte hash[HASH_BYTES];
    uint64_t checksum, base_checksum;
} Survey;

typedef struct {
    void (*hash)(const byte *bytes, size_t size, byte hash[HASH_BYTES]);
    /* Tells whether memory has rotted, several times faster than a hash. It resists no adversary,
     * and never leaves the process. */
    uint64_t (*checksum)(const byte *bytes, size_t size);
    /* Fills `copy`, unless that is `source`. Finds its hash and checksum, and the checksum of
     * `base` if there is one, all in one pass. */
    void (*survey)(const byte *source, byte *copy, const byte *base, size_t size, Survey *);
} Digests;

extern const Digests portable_digests, avx2_digests, avx512_digests;

static inline const Digests *digests(void) {
#if HAS_X86
    if (isa != PORTABLE) return isa == AVX512 ? &avx512_digests : &avx2_digests;
#endif
    return &portable_digests;
}
