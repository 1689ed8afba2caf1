/* Words to entropy-coded planes and back: the codings PLANES and STEPS of docs/format.md. */

#pragma once

#include "classes.h"
#include "digests.h"
#include "bands.h"
#include "rans.h"

#define MAX_CHUNK_BYTES (1 << 20)
/* The worst is an 8-bit float: gaps, and three planes for each byte, after a rival coding. */
#define MAX_CODED_BYTES (5 * MAX_CHUNK_BYTES)

typedef struct {
    byte stretch[MAX_STRETCH_BYTES];
    byte chunk[MAX_CHUNK_BYTES]; /* Both are for the passes, so no coding uses them. */
    byte words[MAX_CHUNK_BYTES];
    byte gaps[MAX_CHUNK_BYTES];
    byte packed[MAX_CHUNK_BYTES];
    byte plane[MAX_CHUNK_BYTES];
    byte coded[MAX_CODED_BYTES + RANS_ROOM(MAX_CHUNK_BYTES)];
    uint32_t positions[MAX_CHUNK_BYTES]; /* of a record's changes */
    Classes classes;
    Bands bands;
} Scratch;

typedef struct {
    const byte *widths; /* of the planes, from the top bit down */
    size_t plane_count;
    size_t size_bytes;
    const void *base; /* NULL in a keyframe */
    Scratch *scratch;
    bool is_compared; /* The scratch's classes, or for 8-bit words its bands, hold every change. */
} Chunk;

/* The others rely on this. */
bool is_codable(const Chunk *chunk);

size_t word_bytes(const Chunk *chunk);

/* How many words differ from the base. */
size_t count_changes(const Chunk *chunk, const void *new);

/* About what `encode_planes` would write, and if anything less, from one block in `stride`.
 * `changes` is how many words changed, or 0 if that isn't known. */
double estimate_planes(const Chunk *chunk, const void *new, size_t stride, size_t changes);

/* Writes within the scratch's `coded`, and returns how much: nothing if `new` is the base. */
size_t encode_planes(const Chunk *chunk, const void *new, byte *start);

/* False, with `out` untouched, if `coded` is malformed. */
bool decode_planes(const Chunk *chunk, Reader coded, void *out);

/* Likewise for SPARSE, which needs a base. Nothing is written unless it is under `limit_bytes`. */
size_t encode_sparse(const Chunk *chunk, const void *new, byte *start, size_t limit_bytes);
bool decode_sparse(const Chunk *chunk, Reader coded, void *out);
