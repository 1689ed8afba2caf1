/* What the files of the Python module share. */

#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "passes.h"

#define NO_CHANGES 0 /* These two stand in for the start of a record. */
#define LEFT_OUT (-1)

static inline bool refuse(const char *reason) {
    return PyErr_SetString(PyExc_ValueError, reason), false;
}

static inline bool is_scratch(const Py_buffer *scratch) {
    return ((size_t)scratch->len >= sizeof(Scratch) &&
            (uintptr_t)scratch->buf % _Alignof(Scratch) == 0) ||
           refuse("the scratch is too small, or not aligned");
}

static inline bool is_whole_elements(size_t size, size_t each) {
    return ((each == 1 || each == 2 || each == 4 || each == 8) && size % each == 0) ||
           refuse("a chunk is whole elements");
}

/* These are in module_tables.c. */
PyObject *py_run_table(PyObject *module, PyObject *args);
PyObject *py_run_blocks(PyObject *module, PyObject *args);

/* These are in module_cells.c. */
PyObject *py_stage_blocks(PyObject *module, PyObject *args);
PyObject *py_exchange_blocks(PyObject *module, PyObject *args);
PyObject *py_add_spans(PyObject *module, PyObject *args);
