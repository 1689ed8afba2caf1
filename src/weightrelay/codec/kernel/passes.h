/* All that a node does with a chunk, in one trip to memory. See journal/fused-passes.md. */

#pragma once

#include "records.h"

typedef struct {
    byte hash[HASH_BYTES];
    byte check[CHECK_BYTES];
} Digest;

void hash_chunk(const byte *bytes, size_t size, byte hash[HASH_BYTES]);

void check_chunk(const byte *bytes, size_t size, byte check[CHECK_BYTES]);

/* Both are of the same bytes, whoever else writes there. */
void digest_chunk(const byte *bytes, size_t size, Scratch *, Digest *);

/* The worker's pass. Applies each of the codings in turn, and streams the result to `out`, which
 * may be the base. The caller owes `fence_streams`. The digest is of what was sent there, so only
 * `check_chunk` can tell that it has arrived. False, with `out` and the digest untouched, if a
 * coding is malformed or lacks its base. */
bool rebuild_chunk(const Chunk *, const Reader *codings, size_t count, byte *out, Digest *);

/* Does the same without the hash, for a caller that knows which hash goes with the check. */
bool restore_chunk(const Chunk *, const Reader *codings, size_t count, byte *out, Digest *);

/* Decodes and digests as `rebuild_chunk` does, but writes only the scratch, where it collects how
 * the result differs from the base. `write_record` may follow. If it succeeds and there is a base,
 * it also gives the base's short check, which is cheap while the base is in the cache. */
bool prove_chunk(const Chunk *, const Reader *codings, size_t count, Collector *, Digest *,
                 byte *base_check);

typedef struct {
    size_t coded_bytes, changed_bytes;
} Captured;

/* The publisher's pass. Copies `source` over `kept`, and does `encode_chunk` on the two. `source` is
 * read just once, so the coding and the digest are of the same bytes, whoever else writes there.
 * What `kept` held is a base only if it has `base_check`, which may be NULL. Both checks are short.
 */
Captured capture_chunk(const Chunk *, const byte *source, byte *kept, const byte *base_check,
                       Digest *);
