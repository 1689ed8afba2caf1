/* The loops by which an engine's rank takes a patch: staging, the exchange and the checksums.
 *
 * A storage is some of the engine's memory, and a cell is one element's place in it. cells.py
 * describes the tables. No function here trusts a table, a record or a staged cell to be in bounds. */

#pragma once

#include "records.h"

#define SUMS_COLUMNS 4096 /* A storage is summed as rows of this many 64-bit words. */
#define SUMS_ROW_BYTES (8 * SUMS_COLUMNS)

typedef struct {
    byte *at;
    size_t size;
} Memory;

/* One chunk's record, and the link that leads its element (r, c) to base + rows[r] + columns[c]. */
typedef struct {
    uint64_t record_start, label;
    uint64_t first_element, element_count; /* of the chunk, within its tensor */
    uint64_t rows_at, row_count, columns_at, column_count; /* within the entries of all links */
    uint64_t base;
} Job;

/* Some changes to one storage. Their cells lie at `start`, and their values follow. */
typedef struct {
    uint64_t storage, storage_bytes, sums_at;
    uint64_t width, index_bytes; /* of a value, and of a cell's number */
    uint64_t first_job, job_count;
    uint64_t start, count, old_sum; /* Staging sets these three. */
    uint64_t is_exchanged, is_wrong; /* The exchange sets these two. */
} Block;

typedef struct {
    Reader patch;
    const Job *jobs;
    size_t job_count;
    const int64_t *entries; /* An absent row or column is so negative that any sum is too. */
    size_t entry_count;
    uint64_t *sums; /* of all storages. Several threads add to them at once. */
    size_t sum_count;
    Memory room;    /* where the blocks go */
    uint64_t *used; /* how many bytes of the room are taken, by all threads together */
    Memory spare;   /* for the block in hand, whose size is not known until its end */
    Scratch *scratch;
} Stager;

typedef enum { STAGED, DAMAGED, NO_ROOM, MALFORMED, NO_MEMORY } Staged;

/* Translates each block's records into its cells and values, and adds the changes to the sums. */
Staged stage_blocks(const Stager *, Block *blocks, size_t count);

/* Exchanges the block's values with the storage's, so a second call undoes the first. It skips a
 * cell outside the storage. Returns false, with nothing written, if the block is malformed. */
bool exchange_block(Block *, Memory room, Memory storage);

static inline size_t sum_count_of(size_t storage_bytes) {
    return SUMS_COLUMNS + storage_bytes / SUMS_ROW_BYTES + 1;
}

/* Adds these rows to the storage's `sums`, to which other threads may be adding other rows. */
void add_rows(Memory storage, size_t first_row, size_t row_count, uint64_t *sums);
