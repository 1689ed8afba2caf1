/* One chunk to bytes and back, by whichever coding is smallest. See docs/format.md. */

#pragma once

#include "planes.h"

typedef enum { UNCHANGED, RAW, PLANES, STEPS, BY_CLASS, KEYFRAME } Coding;

/* Writes to the scratch's `coded`, and returns how much: nothing if `new` is the base, and never
 * more than one byte more than `new`. */
size_t encode_chunk(const Chunk *chunk, const void *new);

/* The same, but a chunk with few changes also gets its plain steps, for its piece to pool. */
size_t draft_chunk(const Chunk *chunk, const void *new);

/* BY_CLASS whatever it costs, without the first byte. Nothing if it can't be had. */
size_t encode_classes(const Chunk *chunk, const void *new);

/* False, with `out` untouched, if `coded` is malformed or lacks its base. */
bool decode_chunk(const Chunk *chunk, Reader coded, void *out);
