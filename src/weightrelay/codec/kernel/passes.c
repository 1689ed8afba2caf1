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
    byte *out;
    Check check;
} Rebuild;

static void digest_stretches(const byte *make(void *, size_t, size_t), Rebuild *it, Digest *digest) {
    const byte *base = it->chunk.base;
    digests()->hash(&(Stretches){make, it, {base, base}}, it->chunk.size_bytes, digest->hash);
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
    digests()->check_and_stream(&it->check, stretch, size, it->out + start);
    return stretch;
}

static const byte *step_stretch(void *context, size_t start, size_t size) {
    Rebuild *it = context;
    Scratch *scratch = it->chunk.scratch;
    step_words(&scratch->classes, base_of(&it->chunk), start / 2, size / 2,
               (Word *)scratch->stretch);
    digests()->check_and_stream(&it->check, scratch->stretch, size, it->out + start);
    return scratch->stretch;
}

void digest_chunk(const byte *bytes, size_t size, Scratch *scratch, Digest *digest) {
    Rebuild it = {.chunk = {.size_bytes = size, .base = bytes, .scratch = scratch}};
    digest_stretches(read_stretch, &it, digest);
}

bool rebuild_chunk(const Chunk *chunk, const Reader *codings, size_t count, byte *out,
                   Digest *digest) {
    Rebuild it = {.chunk = *chunk, .out = out};
    while (count && codings[count - 1].at == codings[count - 1].end) count--;
    for (size_t i = 0; i < count; i++) {
        Reader rest = codings[i];
        const byte *first = take(&rest, 1);
        if (!first) continue;
        if (*first == BY_CLASS && i == count - 1) {
            if (!read_by_class(&it.chunk, rest, NULL)) return false;
            return digest_stretches(step_stretch, &it, digest), true;
        }
        if (!decode_chunk(&it.chunk, codings[i], chunk->scratch->chunk)) return false;
        it.chunk.base = chunk->scratch->chunk;
    }
    if (!it.chunk.base) return false;
    return digest_stretches(it.chunk.base == out ? read_stretch : copy_stretch, &it, digest), true;
}

/* ---- The publisher's pass ---- */

typedef struct {
    Chunk chunk;
    const byte *source;
    byte *kept;
    Check of_new, of_base;
} Capture;

static const byte *capture_stretch(void *context, size_t start, size_t size) {
    Capture *it = context;
    /* So much of a source, its copy and its base fit in the first cache together. */
    for (size_t at = start, end = start + size; at < end; at += CHECK_BLOCK_BYTES) {
        size = end - at < CHECK_BLOCK_BYTES ? end - at : CHECK_BLOCK_BYTES;
        if (it->chunk.base)
            digests()->check(&it->of_base, it->kept + at, size, it->chunk.scratch->chunk + at);
        digests()->check(&it->of_new, it->source + at, size, it->kept + at);
        compare(&it->chunk, at, size, it->kept);
    }
    return it->kept + start;
}

Captured capture_chunk(const Chunk *chunk, const byte *source, byte *kept, const byte *base_check,
                       Digest *digest) {
    Capture it = {*chunk, source, kept, {.is_short = true}, {.is_short = true}};
    it.chunk.base = base_check ? kept : NULL;
    begin_comparing(&it.chunk);
    if (base_check) it.chunk.base = chunk->scratch->chunk;
    digests()->hash(&(Stretches){capture_stretch, &it, {source, kept}}, chunk->size_bytes,
                    digest->hash);
    byte found[CHECK_BYTES];
    finish_check(&it.of_new, digest->check), finish_check(&it.of_base, found);
    if (base_check && memcmp(found, base_check, SHORT_CHECK_BYTES)) it.chunk.base = NULL;
    size_t changed = changed_bytes(&it.chunk, kept);
    return (Captured){encode_compared(&it.chunk, kept), changed};
}
