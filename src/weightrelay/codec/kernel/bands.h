/* The changes of 8-bit floats, given the base's exponents: the coding BY_BAND of docs/format.md.
 *
 * A step of training changes a small weight far more often than a large one. A word's *band* is the
 * top three bits of its base's exponent, and its *index* is how many words of that band precede it.
 * Each band has its own list of changes, whose gaps count only the words of that band. About one
 * word in a thousand changes, so nothing is done for the others but to count them. */

#pragma once

#include "rice.h"

#define BANDS 8
#define MOST_LISTED (1 << 18) /* changes in a chunk */
#define STRIP_BYTES 256
#define MOST_STRIPS ((1 << 20) / STRIP_BYTES)

typedef struct {
    uint32_t place;
    uint32_t step : 8, band : 3, index : 21;
} Change;

/* The three bits of the bands of 64 words. */
typedef struct {
    uint64_t low, middle, high;
} BandBits;

/* Sized for the worst case. Only what gets used costs memory. */
typedef struct {
    Change changes[MOST_LISTED + BANDS]; /* by place, but in a decoder by band first */
    uint64_t gaps[MOST_LISTED];          /* by band */
    uint64_t steps[MOST_LISTED];
    BandBits bits[MOST_STRIPS * STRIP_BYTES / 64];
    uint32_t before[(MOST_STRIPS + 1) * BANDS]; /* each strip, how many words each band has */
    uint32_t tally[BANDS];
    uint32_t starts[BANDS + 1]; /* of each band's changes */
    Code gap_codes[BANDS];
    Code step_codes[BANDS];
    size_t count;
} Bands;

/* Encoding has three stages. The first is `begin_bands`, and `compare_bytes` on each part of the
 * chunk, in order. All but the last are multiples of 64 words. It is false if too many changed. */
void begin_bands(Bands *);
bool compare_bytes(Bands *, const byte *base, const byte *new, size_t size);

/* Those at this place or after it. One whose place is beyond any chunk follows the last. */
const Change *changes_from(const Bands *, size_t place);

/* The second returns how much the third will write. */
size_t plan_bands(Bands *);
size_t write_bands(const Bands *, byte *start);

/* Decoding has two. The first is false if `coded` is malformed. */
bool read_bands(Bands *, const byte *base, size_t size, Reader coded);

/* The second takes stretches in order. `out` is where this one goes, which may be where it lies in
 * the base. */
void step_bytes(Bands *, const byte *base, size_t start, size_t size, byte *out);
