/* The part of the Python module that is in module_cells.c. */

#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

PyObject *py_stage_blocks(PyObject *module, PyObject *args);
PyObject *py_exchange_blocks(PyObject *module, PyObject *args);
PyObject *py_add_spans(PyObject *module, PyObject *args);
