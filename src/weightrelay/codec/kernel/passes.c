#include "passes.h"

CheckKey check_key;

static const byte *stretch_of(void *bytes, size_t start, size_t size) {
    return (void)size, (const byte *)bytes + start;
}

void hash_chunk(const byte *bytes, size_t size, byte hash[HASH_BYTES]) {
    digests()->hash(&(Stretches){stretch_of, (void *)bytes, {bytes, bytes}}, size, hash);
}

void check_chunk(const byte *bytes, size_t size, byte out[CHECK_BYTES]) {
    Check check = {0};
    digests()->check(&check, bytes, size, NULL);
    finish_check(&check, out);
}

/* ---- The worker's pass. Each stretch is made in the scratch, and hashed there. ---- */

typedef struct {
    Chunk chunk;
    byte *out;            /* The result goes here, */
    Collector *collector; /* or else it is compared with `old`, the base of the first coding. */
    const byte *old;
    Check check, of_old;
    bool skips_hash;
} Rebuild;

static const byte *deliver(Rebuild *it, const byte *stretch, size_t start, size_t size) {
    if (!it->collector)
        return digests()->check_and_stream(&it->check, stretch, size, it->out + start), stretch;
    if (it->old) {
        collect_changes(it->collector, it->chunk.scratch, it->old + start, stretch, start, size);
        digests()->check(&it->of_old, it->old + start, size, NULL);
    }
    return digests()->check(&it->check, stretch, size, NULL), stretch;
}

/* `wanted` is fetched meanwhile, beside the base. */
static void digest_stretches(const byte *make(void *, size_t, size_t), Rebuild *it,
                             const byte *wanted, Digest *digest) {
    Stretches stretches = {make, it, {it->chunk.base, wanted}};
    size_t size = it->chunk.size_bytes, step = 2 * CHECK_BLOCK_BYTES;
    for (size_t at = 0; it->skips_hash && at < size; at += step)
        make(it, at, size - at < step ? size - at : step);
    if (!it->skips_hash) digests()->hash(&stretches, size, digest->hash);
    finish_check(&it->check, digest->check);
}

static const byte *read_stretch(void *context, size_t start, size_t size) {
    Rebuild *it = context;
    byte *stretch = it->chunk.scratch->stretch;
    digests()->check(&it->check, (const byte *)it->chunk.base + start, size, stretch);
    return stretch;
}

static const byte *copy_stretch(void *context, size_t start, size_t size) {
    Rebuild *it = context;
    Scratch *scratch = it->chunk.scratch;
    const byte *stretch = (const byte *)it->chunk.base + start;
    if (it->chunk.base != scratch->chunk) stretch = memcpy(scratch->stretch, stretch, size);
    return deliver(it, stretch, start, size);
}

static const byte *step_stretch(void *context, size_t start, size_t size) {
    Rebuild *it = context;
    Scratch *scratch = it->chunk.scratch;
    if (is_byte_float(&it->chunk))
        step_bytes(&scratch->bands, it->chunk.base, start, size, scratch->stretch);
    else
        step_words(&scratch->classes, base_of(&it->chunk), start / 2, size / 2,
                   (Word *)scratch->stretch);
    return deliver(it, scratch->stretch, start, size);
}

/* A proof whose changes are listed copies the base as it checks it, and has nothing to compare. */
static const byte *prove_listed_stretch(void *context, size_t start, size_t size) {
    Rebuild *it = context;
    Scratch *scratch = it->chunk.scratch;
    digests()->check(&it->of_old, it->old + start, size, scratch->stretch);
    store_listed(&scratch->classes, start / 2, size / 2, (Word *)scratch->stretch);
    return digests()->check(&it->check, scratch->stretch, size, NULL), scratch->stretch;
}

void digest_chunk(const byte *bytes, size_t size, Scratch *scratch, Digest *digest) {
    Rebuild it = {.chunk = {.size_bytes = size, .base = bytes, .scratch = scratch}};
    digest_stretches(read_stretch, &it, bytes, digest);
}

static bool rebuild(Rebuild *it, const Reader *codings, size_t count, Digest *digest) {
    Scratch *scratch = it->chunk.scratch;
    while (count && codings[count - 1].at == codings[count - 1].end) count--;
    for (size_t i = 0; i < count; i++) {
        Reader rest = codings[i];
        const byte *first = take(&rest, 1);
        if (!first) continue;
        if ((*first == BY_CLASS || *first == BY_BAND) && i == count - 1) {
            bool is_listed = it->collector && *first == BY_CLASS && it->chunk.base == it->old;
            if (*first == BY_CLASS && !read_by_class(&it->chunk, rest, NULL, is_listed))
                return false;
            if (*first == BY_BAND && !read_by_band(&it->chunk, rest)) return false;
            if (is_listed) collect_listed(it->collector, scratch, it->chunk.size_bytes);
            /* Decoding is quicker than memory, and the next chunk's base usually follows. */
            const byte *next = (const byte *)it->chunk.base + it->chunk.size_bytes;
            digest_stretches(is_listed ? prove_listed_stretch : step_stretch, it, next, digest);
            return true;
        }
        if (!decode_chunk(&it->chunk, codings[i], scratch->chunk)) return false;
        it->chunk.base = scratch->chunk;
    }
    if (!it->chunk.base) return false;
    const byte *from = it->chunk.base;
    bool is_unchanged = from == (it->collector ? it->old : it->out);
    return digest_stretches(is_unchanged ? read_stretch : copy_stretch, it, from, digest), true;
}

bool rebuild_chunk(const Chunk *chunk, const Reader *codings, size_t count, byte *out,
                   Digest *digest) {
    return rebuild(&(Rebuild){.chunk = *chunk, .out = out}, codings, count, digest);
}

bool restore_chunk(const Chunk *chunk, const Reader *codings, size_t count, byte *out,
                   Digest *digest) {
    return rebuild(&(Rebuild){*chunk, .out = out, .skips_hash = true}, codings, count, digest);
}

bool prove_chunk(const Chunk *chunk, const Reader *codings, size_t count, Collector *collector,
                 Digest *digest, byte *base_check) {
    collector->is_left_out = !chunk->base;
    Rebuild it = {*chunk, .collector = collector, .old = chunk->base, .of_old.is_short = true};
    if (!rebuild(&it, codings, count, digest)) return false;
    bool is_unchanged = it.of_old.size < chunk->size_bytes;
    if (it.old && is_unchanged) memcpy(base_check, digest->check, SHORT_CHECK_BYTES);
    else if (it.old) finish_check(&it.of_old, base_check);
    return true;
}

/* ---- The publisher's pass ---- */

typedef struct {
    Chunk chunk;
    const byte *source;
    byte *kept;
    Check of_new, of_base;
} Capture;

#define PART_BYTES (2 * PART_WORDS)

/* A part of the base is set aside before it is overwritten. If it is compared at once, the next can
 * take its place. But a comparison of 8-bit floats may give up. */
static const byte *capture_stretch(void *context, size_t start, size_t size) {
    Capture *it = context;
    Scratch *scratch = it->chunk.scratch;
    bool is_bytes = is_byte_float(&it->chunk);
    for (size_t at = start, end = start + size; at < end; at += PART_BYTES) {
        Chunk part = it->chunk;
        byte *aside = scratch->chunk + (part.is_compared && !is_bytes ? 0 : at);
        part.base = aside, part.size_bytes = end - at < PART_BYTES ? end - at : PART_BYTES;
        if (it->chunk.base) digests()->check(&it->of_base, it->kept + at, part.size_bytes, aside);
        digests()->check(&it->of_new, it->source + at, part.size_bytes, it->kept + at);
        if (part.is_compared && is_bytes)
            it->chunk.is_compared =
                compare_bytes(&scratch->bands, aside, it->kept + at, part.size_bytes);
        else if (part.is_compared)
            compare_part(&scratch->classes, base_of(&part), at / 2, (const Word *)(it->kept + at));
    }
    return it->kept + start;
}

Captured capture_chunk(const Chunk *chunk, const byte *source, byte *kept, const byte *base_check,
                       Digest *digest) {
    Capture it = {*chunk, source, kept, {.is_short = true}, {.is_short = true}};
    it.chunk.base = kept, it.chunk.is_compared = base_check && is_short_float(chunk);
    if (it.chunk.is_compared) begin_classes(&chunk->scratch->classes, base_of(&it.chunk));
    if (base_check && is_byte_float(chunk))
        it.chunk.is_compared = true, begin_bands(&chunk->scratch->bands);
    it.chunk.base = base_check ? chunk->scratch->chunk : NULL;
    digests()->hash(&(Stretches){capture_stretch, &it, {source, kept}}, chunk->size_bytes,
                    digest->hash);
    byte found[CHECK_BYTES];
    finish_check(&it.of_new, digest->check), finish_check(&it.of_base, found);
    if (base_check && memcmp(found, base_check, SHORT_CHECK_BYTES)) it.chunk.base = NULL;
    size_t changed = changed_bytes(&it.chunk, kept);
    return (Captured){encode_chunk(&it.chunk, kept), changed};
}
