/* Takes one record through staging, the exchange and the sums, beside plain loops that do the same.
 * The fuzzer and the builds for other processors both include this. */

#include <assert.h>
#include <stdlib.h>

#include "cells.h"

#define ABSENT_ENTRY (-(1ll << 62))

static Memory allocated(size_t size) { return (Memory){calloc(size + !size, 1), size}; }

/* The chunk is a part of a matrix that the link may transpose, and of which it may lack a third. */
static Job random_job(size_t element_count, int64_t **entries, uint64_t (*random)(void)) {
    size_t columns = 1 + random() % (random() % 4 ? 3000 : 3), first = random() % (2 * columns);
    size_t rows = (first + element_count) / columns + 1, gaps = random() % 4;
    bool is_transposed = random() % 2;
    int64_t *it = *entries = malloc((rows + columns) * sizeof **entries);
    for (size_t r = 0; r < rows; r++)
        it[r] = gaps == 1 && r % 3 == 1 ? ABSENT_ENTRY : (int64_t)(is_transposed ? r : r * columns);
    for (size_t c = 0; c < columns; c++)
        it[rows + c] = gaps && c % 3 == 1 ? ABSENT_ENTRY : (int64_t)(is_transposed ? c * rows : c);
    return (Job){0, 7, first, element_count, 0, rows, rows, columns, random() % 9};
}

static Memory laid_out(const byte *chunk, Job job, const int64_t *entries, size_t each, size_t size) {
    Memory storage = allocated(size);
    for (size_t i = 0, at = job.first_element; i < job.element_count; i++, at++) {
        int64_t cell = entries[at / job.column_count] + entries[job.columns_at + at % job.column_count];
        if (cell >= 0) memcpy(storage.at + (cell + job.base) * each, chunk + i * each, each);
    }
    return storage;
}

static uint64_t *plain_sums(Memory storage) {
    uint64_t *sums = calloc(sum_count_of(storage.size), 8);
    for (size_t at = 0; at < storage.size; at++) {
        uint64_t shifted = (uint64_t)storage.at[at] << at % 8 * 8;
        sums[at / 8 % SUMS_COLUMNS] += shifted, sums[SUMS_COLUMNS + at / SUMS_ROW_BYTES] += shifted;
    }
    return sums;
}

static void damage_a_word(void *table, size_t size, uint64_t (*random)(void)) {
    uint64_t *word = (uint64_t *)table + random() % (size / 8), kind = random() % 3;
    *word = kind == 0 ? *word ^ 1ull << random() % 64 : kind == 1 ? *word + 1 : -(random() % 9);
}

/* `record` has the label 7, and leads from `old` to `new`. */
static void try_cells(Reader record, const byte *old, const byte *new, size_t size, size_t each,
                      Scratch *scratch, uint64_t (*random)(void)) {
    if (each > 4) return;
    int64_t *entries;
    Job job = random_job(size / each, &entries, random);
    size_t storage_bytes = (job.base + job.row_count * job.column_count) * each + random() % 8;
    Memory storage = laid_out(old, job, entries, each, storage_bytes);
    Memory before = laid_out(old, job, entries, each, storage_bytes);
    Memory after = laid_out(new, job, entries, each, storage_bytes);
    size_t sum_count = sum_count_of(storage_bytes), entry_count = job.row_count + job.column_count;
    size_t rows = sum_count - SUMS_COLUMNS, cut = random() % (rows + 1);
    uint64_t *sums = calloc(sum_count, 8), *expected = plain_sums(after), used = 8;
    add_rows(storage, cut, rows - cut, sums), add_rows(storage, 0, cut, sums);

    Block block = {.storage_bytes = storage_bytes, .width = each, .job_count = 1};
    block.index_bytes = random() % 2 ? 4 : 8;
    Memory room = allocated(12 * job.element_count + 16), spare = allocated(12 * job.element_count);
    Stager stager = {record, &job, 1, entries, entry_count, sums, sum_count, room, &used, spare, scratch};
    assert(stage_blocks(&stager, &block, 1) == STAGED && !memcmp(sums, expected, 8 * sum_count));
    assert(exchange_block(&block, room, storage) && block.is_exchanged && !block.is_wrong);
    assert(!memcmp(storage.at, after.at, storage_bytes));
    assert(exchange_block(&block, room, storage) && !block.is_exchanged);
    assert(!memcmp(storage.at, before.at, storage_bytes));

    /* Whatever is damaged, nothing outside the given memory may be touched. */
    switch (used = 0, random() % 5) {
    case 0: damage_a_word(&job, sizeof job, random); break;
    case 1: damage_a_word(&block, sizeof block, random); break;
    case 2: damage_a_word(entries, 8 * entry_count, random); break;
    case 3: used = room.size - random() % (6 * block.count + 9); break;
    case 4: stager.spare.at += spare.size - (stager.spare.size = random() % (spare.size + 1));
    }
    stage_blocks(&stager, &block, 1);
    damage_a_word(room.at, 8 + room.size / 200, random);
    if (random() % 2) damage_a_word(&block, sizeof block, random);
    exchange_block(&block, room, storage);
    void *all[] = {entries, storage.at, before.at, after.at, sums, expected, room.at, spare.at};
    for (size_t i = 0; i < sizeof all / sizeof *all; i++) free(all[i]);
}
