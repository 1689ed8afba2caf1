/* The steps of 16-bit floats, given the base's exponents: the coding BY_CLASS of docs/format.md.
 *
 * A word's *class* is how far its base's exponent lies below the chunk's `top`. Its *depth* is 0 if
 * it is unchanged, and otherwise grows with the size of its step. Round r asks each word of depth r
 * or more whether it is deeper still, and codes the answer by the chance of its class. So round 0
 * is the plane of which words changed, and the later ones say by how much. The direction and the
 * low bits of a large step are noise, and are stored as they are: the *extras*. */

#pragma once

#include "groups.h"

#define MAX_WORDS (1 << 19)
#define PART_WORDS 2048 /* So many, with their base and a copy, fit in the first cache. */
#define SLACK 1024 /* for a header, a group's overrun, or the extras that the states carry */

typedef struct {
    Tag *tags;
    uint64_t *masks;
    size_t count;
} Round;

/* All that the header holds. */
typedef struct {
    int top, depth; /* the greatest, and so the number of rounds */
    size_t lanes;
    bool is_bundled;
    byte shifts[CLASSES];
    byte levels[MAX_DEPTH][CLASSES];
} Model;

/* Sized for the worst case. Only what gets used costs memory. */
typedef struct {
    _Alignas(64) Tag tags[(MAX_DEPTH + 2) * (MAX_WORDS + 2 * GROUP)];
    uint64_t masks[(MAX_DEPTH + 2) * (MAX_WORDS / GROUP + 2)];
    Word steps[MAX_WORDS + GROUP];
    uint32_t changes_before[MAX_WORDS / PART_WORDS + 2]; /* each part, and the end */
    /* A proof has the decoder list the changes, and visits only those (journal/proof-speed.md).
     * These are the low 16 bits of their positions, and their old bits. `steps` gets the new. */
    bool is_listed;
    uint16_t positions[MAX_WORDS + GROUP];
    Word olds[MAX_WORDS + GROUP];
    byte extras[2 * MAX_WORDS + SLACK];
    Word spills[MAX_DEPTH * MAX_WORDS + SLACK];
    Round rounds[MAX_DEPTH + 2];
    Model model;
    size_t extra_bytes, steps_done;
} Classes;

typedef struct {
    const Word *words;
    size_t count;
    int mantissa_bits;
} Base;

/* Encoding has three stages. The first is `begin_classes`, and `compare_part` on each part of the
 * chunk, in order. `part` and `new` hold only that part. Nothing reads the base again. */
void begin_classes(Classes *, Base);
void compare_part(Classes *, Base part, size_t start, const Word *new);

/* The steps of the changed words from this one on, which starts a group. */
const Word *steps_from(const Classes *, size_t start);

/* The second. Returns how many words changed. If any did, `bytes` is about how long the coding will
 * be. */
size_t plan_classes(Classes *, double *bytes);

/* The third. Returns how much it wrote, or 0 if that would have been more than `room`. */
size_t write_classes(Classes *, byte *to, size_t room);

/* Decoding has two. The first is false if `coded` is malformed. It fetches `wanted` into the cache
 * meanwhile, unless that is NULL. A list pays only if the caller needs the changes themselves. */
bool read_classes(Classes *, Base, Reader coded, const Word *wanted, bool is_listed);

/* The second can't fail. It takes stretches in order, and only the last may end within a part.
 * `out` is where this stretch goes, which may be where it lies in the base. */
void step_words(Classes *, Base, size_t start, size_t count, Word *out);

/* Takes its place if the changes are listed. `out` must already have a copy of the base's stretch,
 * which must not cross a multiple of 65,536 words. */
void store_listed(const Classes *, size_t start, size_t count, Word *out);
