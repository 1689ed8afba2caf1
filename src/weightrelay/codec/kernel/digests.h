/* A chunk's BLAKE3 hash and its check, without the GIL. The library's hash takes the GIL back after
 * every chunk, which caps all threads together (journal/threads.md). Tests hold the two to the same
 * answers. */

#pragma once

#include "bytes.h"
#include "isa.h"

#define HASH_BYTES 32
#define MAX_HASHED_BYTES (1 << 20)
#define MAX_STRETCH_BYTES (32 << 10)
#define TOUCHED 2 /* buffers that a hash fetches from as it goes */

/* ---- The check tells whether memory has changed, as fast as memory can be read. ----
 *
 * It is NH, as in UMAC and Adiantum. A pass sums products of pairs of 32-bit words, each with a word
 * of the key added, and misses a change with a chance of 2^-32. Each half of the check joins two
 * passes over every block by multiply-shift hashing. So a half misses with a chance of 2^-63, and
 * the whole with 2^-126, for any change that doesn't depend on the key. Neither `check_key` nor a check
 * under it ever leaves the process. */

#define CHECK_BYTES 16
#define SHORT_CHECK_BYTES 8 /* the first half alone */
#define CHECK_BLOCK_BYTES 4096
#define PASS_SHIFT_BYTES 128 /* Each pass starts so much further into the key. */

typedef unsigned __int128 Wide;

typedef struct {
    _Alignas(64) byte of_words[CHECK_BLOCK_BYTES + 3 * PASS_SHIFT_BYTES];
    Wide of_blocks[MAX_HASHED_BYTES / CHECK_BLOCK_BYTES][4];
    Wide of_size[2];
} CheckKey;

extern CheckKey check_key; /* random bytes */

/* It starts as zeros, but for `is_short` and `key`. */
typedef struct {
    bool is_short;
    const CheckKey *key; /* NULL stands for `check_key`. */
    size_t size;
    Wide halves[2];
} Check;

static inline const CheckKey *key_of(const Check *check) {
    return check->key ? check->key : &check_key;
}

static inline void finish_check(const Check *check, byte *out) {
    for (int half = 0; half < 2 - check->is_short; half++) {
        Wide of_size = key_of(check)->of_size[half];
        uint64_t top = (check->halves[half] + of_size * (check->size + 1)) >> 64;
        memcpy(out + half * sizeof top, &top, sizeof top);
    }
}

/* Other threads may see streamed stores late, and out of order, until this. */
static inline void fence_streams(void) {
#if HAS_X86
    __builtin_ia32_sfence();
#endif
}

/* Where a hash gets its bytes. Hashing leaves memory idle, and making the bytes is mostly waiting
 * for it. So the two take turns, a stretch at a time, and each stretch is fetched while the one
 * before is hashed. Only the last one's size may be no multiple of CHECK_BLOCK_BYTES. */
typedef struct {
    const byte *(*make)(void *context, size_t start, size_t size);
    void *context;
    /* These are fetched at the same places, the first into the nearest cache. None is NULL. */
    const byte *touches[TOUCHED];
} Stretches;

/* In the last two, only the last call's size may be no multiple of CHECK_BLOCK_BYTES. */
typedef struct {
    void (*hash)(const Stretches *, size_t size, byte hash[HASH_BYTES]);
    /* Fills `copy` too, if there is one, with the very bytes that were checked. */
    void (*check)(Check *, const byte *bytes, size_t size, byte *copy);
    /* The same for a whole check of bytes that nobody else writes. The copy is streamed: it goes
     * past the caches, so its memory need not be read first. */
    void (*check_and_stream)(Check *, const byte *bytes, size_t size, byte *copy);
} Digests;

extern const Digests portable_digests, avx2_digests, avx512_digests;

static inline const Digests *digests(void) {
#if HAS_X86
    if (isa != PORTABLE) return isa == AVX512 ? &avx512_digests : &avx2_digests;
#endif
    return &portable_digests;
}
