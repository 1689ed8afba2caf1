#include "planes.h"

#include "entropy.h"
#include "sparse.h"

/* ---- Packing: planes of 1 bit always, and of 7 bits in a keyframe ---- */

static inline void spread_bits(byte bits, byte *flags) {
    uint64_t eight = bits * 0x0101010101010101ull & 0x8040201008040201;
    eight = (eight + 0x7F7F7F7F7F7F7F7F) >> 7 & 0x0101010101010101;
    memcpy(flags, &eight, 8);
}

static size_t packed_bytes(size_t count, int width, bool keyframe) {
    return width == 1 || (width == 7 && keyframe) ? (count * width + 7) / 8 : count;
}

/* In place. The plane has room for a whole last group of 8. */
static void pack(byte *plane, size_t count, int width, bool keyframe) {
    if (width == 1) {
        memset(plane + count, 0, -count % 8);
        for (size_t i = 0; i < count; i += 8) plane[i / 8] = gather_bits(plane + i);
    } else if (width == 7 && keyframe) {
        /* The last eighth hides in the top bits of the rest. Entropy coding would reach the same
         * 7 bits, several times more slowly. */
        size_t eighth = count / 8;
        const byte *hidden = plane + count - eighth;
        for (int bit = 0; bit < 7; bit++, plane += eighth)
            for (size_t i = 0; i < eighth; i++) plane[i] |= hidden[i] & (byte)(1 << bit) ? 0x80 : 0;
    }
}

/* Returns the plane with a byte for each word, though bits above its width may be set. */
static const byte *unpack(const byte *packed, size_t count, int width, bool keyframe, byte *plane) {
    if (width == 1) {
        for (size_t i = 0; i < count; i += 8) spread_bits(packed[i / 8], plane + i);
    } else if (width == 7 && keyframe) {
        size_t eighth = count / 8;
        byte *hidden = plane + count - eighth;
        memcpy(plane, packed, count - eighth);
        memset(hidden, 0, eighth);
        for (int bit = 0; bit < 7; bit++, packed += eighth)
            for (size_t i = 0; i < eighth; i++) hidden[i] |= packed[i] & 0x80 ? 1 << bit : 0;
    } else {
        return packed;
    }
    return plane;
}

/* ---- Words ---- */

typedef struct {
    uint32_t count, gap_bytes;
} Changes;

static inline void add_gap(size_t gap, byte *gaps, Changes *found) {
    for (; gap >= SKIP; gap -= SKIP) gaps[found->gap_bytes++] = SKIP;
    gaps[found->gap_bytes++] = gap;
}

typedef struct {
    size_t word_bytes;
    void (*extract)(const void *words, size_t count, int shift, int width, byte *plane);
    void (*deposit)(const byte *plane, size_t count, int shift, int width, void *words);
    Changes (*gather)(const void *new, const void *base, size_t count, byte *gaps, void *steps);
    void (*scatter)(const void *steps, const byte *gaps, size_t gap_bytes, void *words);
    size_t (*count)(const void *new, const void *base, size_t count);
} Loops;

#define BITS 8
#include "words.h"
#define BITS 16
#include "words.h"
#define BITS 32
#include "words.h"
#define BITS 64
#include "words.h"

static const Loops *loops_for(const Chunk *chunk) {
    static const Loops *const by_bits[65] = {
        [8] = &loops8, [16] = &loops16, [32] = &loops32, [64] = &loops64};
    size_t bits = 0;
    for (size_t i = 0; i < chunk->plane_count; i++) {
        if (chunk->widths[i] < 1 || chunk->widths[i] > 8) return NULL;
        bits += chunk->widths[i];
    }
    return bits <= 64 ? by_bits[bits] : NULL;
}

bool is_codable(const Chunk *chunk) {
    const Loops *loops = loops_for(chunk);
    return loops && chunk->size_bytes <= MAX_CHUNK_BYTES &&
           chunk->size_bytes % loops->word_bytes == 0 &&
           chunk->plane_count <= 3 * loops->word_bytes;
}

size_t word_bytes(const Chunk *chunk) { return loops_for(chunk)->word_bytes; }

size_t count_changes(const Chunk *chunk, const void *new) {
    const Loops *loops = loops_for(chunk);
    return loops->count(new, chunk->base, chunk->size_bytes / loops->word_bytes);
}

/* Of `count` words from `start`, which begins a group, as does their end unless the chunk ends. */
static Changes gather(const Chunk *chunk, const byte *new, size_t start, size_t count, byte *gaps,
                      void *steps) {
    if (!chunk->is_compared) {
        size_t at = start * word_bytes(chunk);
        return loops_for(chunk)->gather(new + at, (const byte *)chunk->base + at, count, gaps, steps);
    }
    Changes found = {0, 0};
    if (word_bytes(chunk) == 1) {
        const Change *it = changes_from(&chunk->scratch->bands, start);
        for (size_t next = start; it->place < start + count; next = it++->place + 1) {
            add_gap(it->place - next, gaps, &found);
            byte step = new[it->place] - ((const byte *)chunk->base)[it->place];
            ((byte *)steps)[found.count++] = zigzag8(step);
        }
        return found;
    }
    const Classes *classes = &chunk->scratch->classes;
    const Word *from = steps_from(classes, start);
    for (size_t first = 0, next = 0; first < count; first += GROUP) {
        EACH_MARKED(i, classes->masks[(start + first) / GROUP]) {
            add_gap(first + i - next, gaps, &found), next = first + i + 1;
            ((Word *)steps)[found.count++] = zigzag16(*from++);
        }
    }
    return found;
}

/* ---- Estimating ---- */

#define SAMPLE_BLOCK 256 /* words */
#define MIN_BLOCKS 32

static bool is_zeros(const byte *plain, size_t size) {
    return size == 0 || (plain[0] == 0 && memcmp(plain, plain + 1, size - 1) == 0);
}

/* For a stream `scale` times as long as this sample of it. */
static double estimate_stream(const byte *plain, size_t size, double scale) {
    if (is_zeros(plain, size)) return 4;
    if (size * scale <= RANS_OVERHEAD) return 4 + size * scale;
    uint32_t counts[256] = {0}, symbols = 0;
    for (size_t i = 0; i < size; i++) counts[plain[i]]++;
    for (int symbol = 0; symbol < 256; symbol++) symbols += counts[symbol] > 0;
    double coded = entropy_bits(counts, 256) / 8 * scale + RANS_OVERHEAD + symbols;
    return 4 + (coded < size * scale ? coded : size * scale);
}

/* Which block of its run is sampled. An even spacing could fall in step with a matrix's rows. */
static size_t jitter(size_t run, size_t stride) {
    uint32_t mixed = (run + 1) * 0x9E3779B9u;
    return (uint64_t)((mixed ^ mixed >> 15) * 0x85EBCA6Bu) * stride >> 32;
}

/* Leaves the words or their steps in the scratch. `sampled` is how many words it looked at. */
static Changes take_sample(const Chunk *chunk, const byte *new, size_t stride, size_t *sampled) {
    const Loops *loops = loops_for(chunk);
    size_t size = loops->word_bytes, all = chunk->size_bytes / size;
    /* Few changes have long gaps, which need long blocks. */
    size_t block = stride == 1 ? all : stride < 16 ? 4 * SAMPLE_BLOCK : SAMPLE_BLOCK;
    Changes found = {0, 0};
    *sampled = 0;
    for (size_t run = 0, i; (i = (run * stride + jitter(run, stride)) * block) < all; run++) {
        size_t words = all - i < block ? all - i : block;
        byte *to = chunk->scratch->words + found.count * size;
        Changes more = {words, 0};
        if (!chunk->base) memcpy(to, new + i * size, words * size);
        else more = gather(chunk, new, i, words, chunk->scratch->gaps + found.gap_bytes, to);
        *sampled += words, found.count += more.count, found.gap_bytes += more.gap_bytes;
    }
    return found;
}

double estimate_planes(const Chunk *chunk, const void *new, size_t stride, size_t changes) {
    const Loops *loops = loops_for(chunk);
    Scratch *scratch = chunk->scratch;
    size_t size = loops->word_bytes, all = chunk->size_bytes / size, sampled;
    size_t widest = all / (MIN_BLOCKS * SAMPLE_BLOCK);
    stride = stride < widest ? stride : widest;
    if (stride < 2) stride = 1;
    Changes found = take_sample(chunk, new, stride, &sampled);
    size_t count = found.count, gap_bytes = found.gap_bytes;
    /* A sample with much more or less than its share of the changes says little about them. */
    if (changes && (3 * count * stride < 2 * changes || 2 * count * stride > 3 * changes))
        return estimate_planes(chunk, new, 1, 0);
    double scale = changes ? (double)changes / count : sampled ? (double)all / sampled : 0;
    double bytes = chunk->base ? 8 + estimate_stream(scratch->gaps, gap_bytes, scale) : 0;
    int shift = 8 * size;
    for (size_t i = 0; i < chunk->plane_count; i++) {
        int width = chunk->widths[i];
        loops->extract(scratch->words, count, shift -= width, width, scratch->plane);
        pack(scratch->plane, count, width, !chunk->base);
        bytes += estimate_stream(scratch->plane, packed_bytes(count, width, !chunk->base), scale);
    }
    return bytes;
}

/* ---- Streams: a size, then nothing (all zeros), the plain bytes, or fewer coded ones ---- */

static byte *write_stream(const byte *plain, size_t size, byte *to) {
    if (is_zeros(plain, size)) return put_u32(to, 0);
    size_t stored_size = rans_encode(plain, size, to + 4);
    if (stored_size == size) memcpy(to + 4, plain, size);
    return put_u32(to, stored_size) + stored_size;
}

/* Returns the plain bytes, which may be in `spare`, or NULL. */
static const byte *read_stream(Reader *coded, size_t size, byte *spare) {
    uint32_t stored_size;
    const byte *stored = take_u32(coded, &stored_size) ? take(coded, stored_size) : NULL;
    if (!stored || stored_size > size) return NULL;
    if (stored_size == size) return stored;
    if (stored_size == 0) return memset(spare, 0, size);
    return rans_decode((Reader){stored, stored + stored_size}, spare, size) ? spare : NULL;
}

/* ---- Chunks ---- */

size_t encode_planes(const Chunk *chunk, const void *new, byte *start) {
    const Loops *loops = loops_for(chunk);
    Scratch *scratch = chunk->scratch;
    const void *words = new;
    size_t count = chunk->size_bytes / loops->word_bytes;
    byte *to = start;
    if (chunk->base) {
        Changes changes = gather(chunk, new, 0, count, scratch->gaps, scratch->words);
        if (changes.count == 0) return 0;
        to = put_u32(put_u32(to, changes.count), changes.gap_bytes);
        to = write_stream(scratch->gaps, changes.gap_bytes, to);
        words = scratch->words, count = changes.count;
    }
    int shift = 8 * loops->word_bytes;
    for (size_t i = 0; i < chunk->plane_count; i++) {
        int width = chunk->widths[i];
        loops->extract(words, count, shift -= width, width, scratch->plane);
        pack(scratch->plane, count, width, !chunk->base);
        to = write_stream(scratch->plane, packed_bytes(count, width, !chunk->base), to);
    }
    return to - start;
}

/* NULL unless the gaps mark just as many words as there are changes, all within the chunk. */
static const byte *read_gaps(Reader *coded, size_t word_count, Changes *changes, byte *spare) {
    if (!take_u32(coded, &changes->count) || !take_u32(coded, &changes->gap_bytes)) return NULL;
    if (changes->gap_bytes > word_count) return NULL;
    const byte *gaps = read_stream(coded, changes->gap_bytes, spare);
    if (!gaps) return NULL;
    /* `coded` may be shared memory, and `scatter` must see the very bytes that were checked. */
    gaps = memmove(spare, gaps, changes->gap_bytes);
    uint32_t marks = 0, skipped = 0;
    for (size_t i = 0; i < changes->gap_bytes; i++) marks += gaps[i] != SKIP, skipped += gaps[i];
    return marks == changes->count && marks + skipped <= word_count ? gaps : NULL;
}

/* Leaves them in the scratch's `words`. */
static bool read_words(const Chunk *chunk, Reader coded, size_t count) {
    const Loops *loops = loops_for(chunk);
    Scratch *scratch = chunk->scratch;
    memset(scratch->words, 0, count * loops->word_bytes);
    int shift = 8 * loops->word_bytes;
    for (size_t i = 0; i < chunk->plane_count; i++) {
        int width = chunk->widths[i];
        size_t size = packed_bytes(count, width, !chunk->base);
        const byte *packed = read_stream(&coded, size, scratch->packed);
        if (!packed) return false;
        const byte *plane = unpack(packed, count, width, !chunk->base, scratch->plane);
        loops->deposit(plane, count, shift -= width, width, scratch->words);
    }
    return coded.at == coded.end;
}

bool decode_planes(const Chunk *chunk, Reader coded, void *out) {
    const Loops *loops = loops_for(chunk);
    Scratch *scratch = chunk->scratch;
    size_t word_count = chunk->size_bytes / loops->word_bytes;
    if (!chunk->base) {
        if (!read_words(chunk, coded, word_count)) return false;
        memcpy(out, scratch->words, chunk->size_bytes);
        return true;
    }
    Changes changes;
    const byte *gaps = read_gaps(&coded, word_count, &changes, scratch->gaps);
    if (!gaps || !read_words(chunk, coded, changes.count)) return false;
    if (out != chunk->base) memmove(out, chunk->base, chunk->size_bytes);
    loops->scatter(scratch->words, gaps, changes.gap_bytes, out);
    return true;
}

/* ---- The same changes, with no tables ---- */

static Sparse no_changes(const Chunk *chunk) {
    size_t size = word_bytes(chunk);
    Scratch *scratch = chunk->scratch;
    return (Sparse){chunk->size_bytes / size, size, scratch->gaps, scratch->words, 0, 0};
}

size_t encode_sparse(const Chunk *chunk, const void *new, byte *start, size_t limit_bytes) {
    Sparse it = no_changes(chunk);
    Changes found = gather(chunk, new, 0, it.word_count, it.gaps, it.steps);
    it.gap_bytes = found.gap_bytes, it.count = found.count;
    return write_sparse(&it, start, limit_bytes);
}

bool decode_sparse(const Chunk *chunk, Reader coded, void *out) {
    Sparse it = no_changes(chunk);
    if (!read_sparse(coded, &it)) return false;
    if (out != chunk->base) memmove(out, chunk->base, chunk->size_bytes);
    loops_for(chunk)->scatter(it.steps, it.gaps, it.gap_bytes, out);
    return true;
}
