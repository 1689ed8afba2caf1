#include "cells.h"

#include <stdlib.h>

#include "isa.h"

#define STRETCH 512    /* So many changes are translated at once, and stay in the L1 cache. */
#define CELLS_AHEAD 64 /* The exchange waits for memory, so it asks for this many lines at once. */
#define MOST_COLUMNS (1ull << 31) /* The division in `translate` is exact up to this. */

ALWAYS_INLINE uint64_t load(const byte *array, size_t index, size_t width) {
    uint64_t value = 0;
    memcpy(&value, array + index * width, width);
    return value;
}

ALWAYS_INLINE void store(byte *array, size_t index, size_t width, uint64_t value) {
    memcpy(array + index * width, &value, width);
}

static bool is_within(uint64_t start, uint64_t count, uint64_t size) {
    return start <= size && count <= size - start;
}

static bool has_usual_sizes(const Block *block) {
    return (block->width == 1 || block->width == 2 || block->width == 4) &&
           (block->index_bytes == 4 || block->index_bytes == 8);
}

/* Evaluates `CALL(width, index_bytes)` with constants, so that each loop is compiled for them. */
#define WITH_SIZES(block, CALL)                                                                    \
    ((block)->index_bytes == 4                                                                     \
         ? ((block)->width == 2 ? CALL(2, 4) : (block)->width == 1 ? CALL(1, 4) : CALL(4, 4))      \
         : ((block)->width == 2 ? CALL(2, 8) : (block)->width == 1 ? CALL(1, 8) : CALL(4, 8)))

static void add_atomically(uint64_t *to, const uint64_t *from, size_t count) {
    for (size_t i = 0; i < count; i++)
        if (from[i]) __atomic_fetch_add(to + i, from[i], __ATOMIC_RELAXED);
}

/* ---- Staging ---- */

typedef struct {
    byte *cells, *values;
    size_t count, most;
    uint64_t old_sum, cell_count;
    uint64_t *sums; /* what this thread has yet to add to the storage's */
} Growing;

/* The first loop has no branch, since a rank may own any eighth of the columns. */
ALWAYS_INLINE Staged translate(const Stager *it, Job job, Record record, Growing *block,
                               size_t width, size_t index_bytes) {
    const int64_t *rows = it->entries + job.rows_at + job.first_element / job.column_count;
    const int64_t *columns = it->entries + job.columns_at;
    uint64_t first_column = job.first_element % job.column_count;
    uint64_t inverse = (1ull << 63) / job.column_count + 1, cells[STRETCH];
    uint32_t own[STRETCH];
    Growing to = *block;
    for (size_t first = 0; first < record.count; first += STRETCH) {
        size_t count = 0, end = record.count - first < STRETCH ? record.count : first + STRETCH;
        for (size_t i = first; i < end; i++) {
            uint64_t place = first_column + record.positions[i];
            uint64_t row = (unsigned __int128)(2 * place) * inverse >> 64;
            uint64_t cell = (uint64_t)rows[row] + (uint64_t)columns[place - row * job.column_count];
            cells[count] = cell, own[count] = i;
            count += !(cell >> 63);
        }
        if (count > to.most - to.count) return NO_ROOM;
        for (size_t k = 0; k < count; k++, to.count++) {
            uint64_t cell = cells[k] + job.base, at = cell * width;
            uint64_t old = load(record.old, own[k], width), new = load(record.new, own[k], width);
            if (cell >= to.cell_count) return MALFORMED;
            store(to.cells, to.count, index_bytes, cell), store(to.values, to.count, width, new);
            uint64_t difference = (new - old) << at % 8 * 8;
            to.sums[at / 8 % SUMS_COLUMNS] += difference;
            to.sums[SUMS_COLUMNS + at / SUMS_ROW_BYTES] += difference;
            to.old_sum += old;
        }
    }
    return *block = to, STAGED;
}

static bool is_sound(const Stager *it, Job job, size_t width) {
    return is_within(job.rows_at, job.row_count, it->entry_count) &&
           is_within(job.columns_at, job.column_count, it->entry_count) && job.column_count &&
           job.column_count <= MOST_COLUMNS && job.row_count <= UINT64_MAX / MOST_COLUMNS &&
           job.element_count <= MAX_CHUNK_BYTES / width &&
           is_within(job.first_element, job.element_count, job.row_count * job.column_count);
}

static Staged stage_job(const Stager *it, Job job, const Block *block, Growing *growing) {
    if (!is_sound(it, job, block->width)) return MALFORMED;
    Reader from = it->patch;
    Record record;
    size_t chunk_bytes = job.element_count * block->width;
    if (!take(&from, job.record_start) ||
        !read_record(from, job.label, block->width, chunk_bytes, it->scratch, &record))
        return DAMAGED;
#define TRANSLATE(width, index_bytes) translate(it, job, record, growing, width, index_bytes)
    return WITH_SIZES(block, TRANSLATE);
}

static uint64_t wrapped(uint64_t sum, size_t width) { return sum & ((1ull << 8 * width) - 1); }

static Staged stage_block(const Stager *it, Block *block, uint64_t *sums) {
    if (!has_usual_sizes(block) || !is_within(block->first_job, block->job_count, it->job_count))
        return MALFORMED;
    size_t most = it->spare.size / (block->index_bytes + block->width);
    Growing growing = {.cells = it->spare.at,
                       .values = it->spare.at + most * block->index_bytes,
                       .most = most,
                       .cell_count = block->storage_bytes / block->width,
                       .sums = sums};
    for (size_t j = 0; j < block->job_count; j++) {
        Staged staged = stage_job(it, it->jobs[block->first_job + j], block, &growing);
        if (staged != STAGED) return staged;
    }
    size_t cells_bytes = growing.count * block->index_bytes;
    size_t values_bytes = growing.count * block->width;
    size_t size = (cells_bytes + values_bytes + 7) / 8 * 8; /* Each block starts aligned. */
    block->start = __atomic_fetch_add(it->used, size, __ATOMIC_RELAXED);
    if (!is_within(block->start, size, it->room.size)) return NO_ROOM;
    block->count = growing.count, block->old_sum = wrapped(growing.old_sum, block->width);
    if (size == 0) return STAGED;
    memcpy(it->room.at + block->start, growing.cells, cells_bytes);
    memcpy(it->room.at + block->start + cells_bytes, growing.values, values_bytes);
    return STAGED;
}

static bool has_same_sums(const Block *one, const Block *other) {
    return one->sums_at == other->sums_at && one->storage_bytes == other->storage_bytes;
}

Staged stage_blocks(const Stager *it, Block *blocks, size_t count) {
    __atomic_thread_fence(__ATOMIC_ACQUIRE); /* The entries were read before their records. */
    Staged staged = STAGED;
    for (size_t b = 0; b < count && staged == STAGED;) {
        const Block *first = blocks + b;
        size_t sum_count = sum_count_of(first->storage_bytes);
        if (!is_within(first->sums_at, sum_count, it->sum_count)) return MALFORMED;
        uint64_t *sums = calloc(sum_count, sizeof *sums);
        if (!sums) return NO_MEMORY;
        for (; b < count && staged == STAGED && has_same_sums(first, blocks + b); b++)
            staged = stage_block(it, blocks + b, sums);
        add_atomically(it->sums + first->sums_at, sums, sum_count);
        free(sums);
    }
    return staged;
}

/* ---- The exchange ---- */

ALWAYS_INLINE bool exchange(const Block *block, byte *cells, Memory storage, size_t width,
                            size_t index_bytes) {
    size_t count = block->count, cell_count = storage.size / width;
    byte *values = cells + count * index_bytes;
    uint64_t old_sum = 0;
    bool has_all = true;
    for (size_t i = 0; i < count; i++) {
        uint64_t cell = load(cells, i, index_bytes);
        uint64_t later = load(cells, i + CELLS_AHEAD < count ? i + CELLS_AHEAD : i, index_bytes);
        __builtin_prefetch((void *)((uintptr_t)storage.at + later * width), 1, 2);
        if (cell >= cell_count) {
            has_all = false;
            continue;
        }
        uint64_t old = load(storage.at, cell, width);
        store(storage.at, cell, width, load(values, i, width)), store(values, i, width, old);
        old_sum += old;
    }
    return has_all && wrapped(old_sum, width) == block->old_sum;
}

bool exchange_block(Block *block, Memory room, Memory storage) {
    if (!has_usual_sizes(block) || block->count > room.size ||
        !is_within(block->start, block->count * (block->index_bytes + block->width), room.size))
        return false;
#define EXCHANGE(width, index_bytes)                                                               \
    exchange(block, room.at + block->start, storage, width, index_bytes)
    block->is_wrong = block->count && !WITH_SIZES(block, EXCHANGE);
    block->is_exchanged = !block->is_exchanged;
    return true;
}

/* ---- The sums ---- */

#define ROWS_AT_ONCE 8 /* One core reads several streams faster than it reads one. */

/* Defines `add_group_ISA`, which adds `ROWS_AT_ONCE` rows to the columns, and gives their sums. */
#define DEFINE_ADD_GROUP(ISA, TARGET, VECTOR_BYTES)                                                \
    TARGET static void add_group_##ISA(const byte *rows, uint64_t *columns, uint64_t *totals) {    \
        typedef uint64_t Words __attribute__((vector_size(VECTOR_BYTES)));                         \
        Words sums[ROWS_AT_ONCE] = {0}, column, words;                                             \
        for (size_t at = 0; at < SUMS_ROW_BYTES; at += VECTOR_BYTES) {                             \
            memcpy(&column, (byte *)columns + at, VECTOR_BYTES);                                   \
            for (size_t r = 0; r < ROWS_AT_ONCE; r++) {                                            \
                memcpy(&words, rows + r * SUMS_ROW_BYTES + at, VECTOR_BYTES);                      \
                sums[r] += words, column += words;                                                 \
            }                                                                                      \
            memcpy((byte *)columns + at, &column, VECTOR_BYTES);                                   \
        }                                                                                          \
        for (size_t r = 0; r < ROWS_AT_ONCE; r++)                                                  \
            for (size_t lane = 0; lane < VECTOR_BYTES / 8; lane++) totals[r] += sums[r][lane];     \
    }

DEFINE_ADD_GROUP(portable, FOR_PORTABLE, 16)
#if HAS_X86
DEFINE_ADD_GROUP(avx2, FOR_AVX2, 32)
DEFINE_ADD_GROUP(avx512, FOR_AVX512, 64)
#endif

/* The row may be cut short anywhere, and then counts as padded with zeros. */
static uint64_t add_row(const byte *row, size_t size, uint64_t *columns) {
    uint64_t total = 0, last = 0;
    for (size_t i = 0; i < size / 8; i++) {
        uint64_t word = load(row, i, 8);
        columns[i] += word, total += word;
    }
    if (size % 8) memcpy(&last, row + size / 8 * 8, size % 8), columns[size / 8] += last;
    return total + last;
}

void add_rows(Memory storage, size_t first_row, size_t row_count, uint64_t *sums) {
    _Alignas(64) uint64_t columns[SUMS_COLUMNS] = {0};
    size_t whole_rows = storage.size / SUMS_ROW_BYTES, row = first_row, end = row + row_count;
    for (; row + ROWS_AT_ONCE <= end && row + ROWS_AT_ONCE <= whole_rows; row += ROWS_AT_ONCE)
        FOR_THIS_ISA(add_group)(storage.at + row * SUMS_ROW_BYTES, columns, sums + SUMS_COLUMNS + row);
    for (; row < end; row++) {
        size_t size = row < whole_rows ? SUMS_ROW_BYTES : storage.size % SUMS_ROW_BYTES;
        if (size) sums[SUMS_COLUMNS + row] += add_row(storage.at + row * SUMS_ROW_BYTES, size, columns);
    }
    add_atomically(sums, columns, SUMS_COLUMNS);
}
