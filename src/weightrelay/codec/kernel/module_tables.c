/* The Python functions for tables, which have a chunk in each row. tables.py describes them. */

#include "module.h"

#include <stdlib.h>

#include "quantize.h"

typedef enum { HASH, CHECK, DIGEST, DECODE, RESTORE, ENCODE, CAPTURE, PROVE, APPLY } Verb;

#define ABSENT (-1)
/* Each row has its number of planes, their widths, and in the last byte its elements' size. */
#define WIDTHS_BYTES 16

typedef struct {
    int64_t number, start, size;
} Place;

typedef struct {
    Digest digest;
    int64_t coded_bytes;
    union {
        int64_t changed_bytes, record_start; /* of CAPTURE, and of PROVE */
    };
    byte base_check[SHORT_CHECK_BYTES]; /* of PROVE */
    bool is_ok;
} Result;

/* One place for each row, within buffers that are held for as long as the column is. */
typedef struct {
    Reader *rows; /* NULL where the place is absent */
    Py_buffer *held;
    size_t held_count;
} Column;

typedef struct {
    Verb verb;
    size_t row_count, column_count;
    Column *columns;
    Reader *row; /* the one in hand: its place in each column */
    const byte *widths;
    Scratch *scratch;
    byte *body; /* the codings so far */
    size_t body_bytes, room_bytes;
    Py_buffer labels;      /* of each row's record, for PROVE and APPLY */
    Py_buffer patch, used; /* for PROVE: where records go, and how many bytes of that are taken */
    size_t record_limit_bytes;
} Table;

static size_t size_of(Reader place) { return place.at ? place.end - place.at : 0; }

static bool open_column(Column *column, PyObject *pair, size_t count, int flags) {
    PyObject *buffers;
    const byte *places;
    Py_ssize_t places_bytes;
    if (!PyArg_ParseTuple(pair, "Oy#", &buffers, &places, &places_bytes)) return false;
    if ((size_t)places_bytes != count * sizeof(Place))
        return refuse("the columns of a table have the same length");
    column->rows = PyMem_Calloc(count, sizeof(Reader));
    column->held = PyMem_Malloc(count * sizeof(Py_buffer));
    if (!column->rows || !column->held) return PyErr_NoMemory(), false;
    int64_t last_number = ABSENT;
    for (size_t i = 0; i < count; i++) {
        Place place;
        memcpy(&place, places + i * sizeof place, sizeof place);
        if (place.number == ABSENT) continue;
        if (place.number != last_number) {
            if (place.number < 0 || place.number >= PySequence_Size(buffers))
                return refuse("a row names a buffer that is not there");
            PyObject *buffer = PySequence_GetItem(buffers, last_number = place.number);
            if (!buffer) return false;
            int error = PyObject_GetBuffer(buffer, &column->held[column->held_count], flags);
            Py_DECREF(buffer);
            if (error) return false;
            column->held_count++;
        }
        const Py_buffer *held = &column->held[column->held_count - 1];
        if (place.start < 0 || place.size < 0 || place.size > held->len - place.start)
            return refuse("a row lies outside its buffer");
        static byte nothing[1]; /* An empty buffer may have no address. */
        const byte *at = place.size ? (byte *)held->buf + place.start : nothing;
        column->rows[i] = (Reader){at, at + place.size};
    }
    return true;
}

static void close_column(Column *column) {
    while (column->held_count) PyBuffer_Release(&column->held[--column->held_count]);
    PyMem_Free(column->rows), PyMem_Free(column->held);
}

static void close_table(Table *table) {
    for (size_t c = 0; table->columns && c < table->column_count; c++)
        close_column(&table->columns[c]);
    PyMem_Free(table->columns), PyMem_Free(table->row), free(table->body);
    PyBuffer_Release(&table->labels);
    PyBuffer_Release(&table->patch), PyBuffer_Release(&table->used);
}

/* The first column has the chunks themselves. The second has their bases, or for CAPTURE their
 * sources, or for APPLY their records. The rest have the links, or for CAPTURE the bases' checks.
 * PROVE takes only the sizes from the first column. */
#define LEAST_COLUMNS 3 /* Those that are left out count as absent. */

static Chunk take_row(Table *table, size_t i) {
    Reader *row = table->row;
    for (size_t c = 0; c < table->column_count; c++) row[c] = table->columns[c].rows[i];
    const byte *widths = table->widths + (table->verb >= DECODE ? i * WIDTHS_BYTES : 0);
    size_t size = size_of(row[0]);
    return (Chunk){widths + 1, *widths, size, size_of(row[1]) == size ? row[1].at : NULL,
                   table->scratch, false};
}

static size_t element_bytes(const Table *table, size_t i) {
    return table->widths[(i + 1) * WIDTHS_BYTES - 1];
}

static bool is_sound(Table *table, size_t i) {
    Chunk chunk = take_row(table, i);
    const Reader *row = table->row;
    if (!row[0].at) return refuse("only a base or a link may be absent");
    if (chunk.size_bytes > MAX_CHUNK_BYTES) return refuse("a chunk is 1 MiB at most");
    if (table->verb >= DECODE && (chunk.plane_count >= WIDTHS_BYTES || !is_codable(&chunk)))
        return refuse("a chunk is whole words");
    if (table->verb >= PROVE) return is_whole_elements(chunk.size_bytes, element_bytes(table, i));
    if (table->verb != CAPTURE) return true;
    if (!chunk.base) return refuse("a copy is the size of its source");
    return !row[2].at || size_of(row[2]) == SHORT_CHECK_BYTES || refuse("a base's check is short");
}

#define MOST_ROOM_AHEAD_BYTES (20 << 20)

/* `realloc` copies under the heap's lock, and a thread of low priority would then keep every other
 * waiting. So a snapshot's body gets room at once for `rows_left` more rows like this one. */
static bool add_to_body(Table *table, size_t size, size_t rows_left) {
    if (size == 0) return true;
    if (table->body_bytes + size > table->room_bytes) {
        size_t needed = table->body_bytes + size, more = size * rows_left / 8 * 9;
        if (table->verb != ENCODE || more > MOST_ROOM_AHEAD_BYTES || more < needed) more = needed;
        byte *larger = realloc(table->body, table->room_bytes = needed + more);
        if (!larger) return false;
        table->body = larger;
    }
    memcpy(table->body + table->body_bytes, table->scratch->coded, size);
    return table->body_bytes += size, true;
}

static uint64_t label_of(const Table *table, size_t i) {
    uint64_t label;
    memcpy(&label, (const byte *)table->labels.buf + i * sizeof label, sizeof label);
    return label;
}

static size_t left_of(const Py_buffer *patch, uint64_t used) {
    return used < (size_t)patch->len ? patch->len - used : 0;
}

/* Threads share one patch, and each takes the room for a record once it knows the size. */
static int64_t keep_record(Table *table, const Collector *collector) {
    if (collector->is_left_out) return LEFT_OUT;
    if (collector->count == 0) return NO_CHANGES;
    size_t size = size_of_record(collector);
    uint64_t *used = table->used.buf, start = __atomic_load_n(used, __ATOMIC_RELAXED);
    do {
        if (size > left_of(&table->patch, start)) return LEFT_OUT;
    } while (!__atomic_compare_exchange_n(used, &start, start + size, true, __ATOMIC_RELAXED,
                                          __ATOMIC_RELAXED));
    write_record(collector, table->scratch, (byte *)table->patch.buf + start);
    return start;
}

static void prove_row(Table *table, size_t i, const Chunk *chunk, Result *result) {
    uint64_t used = __atomic_load_n((uint64_t *)table->used.buf, __ATOMIC_RELAXED);
    size_t left = left_of(&table->patch, used), limit = table->record_limit_bytes;
    Collector collector = {.element_bytes = element_bytes(table, i),
                           .limit_bytes = left < limit ? left : limit,
                           .label = label_of(table, i)};
    size_t link_count = table->column_count - 2;
    result->is_ok = prove_chunk(chunk, table->row + 2, link_count, &collector, &result->digest,
                                result->base_check);
    result->record_start = result->is_ok ? keep_record(table, &collector) : LEFT_OUT;
}

static void apply_row(Table *table, size_t i, const Chunk *chunk, Result *result) {
    byte *own = (byte *)table->row[0].at;
    size_t each = element_bytes(table, i);
    Record record;
    Reader from = table->row[1];
    if (from.at &&
        read_record(from, label_of(table, i), each, chunk->size_bytes, chunk->scratch, &record))
        store_record(&record, each, own);
    check_chunk(own, chunk->size_bytes, result->digest.check);
}

static Result run_row(Table *table, size_t i) {
    Chunk chunk = take_row(table, i);
    const Reader *row = table->row;
    byte *own = (byte *)row[0].at;
    Result result = {.is_ok = true};
    Digest *digest = &result.digest;
    switch (table->verb) {
    case HASH: hash_chunk(own, chunk.size_bytes, digest->hash); break;
    case CHECK: check_chunk(own, chunk.size_bytes, digest->check); break;
    case DIGEST: digest_chunk(own, chunk.size_bytes, chunk.scratch, digest); break;
    case ENCODE: result.coded_bytes = encode_chunk(&chunk, own); break;
    case DECODE:
        result.is_ok = rebuild_chunk(&chunk, row + 2, table->column_count - 2, own, digest);
        break;
    case RESTORE:
        result.is_ok = restore_chunk(&chunk, row + 2, table->column_count - 2, own, digest);
        break;
    case PROVE: prove_row(table, i, &chunk, &result); break;
    case APPLY: apply_row(table, i, &chunk, &result); break;
    case CAPTURE: {
        Captured captured = capture_chunk(&chunk, row[1].at, own, row[2].at, digest);
        result.coded_bytes = captured.coded_bytes, result.changed_bytes = captured.changed_bytes;
    }
    }
    return result;
}

/* Copying more than this would keep other threads from the GIL for longer than a handover does. */
#define LARGE_BODY_BYTES (256 << 10)

static PyObject *run_rows(Table *table, byte *results) {
    bool has_memory = true;
    Py_BEGIN_ALLOW_THREADS
    for (size_t i = 0; has_memory && i < table->row_count; i++) {
        Result result = run_row(table, i);
        memcpy(results + i * sizeof result, &result, sizeof result);
        has_memory = add_to_body(table, result.coded_bytes, table->row_count - i - 1);
    }
    fence_streams();
    __atomic_thread_fence(__ATOMIC_RELEASE); /* Records come before the entries that name them. */
    Py_END_ALLOW_THREADS
    if (!has_memory) return PyErr_NoMemory();
    if (table->body_bytes < LARGE_BODY_BYTES)
        return PyBytes_FromStringAndSize((char *)table->body, table->body_bytes);
    PyObject *body = PyBytes_FromStringAndSize(NULL, table->body_bytes);
    if (!body) return NULL;
    char *to = PyBytes_AsString(body);
    Py_BEGIN_ALLOW_THREADS
    memcpy(to, table->body, table->body_bytes);
    free(table->body), table->body = NULL;
    Py_END_ALLOW_THREADS
    return body;
}

static bool open_table(Table *table, PyObject *columns, size_t widths_bytes) {
    Verb verb = table->verb;
    if (verb > APPLY || table->column_count < (verb >= DECODE ? 2 : 1))
        return refuse("a table lacks its verb or a column");
    if (verb >= DECODE && widths_bytes != table->row_count * WIDTHS_BYTES)
        return refuse("the columns of a table have the same length");
    if (verb >= PROVE && (size_t)table->labels.len != table->row_count * sizeof(uint64_t))
        return refuse("the columns of a table have the same length");
    if (verb == PROVE && (table->used.len != sizeof(uint64_t) || (uintptr_t)table->used.buf % 8))
        return refuse("a patch's used bytes are one aligned integer");
    bool writes = verb == DECODE || verb == RESTORE || verb == CAPTURE || verb == APPLY;
    table->columns = PyMem_Calloc(table->column_count, sizeof(Column));
    table->row = PyMem_Calloc(table->column_count + LEAST_COLUMNS, sizeof(Reader));
    if (!table->columns || !table->row) return PyErr_NoMemory(), false;
    for (size_t c = 0; c < table->column_count; c++) {
        int flags = c == 0 && writes ? PyBUF_WRITABLE : PyBUF_SIMPLE;
        if (!open_column(&table->columns[c], PyTuple_GetItem(columns, c), table->row_count, flags))
            return false;
    }
    for (size_t i = 0; i < table->row_count; i++)
        if (!is_sound(table, i)) return false;
    return true;
}

PyObject *py_run_table(PyObject *Py_UNUSED(module), PyObject *args) {
    unsigned char verb;
    PyObject *columns, *widths, *body = NULL;
    Py_buffer results, scratch, labels = {0}, patch = {0}, used = {0};
    Py_ssize_t record_limit_bytes = 0;
    if (!PyArg_ParseTuple(args, "bO!Sw*w*|y*w*w*n", &verb, &PyTuple_Type, &columns, &widths,
                          &results, &scratch, &labels, &patch, &used, &record_limit_bytes))
        return NULL;
    Table table = {.verb = verb,
                   .row_count = results.len / sizeof(Result),
                   .column_count = PyTuple_Size(columns),
                   .widths = (const byte *)PyBytes_AsString(widths),
                   .scratch = scratch.buf,
                   .labels = labels,
                   .patch = patch,
                   .used = used,
                   .record_limit_bytes = record_limit_bytes};
    if (is_scratch(&scratch) && open_table(&table, columns, PyBytes_Size(widths)))
        body = run_rows(&table, results.buf);
    close_table(&table), PyBuffer_Release(&results), PyBuffer_Release(&scratch);
    return body;
}

/* ---- Block-scaled FP8: a run of a matrix's elements in each row. See blocks.py. ---- */

static bool fits(Run run, Reader source, size_t block_count, const Py_buffer *out) {
    uint64_t all = run.columns | run.first | run.first_block | run.out_start;
    if ((run.word_bytes != 2 && run.word_bytes != 4) || !run.columns || all >> 48)
        return refuse("a run is of a BF16 or FP32 matrix");
    size_t count = size_of(source) / run.word_bytes;
    if (!count || size_of(source) % run.word_bytes) return refuse("a run is whole words");
    size_t down = (run.first + count - 1) / run.columns / FP8_BLOCK + 1;
    size_t across = (run.columns + FP8_BLOCK - 1) / FP8_BLOCK;
    return (run.first_block + down * across <= block_count &&
            (!out->obj || run.out_start + count <= (size_t)out->len)) ||
           refuse("a row lies outside its buffer");
}

PyObject *py_run_blocks(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *pair;
    const byte *runs;
    Py_ssize_t runs_bytes;
    Py_buffer blocks, out = {0};
    if (!PyArg_ParseTuple(args, "Oy#w*|w*", &pair, &runs, &runs_bytes, &blocks, &out)) return NULL;
    Run run;
    Column sources = {0};
    size_t count = runs_bytes / sizeof run;
    bool is_ok = open_column(&sources, pair, count, PyBUF_SIMPLE);
    for (size_t i = 0; is_ok && i < count; i++) {
        memcpy(&run, runs + i * sizeof run, sizeof run);
        is_ok = fits(run, sources.rows[i], blocks.len / sizeof(float), &out);
    }
    Py_BEGIN_ALLOW_THREADS
    for (size_t i = 0; is_ok && i < count; i++) {
        memcpy(&run, runs + i * sizeof run, sizeof run);
        size_t words = size_of(sources.rows[i]) / run.word_bytes;
        if (out.obj) quantize_run(run, sources.rows[i].at, words, blocks.buf, out.buf);
        else measure_run(run, sources.rows[i].at, words, blocks.buf);
    }
    Py_END_ALLOW_THREADS
    close_column(&sources), PyBuffer_Release(&blocks), PyBuffer_Release(&out);
    return is_ok ? Py_NewRef(Py_None) : NULL;
}
