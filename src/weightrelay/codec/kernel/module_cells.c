/* The Python functions for cells.h. Like the rest of the module, each releases the GIL once. */

#include "module.h"

#include "cells.h"

static PyObject *refusal(const char *reason) { return refuse(reason), NULL; }

static Memory memory_of(const Py_buffer *buffer) { return (Memory){buffer->buf, buffer->len}; }

static bool is_table(const Py_buffer *buffer, size_t row_bytes) {
    return buffer->len % row_bytes == 0 && (!buffer->len || (uintptr_t)buffer->buf % 8 == 0);
}

PyObject *py_stage_blocks(PyObject *Py_UNUSED(module), PyObject *args) {
    enum { PATCH, JOBS, ENTRIES, BLOCKS, SUMS, ROOM, USED, SPARE, SCRATCH, ARGUMENT_COUNT };
    Py_buffer it[ARGUMENT_COUNT];
    if (!PyArg_ParseTuple(args, "y*y*y*w*w*w*w*w*w*", it + PATCH, it + JOBS, it + ENTRIES,
                          it + BLOCKS, it + SUMS, it + ROOM, it + USED, it + SPARE, it + SCRATCH))
        return NULL;
    Staged staged = MALFORMED;
    if (is_table(it + JOBS, sizeof(Job)) && is_table(it + ENTRIES, 8) &&
        is_table(it + BLOCKS, sizeof(Block)) && is_table(it + SUMS, 8) && is_table(it + USED, 8) &&
        it[USED].len && (size_t)it[SCRATCH].len >= sizeof(Scratch) &&
        (uintptr_t)it[SCRATCH].buf % _Alignof(Scratch) == 0) {
        Stager stager = {.patch = {it[PATCH].buf, (byte *)it[PATCH].buf + it[PATCH].len},
                         .jobs = it[JOBS].buf,
                         .job_count = it[JOBS].len / sizeof(Job),
                         .entries = it[ENTRIES].buf,
                         .entry_count = it[ENTRIES].len / 8,
                         .sums = it[SUMS].buf,
                         .sum_count = it[SUMS].len / 8,
                         .room = memory_of(it + ROOM),
                         .used = it[USED].buf,
                         .spare = memory_of(it + SPARE),
                         .scratch = it[SCRATCH].buf};
        Py_BEGIN_ALLOW_THREADS
        staged = stage_blocks(&stager, it[BLOCKS].buf, it[BLOCKS].len / sizeof(Block));
        Py_END_ALLOW_THREADS
    }
    for (int i = 0; i < ARGUMENT_COUNT; i++) PyBuffer_Release(it + i);
    if (staged == MALFORMED) return refusal("a table is malformed, or leads outside its storage");
    return staged == NO_MEMORY ? PyErr_NoMemory() : PyLong_FromLong(staged);
}

/* The storage of each row of a table, whose first word is the storage's number. */
typedef struct {
    Memory *of_rows;
    Py_buffer *held;
    size_t row_count, held_count;
} Storages;

static bool hold(Storages *it, PyObject *storages, const Py_buffer *table, size_t row_bytes,
                 int flags) {
    if (!is_table(table, row_bytes)) return refusal("a table is malformed");
    it->row_count = table->len / row_bytes;
    it->of_rows = PyMem_Calloc(it->row_count, sizeof(Memory));
    it->held = PyMem_Calloc(it->row_count, sizeof(Py_buffer));
    if (!it->of_rows || !it->held) return PyErr_NoMemory();
    for (uint64_t i = 0, last = 0; i < it->row_count; i++) {
        uint64_t number = *(const uint64_t *)((const byte *)table->buf + i * row_bytes);
        if (i == 0 || number != last) {
            if (number >= (uint64_t)PyTuple_Size(storages)) return refusal("a storage is not there");
            PyObject *storage = PyTuple_GetItem(storages, last = number);
            if (PyObject_GetBuffer(storage, it->held + it->held_count, flags)) return false;
            it->held_count++;
        }
        it->of_rows[i] = memory_of(it->held + it->held_count - 1);
    }
    return true;
}

static void release(Storages *it) {
    while (it->held_count) PyBuffer_Release(it->held + --it->held_count);
    PyMem_Free(it->of_rows), PyMem_Free(it->held);
}

PyObject *py_exchange_blocks(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *tuple, *result = NULL;
    Py_buffer table, room;
    int wanted;
    if (!PyArg_ParseTuple(args, "O!w*w*p", &PyTuple_Type, &tuple, &table, &room, &wanted))
        return NULL;
    Storages storages = {0};
    if (hold(&storages, tuple, &table, sizeof(Block), PyBUF_WRITABLE)) {
        Block *blocks = table.buf;
        bool is_sound = true;
        Py_BEGIN_ALLOW_THREADS
        for (size_t i = 0; is_sound && i < storages.row_count; i++)
            if (blocks[i].is_exchanged != (uint64_t)wanted)
                is_sound = exchange_block(blocks + i, memory_of(&room), storages.of_rows[i]);
        Py_END_ALLOW_THREADS
        result = is_sound ? Py_NewRef(Py_None) : refusal("a block is malformed");
    }
    release(&storages), PyBuffer_Release(&table), PyBuffer_Release(&room);
    return result;
}

typedef struct {
    uint64_t storage, first_row, row_count, sums_at;
} Span;

static bool add_span(Span span, Memory storage, const Py_buffer *sums) {
    size_t sum_count = sum_count_of(storage.size), rows = sum_count - SUMS_COLUMNS;
    size_t all = sums->len / 8;
    if (span.first_row > rows || span.row_count > rows - span.first_row) return false;
    if (span.sums_at > all || sum_count > all - span.sums_at) return false;
    add_rows(storage, span.first_row, span.row_count, (uint64_t *)sums->buf + span.sums_at);
    return true;
}

PyObject *py_add_spans(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *tuple, *result = NULL;
    Py_buffer table, sums;
    if (!PyArg_ParseTuple(args, "O!y*w*", &PyTuple_Type, &tuple, &table, &sums)) return NULL;
    Storages storages = {0};
    if (hold(&storages, tuple, &table, sizeof(Span), PyBUF_SIMPLE)) {
        bool is_sound = is_table(&sums, 8);
        Py_BEGIN_ALLOW_THREADS
        for (size_t i = 0; is_sound && i < storages.row_count; i++)
            is_sound = add_span(((const Span *)table.buf)[i], storages.of_rows[i], &sums);
        Py_END_ALLOW_THREADS
        result = is_sound ? Py_NewRef(Py_None) : refusal("a span lies outside its storage or sums");
    }
    release(&storages), PyBuffer_Release(&table), PyBuffer_Release(&sums);
    return result;
}
