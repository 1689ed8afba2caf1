/* A chunk's BLAKE3 hash and its checksum, without the GIL. The library's hash takes the GIL back
 * after every chunk, which caps all threads together (journal/threads.md). Tests hold the two to
 * the same answers. */

#pragma once

#include "bytes.h"
#include "isa.h"

#define HASH_BYTES 32
#define MAX_HASHED_BYTES (1 << 20)

typedef struct {
    void (*hash)(const byte *bytes, size_t size, byte hash[HASH_BYTES]);
    /* Tells whether memory has rotted, several times faster than a hash. It resists no adversary,
     * and never leaves the process. */
    uint64_t (*checksum)(const byte *bytes, size_t size);
} Digests;

extern const Digests portable_digests, avx2_digests, avx512_digests;

static inline const Digests *digests(void) {
#if HAS_X86
    if (isa != PORTABLE) return isa == AVX512 ? &avx512_digests : &avx2_digests;
#endif
    return &portable_digests;
}
