/* One chunk to bytes and back, by whichever coding is smallest. See docs/format.md. */

#pragma once

#include "planes.h"

typedef enum { UNCHANGED, RAW, PLANES, STEPS, BY_CLASS, KEYFRAME, SPARSE, BY_BAND } Coding;

/* Writes to the scratch's `coded`, and returns how much: nothing if `new` is the base, and never
 * more than one byte more than `new`. */
size_t encode_chunk(const Chunk *chunk, const void *new);

/* Only these can be coded BY_CLASS. */
bool is_short_float(const Chunk *chunk);

/* And only these BY_BAND. */
bool is_byte_float(const Chunk *chunk);

/* Of the words that differ from the base. Without a base, of all. */
size_t changed_bytes(const Chunk *chunk, const void *new);

/* BY_CLASS or BY_BAND whatever it costs, without the first byte. Nothing if it can't be had. */
size_t encode_classes(const Chunk *chunk, const void *new);

/* False, with `out` untouched, if `coded` is malformed or lacks its base. */
bool decode_chunk(const Chunk *chunk, Reader coded, void *out);

/* The first part of decoding BY_CLASS, from what follows the first byte. `step_words` is the other.
 */
bool read_by_class(const Chunk *chunk, Reader coded, const void *wanted, bool is_listed);

/* Likewise for BY_BAND, with `step_bytes`. */
bool read_by_band(const Chunk *chunk, Reader coded);

Base base_of(const Chunk *chunk);
