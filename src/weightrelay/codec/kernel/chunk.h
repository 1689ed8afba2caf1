/* One chunk to bytes and back, by whichever coding is smallest. See docs/format.md. */

#pragma once

#include "digests.h"
#include "planes.h"

typedef enum { UNCHANGED, RAW, PLANES, STEPS, BY_CLASS, KEYFRAME } Coding;

/* Writes to the scratch's `coded`, and returns how much: nothing if `new` is the base, and never
 * more than one byte more than `new`. */
size_t encode_chunk(const Chunk *chunk, const void *new);

typedef struct {
    byte hash[HASH_BYTES];
    uint64_t checksum;
} Captured;

/* Fills `copy`, which may be `source`, and does `encode_chunk` on it. `source` is read just once,
 * so the coding and all that is `captured` are of the same bytes, whoever else writes there. A base
 * that has lost its checksum is not used. */
size_t capture_chunk(const Chunk *chunk, uint64_t base_checksum, const byte *source, byte *copy,
                     Captured *captured);

/* BY_CLASS whatever it costs, without the first byte. Nothing if it can't be had. */
size_t encode_classes(const Chunk *chunk, const void *new);

/* False, with `out` untouched, if `coded` is malformed or lacks its base. */
bool decode_chunk(const Chunk *chunk, Reader coded, void *out);

/* `decode_chunk`, and then the hash of what is in `out`. */
bool decode_and_hash(const Chunk *chunk, Reader coded, byte *out, byte hash[HASH_BYTES]);
