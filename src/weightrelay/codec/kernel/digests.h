/* A chunk's BLAKE3 hash and its checksum, without the GIL. The library's hash takes the GIL back
 * after every chunk, which caps all threads together (journal/threads.md). Tests hold the two to
 * the same answers. */

#pragma once

#include "bytes.h"
#include "isa.h"

#define HASH_BYTES 32
#define MAX_HASHED_BYTES (1 << 20)
#define TOUCHED 3 /* buffers that a hash fetches from as it goes */

/* Tells whether memory has rotted, several times faster than a hash. It resists no adversary, and
 * never leaves the process. It starts as zeros. */
typedef struct {
    uint32_t sums[64];
    uint64_t size;
} Checksum;

static inline uint64_t total_of(const Checksum *checksum) {
    uint64_t total = checksum->size;
    for (int i = 0; i < 64; i++)
        total = ((total << 31 | total >> 33) + checksum->sums[i]) * 0x9E3779B185EBCA87;
    return total;
}

/* Work that goes over the same bytes as a hash. Hashing leaves memory idle, and this work is
 * mostly waiting for it. So the two take turns, a stretch at a time, and each stretch is fetched
 * while the one before is hashed. Only the last one's size may be no multiple of 1,024. */
typedef struct {
    void (*run)(void *context, size_t start, size_t size);
    void *context;
    const byte *touches[TOUCHED]; /* at the same places; none is NULL */
} Stretches;

typedef struct {
    /* `before`, unless NULL, runs on each stretch just before it is hashed, and may write it. */
    void (*hash)(const byte *bytes, size_t size, const Stretches *before, byte hash[HASH_BYTES]);
    /* Only the last call's size may be no multiple of 256. Fills `copy` too, if there is one, with
     * the very bytes that were summed. */
    void (*add_to_checksum)(Checksum *, const byte *bytes, size_t size, byte *copy);
} Digests;

extern const Digests portable_digests, avx2_digests, avx512_digests;

static inline const Digests *digests(void) {
#if HAS_X86
    if (isa != PORTABLE) return isa == AVX512 ? &avx512_digests : &avx2_digests;
#endif
    return &portable_digests;
}
