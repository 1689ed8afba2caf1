/* The codec's kernel under libFuzzer, with no Python between them. kernel.py builds and runs this.
 *
 * An input describes a base and an update, and then some damage to their coding. Every instruction
 * set must write the same bytes, get the update back, and make the same of the damage. The same
 * goes for a proof into a patch's record, for damage to it, and for a rank that takes it. */

#include <assert.h>
#include <sanitizer/asan_interface.h>
#include <stdlib.h>
#include <sys/mman.h>

#include "../codec/cells_trial.h"
#include "passes.h"
#include "quantize.h"

#define PAGE (1 << 16) /* the largest in use */
#define ROOM (MAX_CODED_BYTES + PAGE)
#define COUNT(array) (sizeof(array) / sizeof *(array))
#define UNWATCHED __attribute__((no_sanitize("address", "undefined", "coverage")))

Isa isa;

static const char *const WIDTHS[] = {
    "\1\10\7", "\1\10\7",    "\1\10\7",     "\1\5\2\10",   "\1\5\2\10",
    "\10\10",  "\1\4\3",     "\1\5\2",      "\10",         "\1\10\7\10\10",
    "\1\3\10\4\10\10\10\10\10\10"};

/* ---- Memory. Sanitizers miss a masked vector's overrun, so a buffer touches a guard page. ---- */

static Scratch *scratches[AVX512 + 1];
static byte *base_room, *new_room, *out_room, *coded_room, *record_room;
static bool starts_at_guard;

static byte *guarded(size_t size) {
    size = (size + PAGE - 1) / PAGE * PAGE;
    byte *all = mmap(NULL, size + 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(all != MAP_FAILED && mprotect(all + PAGE, size, PROT_READ | PROT_WRITE) == 0);
    return all + PAGE;
}

static byte *place(byte *room, size_t size) { return starts_at_guard ? room : room + ROOM - size; }

static void map_memory(void) {
    base_room = guarded(ROOM), new_room = guarded(ROOM);
    out_room = guarded(ROOM), coded_room = guarded(ROOM), record_room = guarded(ROOM);
    for (isa = PORTABLE; isa <= best_isa(); isa++) {
        /* Each has its own rubbish, on which nothing may depend. */
        Scratch *scratch = memset(guarded(sizeof *scratch), 0xFF - 0x55 * isa, sizeof *scratch);
#define GAP(member) ASAN_POISON_MEMORY_REGION(scratch->member, sizeof scratch->member);
#include "gaps.h"
        scratches[isa] = scratch;
    }
}

/* ---- Reading the input. When it runs out, every choice is 0. ---- */

static Reader input;
static uint64_t seed;

static size_t below(size_t limit) {
    size_t value = 0;
    for (size_t left = limit - 1; left && input.at < input.end; left >>= 8)
        value = value << 8 | *input.at++;
    return value % limit;
}

UNWATCHED static uint64_t noise(void) {
    uint64_t z = seed += 0x9E3779B97F4A7C15;
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9;
    z = (z ^ z >> 27) * 0x94D049BB133111EB;
    return z ^ z >> 31;
}

static size_t word_count(size_t most) {
    size_t kind = below(256);
    if (getenv("WHOLE_CHUNKS")) return kind % 2 ? most : most - below(130);
    return below(kind < 128 ? 300 : kind < 224 ? 3000 : kind < 255 ? 6000 : 40000);
}

/* One word in 2^rarity steps by `usual`, give or take; all but one in 2^outliers by just that. */
UNWATCHED static void make_words(byte *base, byte *new, size_t count, size_t size) {
    uint64_t fixed = below(1 << 16), loose = below(2) ? below(1 << 16) : -1;
    uint64_t rarity = below(14), usual = below(1 << 16), outliers = below(16);
    uint64_t spread = below(8 * size), tail = below(8 * size) + 1;
    for (size_t i = 0; i < count; i++) {
        uint64_t word = fixed ^ (noise() & loose), dice = noise();
        uint64_t step = noise() >> (63 - spread) >> (dice >> 40) % tail;
        step = dice >> 16 & ((1 << outliers) - 1) ? 0 : dice >> 63 ? step : -step;
        for (size_t b = 0; b < size; b++) base[i * size + b] = word >> 8 * b;
        if (dice % (1 << rarity) == 0) word += usual + step;
        for (size_t b = 0; b < size; b++) new[i * size + b] = word >> 8 * b;
    }
    for (size_t edits = below(8); count && edits--;) new[below(count * size)] = below(256);
}

static size_t damage(byte *coded, size_t size) {
    /* Headers are at the start and decide the most. Extras are at the end, and nothing checks them. */
    size_t near = below((size < 256 ? size : 256) + 1), length = below(256);
    size_t places[] = {near, size - near, below(size + 1)}, at = places[below(3)];
    switch (below(6)) {
    case 0: coded[at] ^= 1 << length % 8; return size;
    case 1: coded[at] = length; return size;
    case 2: return at;
    case 3: memset(coded + size, below(256), length); return size + length;
    case 4: memset(coded + at, below(256), size - at); return size;
    }
    for (size_t i = 0; i < length; i++) coded[at + i] = below(256);
    return at + length > size ? at + length : size;
}

/* ---- The checks ---- */

/* By the portable loops, one digest at a time. */
static bool is_digest_of(const byte *bytes, size_t size, const Digest *digest, size_t check_bytes) {
    Digest apart, together;
    digest_chunk(bytes, size, scratches[isa], &together);
    Isa tested = isa;
    isa = PORTABLE;
    hash_chunk(bytes, size, apart.hash), check_chunk(bytes, size, apart.check);
    isa = tested;
    return !memcmp(&apart, &together, sizeof apart) &&
           !memcmp(&apart, digest, HASH_BYTES + check_bytes);
}

/* `encode_chunk`, as the publisher does it. To go without a base, it may find the base rotten. */
static size_t capture(const Chunk *chunk, const byte *new) {
    size_t size = chunk->size_bytes;
    byte *kept = memcpy(place(out_room, size), place(base_room, size), size), check[CHECK_BYTES];
    check_chunk(kept, size, check);
    check[0] ^= !chunk->base;
    Digest digest;
    Captured made = capture_chunk(chunk, new, kept, chunk->base || seed % 2 ? check : NULL, &digest);
    assert(!memcmp(kept, new, size) && is_digest_of(new, size, &digest, SHORT_CHECK_BYTES));
    assert(made.changed_bytes ==
           (chunk->base ? word_bytes(chunk) * count_changes(chunk, new) : size));
    return made.coded_bytes;
}

/* The chooser's coding, or one that it might never pick. Nothing, if that can't be had. */
static size_t encode(const Chunk *chunk, const byte *new, size_t way, byte *coded) {
    byte *written = chunk->scratch->coded;
    if (way == 0) {
        size_t size = noise() % 2 ? encode_chunk(chunk, new) : capture(chunk, new);
        assert(size <= chunk->size_bytes + 1);
        memcpy(coded, written, size);
        return size;
    }
    size_t size = way == 1 ? encode_planes(chunk, new, written) : encode_classes(chunk, new);
    coded[0] = way > 1 ? (is_byte_float(chunk) ? BY_BAND : BY_CLASS) : chunk->base ? STEPS : PLANES;
    memcpy(coded + 1, written, size);
    return size + (size > 0);
}

static byte sealed[ROOM], first_sealed[ROOM];

/* A damaged record is refused. One that was wrong before it was sealed may pass, but only within
 * its chunk. The collector's changes are still in the scratch. */
static void try_damaged_record(const Chunk *chunk, Collector collector) {
    size_t each = collector.element_bytes, size = size_of_record(&collector);
    size_t at = noise() % (noise() % 2 ? sizeof(RecordHeader) : size);
    bool is_resealed = noise() % 2;
    if (is_resealed) {
        size_t elements = chunk->size_bytes / each;
        if (collector.gap_bytes) chunk->scratch->gaps[noise() % collector.gap_bytes] = noise();
        if (noise() % 4 == 0) collector.count = noise() % (elements + 1);
        if (noise() % 4 == 0) collector.gap_bytes = noise() % (elements + 1);
        write_record(&collector, chunk->scratch, sealed), size = size_of_record(&collector);
    } else if (noise() % 4) sealed[at] ^= 1 + noise() % 255;
    else size = at;
    const byte *from = memcpy(place(record_room, size), sealed, size);
    Record record;
    if (!read_record((Reader){from, from + size}, 7, each, chunk->size_bytes, chunk->scratch, &record))
        return;
    assert(is_resealed);
    for (size_t i = 0; i < record.count; i++)
        assert(record.positions[i] < chunk->size_bytes / each &&
               (i == 0 || record.positions[i - 1] < record.positions[i]));
    store_record(&record, each, place(out_room, chunk->size_bytes));
}

/* A proof must agree with decoding, which gave `new`, or NULL if it refused the coding. */
static void prove_on_each(Chunk chunk, Reader coding, const byte *new) {
    size_t each = word_bytes(&chunk), size_bytes = chunk.size_bytes, first_size = 0;
    size_t limit_bytes = noise() % 4 ? ROOM : noise() % (size_bytes + 1);
    for (isa = PORTABLE; isa <= best_isa(); isa++) {
        chunk.scratch = scratches[isa];
        Collector collector = {.element_bytes = each, .limit_bytes = limit_bytes, .label = 7};
        Digest digest;
        byte found[SHORT_CHECK_BYTES], check[CHECK_BYTES];
        assert(prove_chunk(&chunk, &coding, 1, &collector, &digest, found) == (new != NULL));
        if (!new) continue;
        if (chunk.base) check_chunk(chunk.base, size_bytes, check);
        assert(!chunk.base || !memcmp(found, check, sizeof found));
        size_t size = collector.is_left_out ? 0 : size_of_record(&collector);
        byte *from = place(record_room, size);
        if (size) write_record(&collector, chunk.scratch, from), memcpy(sealed, from, size);
        assert(is_digest_of(new, size_bytes, &digest, CHECK_BYTES));
        if (isa == PORTABLE) memcpy(first_sealed, sealed, first_size = size);
        assert(size == first_size && !memcmp(sealed, first_sealed, size));
        assert(size ? chunk.base != NULL : !chunk.base || limit_bytes < ROOM);
        if (!size) continue;
        size_t changes = count_changes(&chunk, new); /* Damage may give a step of zero. */
        assert(collector.count == changes || (collector.is_listed && collector.count > changes));
        assert(size <= limit_bytes || collector.count == 0);
        byte *out = memcpy(place(out_room, size_bytes), chunk.base, size_bytes);
        Record record;
        assert(read_record((Reader){from, from + size}, 7, each, size_bytes, chunk.scratch, &record));
        for (size_t i = 0; i < record.count; i++)
            assert(!memcmp(out + record.positions[i] * each, record.old + i * each, each));
        store_record(&record, each, out);
        assert(!memcmp(out, new, size_bytes));
        try_damaged_record(&chunk, collector);
        if (noise() % 4) continue;
        memcpy(from = place(record_room, size), first_sealed, size);
        try_cells((Reader){from, from + size}, chunk.base, new, size_bytes, each, chunk.scratch, noise);
    }
}

/* Returns whether it was accepted, and leaves the words in `agreed`. */
static bool decode_on_each(Chunk chunk, const byte *coded, size_t size, byte *agreed) {
    const byte *base = place(base_room, chunk.size_bytes);
    const byte *at = memcpy(place(coded_room, size), coded, size);
    byte *out = place(out_room, chunk.size_bytes);
    bool accepted = false;
    for (isa = PORTABLE; isa <= best_isa(); isa++) {
        bool in_place = chunk.base && noise() % 2;
        memcpy(out, base, chunk.size_bytes);
        chunk.scratch = scratches[isa];
        chunk.base = in_place ? out : chunk.base ? base : NULL;
        Reader reader = {at, at + size};
        Digest digest;
        bool is_hashed = noise() % 4 == 0;
        bool decoded = is_hashed ? rebuild_chunk(&chunk, &reader, 1, out, &digest)
                                 : decode_chunk(&chunk, reader, out);
        assert(!decoded || !is_hashed || is_digest_of(out, chunk.size_bytes, &digest, CHECK_BYTES));
        if (isa == PORTABLE) accepted = decoded, memcpy(agreed, out, chunk.size_bytes);
        assert(decoded == accepted && !memcmp(out, decoded ? agreed : base, chunk.size_bytes));
    }
    chunk.base = chunk.base ? base : NULL;
    if (noise() % 2) prove_on_each(chunk, (Reader){at, at + size}, accepted ? agreed : NULL);
    return accepted;
}

static byte coded[ROOM], again[ROOM], decoded[MAX_CHUNK_BYTES];

/* What fills the scratch: steps that are small where the model is fitted, and huge elsewhere. So
 * nearly every word reaches the last round and has 16 extra bits. The levels are then overruled:
 * with the lowest, every answer is a surprise, and with the highest, a decoder gets to the end. */
static void try_worst_case(size_t count, int level) {
    Word *base = (Word *)place(base_room, 2 * count), *new = (Word *)place(new_room, 2 * count);
    size_t stride = count / 1024 | 1;
    for (size_t i = 0; i < count; i++)
        base[i] = noise(), new[i] = base[i] + (i % stride ? 0x6000 + noise() % 0x4000 : 1);
    Chunk chunk = {(const byte *)WIDTHS[0], 3, 2 * count, base, NULL, false};
    for (isa = PORTABLE; isa <= best_isa(); isa++) {
        Classes *work = &scratches[isa]->classes;
        chunk.scratch = scratches[isa];
        encode_classes(&chunk, new);
        assert(work->rounds[1].count == count);
        assert(work->model.depth == MAX_DEPTH && work->extra_bytes > 1.98 * count);
        memset(work->model.levels, level, sizeof work->model.levels);
        write_classes(work, coded + 1, ROOM - 1);
    }
    coded[0] = BY_CLASS;
    decode_on_each(chunk, coded, 1 + chunk.size_bytes, decoded);
}

/* As many changes of 8-bit floats as the lists hold, or one more. */
static void try_longest_lists(size_t changes) {
    size_t size = MAX_CHUNK_BYTES, coded_bytes = 0;
    byte *base = place(base_room, size), *new = place(new_room, size);
    for (size_t i = 0; i < size; i++)
        base[i] = noise(), new[i] = base[i] + (size - i <= changes ? 1 + noise() % 255 : 0);
    Chunk chunk = {(const byte *)"\1\4\3", 3, size, base, NULL, false};
    for (isa = PORTABLE; isa <= best_isa(); isa++)
        chunk.scratch = scratches[isa], coded_bytes = encode(&chunk, new, 2, coded);
    assert((coded_bytes > 0) == (changes <= MOST_LISTED));
    assert(decode_on_each(chunk, coded, coded_bytes, decoded));
    assert(!memcmp(decoded, coded_bytes ? new : base, size));
}

/* It measures `base`, and quantises `new`, as if the trainer had written between the passes. */
static void try_quantizing(const byte *base, const byte *new, size_t count, size_t each) {
    Run run = {each, 1 + noise() % 700, noise() % 100000, 0, 0};
    size_t down = (run.first + count - 1) / run.columns / FP8_BLOCK + 1;
    size_t size = down * ((run.columns + FP8_BLOCK - 1) / FP8_BLOCK) * sizeof(float);
    for (isa = PORTABLE; isa <= best_isa(); isa++) {
        void *blocks = memset(place(coded_room, size), 0, size), *out = place(out_room, count);
        measure_run(run, base, count, blocks);
        if (isa == PORTABLE) memcpy(again, blocks, size);
        assert(!memcmp(again, blocks, size));
        for (float *it = blocks; it < (float *)blocks + size / sizeof *it; it++)
            *it = (*it > 1e-4f && *it < 1e38f ? *it : 1e-4f) / 448;
        quantize_run(run, new, count, blocks, out);
        if (isa == PORTABLE) memcpy(decoded, out, count);
        assert(!memcmp(decoded, out, count));
    }
}

int LLVMFuzzerInitialize(void) {
    map_memory();
    for (size_t i = 0; i < sizeof check_key; i++) ((byte *)&check_key)[i] = noise();
    for (int level = 0; level <= 60; level += 60)
        try_worst_case(MAX_WORDS, level), try_worst_case(MAX_WORDS - 1, level);
    try_longest_lists(MOST_LISTED), try_longest_lists(MOST_LISTED + 1);
    return 0;
}

int LLVMFuzzerTestOneInput(const byte *data, size_t data_size) {
    input = (Reader){data, data + data_size};
    const char *widths = WIDTHS[below(COUNT(WIDTHS))];
    Chunk chunk = {.widths = (const byte *)widths, .plane_count = strlen(widths)};
    size_t way = below(4), each = word_bytes(&chunk), count = word_count(MAX_CHUNK_BYTES / each);
    seed = below(256), starts_at_guard = seed % 4 == 3;
    chunk.size_bytes = count * each;
    byte *base = place(base_room, chunk.size_bytes), *new = place(new_room, chunk.size_bytes);
    chunk.base = below(4) < 3 ? base : NULL;
    make_words(base, new, count, each);
    assert(is_codable(&chunk));
    if (count && (each == 2 || each == 4)) try_quantizing(base, new, count, each);

    size_t size = 0;
    for (isa = PORTABLE; isa <= best_isa(); isa++) {
        chunk.scratch = scratches[isa];
        if (isa == PORTABLE) size = encode(&chunk, new, way, coded);
        else assert(encode(&chunk, new, way, again) == size && !memcmp(coded, again, size));
    }
    if (size || way == 0)
        assert(decode_on_each(chunk, coded, size, decoded) &&
               !memcmp(decoded, new, chunk.size_bytes));
    for (int round = 0; round < 8 && input.at < input.end; round++) {
        size = damage(coded, size);
        decode_on_each(chunk, coded, size, decoded);
    }
    return 0;
}
