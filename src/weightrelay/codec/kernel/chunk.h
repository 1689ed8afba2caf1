/* One chunk to bytes and back, by whichever coding is smallest. See docs/format.md. */

#pragma once

#include "planes.h"

typedef enum { UNCHANGED, RAW, PLANES, STEPS, BY_CLASS, KEYFRAME, SPARSE } Coding;

/* Writes to the scratch's `coded`, and returns how much: nothing if `new` is the base, and never
 * more than one byte more than `new`. */
size_t encode_chunk(const Chunk *chunk, const void *new);

/* The same in parts: `begin_comparing`, `compare` on each stretch in order, and `encode_compared`. */
void begin_comparing(const Chunk *chunk);
void compare(const Chunk *chunk, size_t start, size_t size, const void *new);
size_t encode_compared(const Chunk *chunk, const void *new);

/* Of the words that differ from the base, once they are compared. Without a base, of all. */
size_t changed_bytes(const Chunk *chunk, const void *new);

/* BY_CLASS whatever it costs, without the first byte. Nothing if it can't be had. */
size_t encode_classes(const Chunk *chunk, const void *new);

/* False, with `out` untouched, if `coded` is malformed or lacks its base. */
bool decode_chunk(const Chunk *chunk, Reader coded, void *out);

/* The first part of decoding BY_CLASS, from what follows the first byte. `step_words` is the other.
 */
bool read_by_class(const Chunk *chunk, Reader coded, const void *wanted);

Base base_of(const Chunk *chunk);
