/* A few changes in Rice codes, which need no tables: the coding SPARSE of docs/format.md. */

#pragma once

#include "bytes.h"

#define SKIP 255 /* the gap byte that skips this many words and marks none */

/* A chunk's changes, in the form that STEPS gives them before it codes them. */
typedef struct {
    size_t word_count, word_bytes;
    byte *gaps, *steps; /* each with room for a whole chunk */
    size_t gap_bytes, count;
} Sparse;

/* Returns how much it has written: nothing, unless that is less than `limit_bytes`. */
size_t write_sparse(const Sparse *changes, byte *to, size_t limit_bytes);

/* Fills in the changes, all within the chunk. False if `coded` is malformed. */
bool read_sparse(Reader coded, Sparse *changes);
