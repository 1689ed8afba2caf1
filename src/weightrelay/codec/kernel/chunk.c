#include "chunk.h"

#include <math.h>

#include "keyframe.h"

#define STEPS_SAMPLE 512 /* changes, at least */
#define WIDEST_STRIDE 16
#define FEW_CHANGES 48    /* With so few, BY_CLASS does not pay for its header. */
#define SPARSE_BYTES 1024 /* In a longer coding, the tables hardly count. */
#define SAMPLE_ERROR 1.03 /* of the steps' estimate, where the number of changes is known */
#define CLOSE_CALL 1.25   /* Elsewhere a sample is not trusted with a ratio below this. */

bool is_short_float(const Chunk *chunk) {
    const byte *widths = chunk->widths;
    return chunk->plane_count >= 3 && widths[0] == 1 && widths[1] >= 5 && word_bytes(chunk) == 2;
}

bool is_byte_float(const Chunk *chunk) { return chunk->plane_count == 3 && word_bytes(chunk) == 1; }

Base base_of(const Chunk *chunk) {
    return (Base){chunk->base, chunk->size_bytes / 2, 15 - chunk->widths[1]};
}

static Chunk without_base(const Chunk *chunk) {
    Chunk alone = *chunk;
    alone.base = NULL, alone.is_compared = false;
    return alone;
}

/* ---- Encoding: see journal/choosing.md ---- */

/* For each coding, the size above which it is worth making. Those of STEPS and PLANES err low, so
 * that no chunk comes out larger than it would with those two alone. For 8-bit floats,
 * BY_BAND takes the place of BY_CLASS. */
typedef struct {
    double bytes[BY_CLASS + 1]; /* infinite if it is out of the running, or already made */
    bool has_keyframe;
} Bids;

size_t changed_bytes(const Chunk *chunk, const void *new) {
    if (!chunk->base) return chunk->size_bytes;
    if (chunk->is_compared && is_byte_float(chunk)) return chunk->scratch->bands.count;
    if (chunk->is_compared) return 2 * chunk->scratch->classes.rounds[1].count;
    return word_bytes(chunk) * count_changes(chunk, new);
}

static Chunk compared(const Chunk *chunk, const void *new) {
    Chunk result = *chunk;
    if (chunk->is_compared || !chunk->base) return result;
    if (is_byte_float(chunk)) {
        begin_bands(&chunk->scratch->bands);
        result.is_compared =
            compare_bytes(&chunk->scratch->bands, chunk->base, new, chunk->size_bytes);
    }
    if (!is_short_float(chunk)) return result;
    Base all = base_of(chunk), part = all;
    begin_classes(&chunk->scratch->classes, all);
    for (size_t i = 0; i < all.count; i += part.count, part.words += part.count) {
        part.count = all.count - i < PART_WORDS ? all.count - i : PART_WORDS;
        compare_part(&chunk->scratch->classes, part, i, (const Word *)new + i);
    }
    return result.is_compared = true, result;
}

/* False if `new` is the base. Leaves the plan of BY_CLASS made. */
static bool bid_on_deltas(const Chunk *chunk, const void *new, Bids *bids) {
    if (!chunk->is_compared) {
        if (memcmp(new, chunk->base, chunk->size_bytes) == 0) return false;
        bids->bytes[STEPS] = estimate_planes(chunk, new, WIDEST_STRIDE, 0);
        return true;
    }
    size_t changes = changed_bytes(chunk, new) / word_bytes(chunk);
    if (changes == 0) return false;
    if (is_byte_float(chunk)) bids->bytes[BY_CLASS] = plan_bands(&chunk->scratch->bands);
    else if (changes > FEW_CHANGES) plan_classes(&chunk->scratch->classes, &bids->bytes[BY_CLASS]);
    size_t stride = changes / STEPS_SAMPLE;
    if (stride > 2 * WIDEST_STRIDE) stride = 2 * WIDEST_STRIDE;
    bids->bytes[STEPS] = estimate_planes(chunk, new, stride, changes) / SAMPLE_ERROR;
    return true;
}

/* A delta of `delta_bytes` may be so large because the base has nothing to do with the new words.
 */
static void bid_on_keyframe(const Chunk *chunk, const void *new, double delta_bytes, Bids *bids) {
    if (bids->has_keyframe || delta_bytes <= chunk->size_bytes / 8) return;
    bids->has_keyframe = true;
    Chunk alone = without_base(chunk);
    bids->bytes[PLANES] = estimate_planes(&alone, new, 2 * WIDEST_STRIDE, 0);
    if (bids->bytes[PLANES] > delta_bytes * CLOSE_CALL) return;
    bids->bytes[PLANES] = estimate_planes(&alone, new, 1, 0);
    if (isfinite(bids->bytes[STEPS])) bids->bytes[STEPS] = estimate_planes(chunk, new, 1, 0);
}

static Coding lowest(const Bids *bids) {
    Coding coding = bids->bytes[STEPS] <= bids->bytes[PLANES] ? STEPS : PLANES;
    return bids->bytes[BY_CLASS] < bids->bytes[coding] ? BY_CLASS : coding;
}

/* Writes the first byte too. Returns the size of the rest, or 0 if that coding can't be had. */
static size_t make(const Chunk *chunk, const void *new, Coding coding, byte *to) {
    Chunk alone = without_base(chunk);
    *to = coding;
    if (coding == BY_CLASS && is_byte_float(chunk))
        return *to = BY_BAND, write_bands(&chunk->scratch->bands, to + 1);
    if (coding == BY_CLASS)
        return write_classes(&chunk->scratch->classes, to + 1, chunk->size_bytes);
    if (coding == STEPS) return encode_planes(chunk, new, to + 1);
    size_t size = encode_keyframe(chunk, new, to + 1);
    if (size) *to = KEYFRAME;
    return size ? size : encode_planes(&alone, new, to + 1);
}

/* The lowest bid is made. Another is only if that turns out larger than the other's bid. */
static size_t encode_compared(const Chunk *chunk, const void *new) {
    Bids bids = {.bytes = {[PLANES] = INFINITY, [STEPS] = INFINITY, [BY_CLASS] = INFINITY}};
    if (!chunk->base) bids.bytes[PLANES] = 0, bids.has_keyframe = true;
    else if (!bid_on_deltas(chunk, new, &bids)) return 0;
    bid_on_keyframe(chunk, new, bids.bytes[lowest(&bids)], &bids);

    byte *coded = chunk->scratch->coded, *to = coded;
    size_t best = chunk->size_bytes;
    for (Coding coding; bids.bytes[coding = lowest(&bids)] < best;) {
        size_t size = make(chunk, new, coding, to);
        bids.bytes[coding] = INFINITY;
        /* The promise is only about the other two, so a small gain isn't worth a second coding. */
        bids.bytes[BY_CLASS] *= SAMPLE_ERROR * SAMPLE_ERROR;
        if (size && size < best) {
            if (to != coded) memmove(coded, to, 1 + size);
            best = size, to = coded + 1 + size;
        }
        bid_on_keyframe(chunk, new, best, &bids);
    }
    size_t sparse = 0;
    if (chunk->base && best <= SPARSE_BYTES) sparse = encode_sparse(chunk, new, coded + 1, best);
    if (sparse) return coded[0] = SPARSE, 1 + sparse;
    if (to == coded) coded[0] = RAW, memcpy(coded + 1, new, best);
    return 1 + best;
}

size_t encode_chunk(const Chunk *chunk, const void *new) {
    Chunk ready = compared(chunk, new);
    return encode_compared(&ready, new);
}

size_t encode_classes(const Chunk *chunk, const void *new) {
    Scratch *scratch = chunk->scratch;
    double bytes;
    if (!compared(chunk, new).is_compared) return 0;
    if (is_byte_float(chunk))
        return plan_bands(&scratch->bands), write_bands(&scratch->bands, scratch->coded);
    if (!plan_classes(&scratch->classes, &bytes)) return 0;
    return write_classes(&scratch->classes, scratch->coded, chunk->size_bytes);
}

/* ---- Decoding ---- */

static bool copy(const void *from, size_t size, void *out) {
    if (from != out) memmove(out, from, size);
    return true;
}

bool read_by_class(const Chunk *chunk, Reader coded, const void *wanted, bool is_listed) {
    return chunk->base && is_short_float(chunk) &&
           read_classes(&chunk->scratch->classes, base_of(chunk), coded, wanted, is_listed);
}

bool read_by_band(const Chunk *chunk, Reader coded) {
    return chunk->base && is_byte_float(chunk) &&
           read_bands(&chunk->scratch->bands, chunk->base, chunk->size_bytes, coded);
}

bool decode_chunk(const Chunk *chunk, Reader coded, void *out) {
    const byte *first = take(&coded, 1);
    if (!first) return chunk->base && copy(chunk->base, chunk->size_bytes, out);
    Chunk alone = without_base(chunk);
    size_t size = coded.end - coded.at;
    switch (*first) {
    case RAW: return size == chunk->size_bytes && copy(coded.at, size, out);
    case PLANES: return decode_planes(&alone, coded, out);
    case STEPS: return chunk->base && decode_planes(chunk, coded, out);
    case BY_CLASS:
        if (!read_by_class(chunk, coded, out == chunk->base ? NULL : out, false)) return false;
        step_words(&chunk->scratch->classes, base_of(chunk), 0, chunk->size_bytes / 2, out);
        return true;
    case KEYFRAME: return decode_keyframe(chunk, coded, out);
    case SPARSE: return chunk->base && decode_sparse(chunk, coded, out);
    case BY_BAND:
        if (!read_by_band(chunk, coded)) return false;
        return step_bytes(&chunk->scratch->bands, chunk->base, 0, chunk->size_bytes, out), true;
    default: return false;
    }
}
