/* A record lists the elements of one chunk that changed. A patch (patch.py) is made of records.
 *
 * After its header come the old bits of the changed elements, their new bits, and the gaps between
 * them, as in docs/format.md. Records pass between the processes of one host, and are no part of
 * the stored format. journal/patches.md compares this form with others. */

#pragma once

#include "chunk.h"

#define SEAL_BYTES CHECK_BYTES

typedef struct {
    byte seal[SEAL_BYTES]; /* the check of the rest, under a key that all processes share */
    uint64_t label;        /* names the patch and the chunk, so no record passes for another */
    uint32_t count, gap_bytes;
} RecordHeader;

/* Collects a chunk's changes in the scratch's `words`, `packed` and `gaps`. The first three fields
 * are the caller's, and the rest start as zeros. */
typedef struct {
    size_t element_bytes; /* 1, 2, 4 or 8 */
    size_t limit_bytes;   /* Collecting stops once the record is larger than this. */
    uint64_t label;
    /* The changes are those that the decoder listed. A coding that no encoder writes may step by
     * zero, and its record then has equal bits. */
    bool is_listed;
    size_t count, gap_bytes, next; /* `next` is the element after the last changed one. */
    bool is_left_out;              /* The record passed its limit, or the chunk has no base. */
} Collector;

/* Compares the next `size` bytes, which lie `start` bytes into the chunk. */
void collect_changes(Collector *, Scratch *, const byte *old, const byte *new, size_t start,
                     size_t size);

/* Takes all the changes of a chunk of `size` bytes from the decoder's list instead. */
void collect_listed(Collector *, Scratch *, size_t size);

size_t size_of_record(const Collector *);

/* Streams the record to `to`, so the caller owes `fence_streams`. */
void write_record(const Collector *, Scratch *, byte *to);

/* A verified copy of a record, in the scratch. */
typedef struct {
    size_t count;
    const byte *old, *new;
    const uint32_t *positions; /* ascending, and within the chunk */
} Record;

/* Copies the record at the start of `from` before it looks at it, so others may write there
 * meanwhile. Returns false if the record is damaged, has another label, or exceeds the chunk. */
bool read_record(Reader from, uint64_t label, size_t element_bytes, size_t chunk_bytes, Scratch *,
                 Record *);

/* Stores the new bits. It never reads the old ones, so doing it twice is harmless. */
void store_record(const Record *, size_t element_bytes, byte *chunk);
