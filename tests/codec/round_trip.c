/* The kernel without Python, for test_portability.py. Its argument is the planes' widths, and its
 * input a base and then the new words. It writes their delta and their keyframe, once it has
 * decoded each, and after each the hash. The delta's record follows its hash, once it has been
 * applied to a chunk and to a rank's storage. Of BF16 it then writes the FP8. */

#include <stdio.h>

#include "cells_trial.h"
#include "passes.h"
#include "quantize.h"

Isa isa;

static Scratch scratch;
static byte copy[MAX_CHUNK_BYTES];
static byte input[2 * MAX_CHUNK_BYTES], coded[MAX_CHUNK_BYTES + 1], decoded[MAX_CHUNK_BYTES];

static uint64_t noise(void) {
    static uint64_t state;
    return (state = state * 6364136223846793005 + input[0] + 1442695040888963407) >> 20;
}

/* Proves the coding into a record, and patches a copy of the base with that. */
static bool patch(const Chunk *chunk, const byte *new, Reader coding, const Digest *expected) {
    static byte sealed[3 * MAX_CHUNK_BYTES + sizeof(RecordHeader)];
    size_t each = word_bytes(chunk), size_bytes = chunk->size_bytes;
    Collector collector = {.element_bytes = each, .limit_bytes = sizeof sealed, .label = 7};
    Digest proved;
    Record record;
    byte found[SHORT_CHECK_BYTES], check[CHECK_BYTES];
    if (!prove_chunk(chunk, &coding, 1, &collector, &proved, found)) return false;
    if (memcmp(&proved, expected, sizeof proved)) return false;
    if (!chunk->base) return collector.is_left_out;
    check_chunk(chunk->base, size_bytes, check);
    if (memcmp(found, check, sizeof found)) return false;
    size_t size = size_of_record(&collector);
    write_record(&collector, &scratch, sealed), memcpy(copy, input, size_bytes);
    if (!read_record((Reader){sealed, sealed + size}, 7, each, size_bytes, &scratch, &record))
        return false;
    store_record(&record, each, copy);
    try_cells((Reader){sealed, sealed + size}, input, new, size_bytes, each, &scratch, noise);
    return memcmp(copy, new, size_bytes) == 0 && fwrite(sealed, 1, size, stdout) == size;
}

static bool round_trip(const Chunk *chunk, const byte *new) {
    size_t size_bytes = chunk->size_bytes;
    byte check[CHECK_BYTES];
    Digest captured, rebuilt;
    check_chunk(memcpy(copy, input, size_bytes), size_bytes, check);
    size_t size = capture_chunk(chunk, new, copy, chunk->base ? check : NULL, &captured).coded_bytes;
    memcpy(coded, scratch.coded, size);
    check_chunk(new, size_bytes, check);
    return rebuild_chunk(chunk, &(Reader){coded, coded + size}, 1, decoded, &rebuilt) &&
           memcmp(decoded, new, size_bytes) == 0 && memcmp(rebuilt.check, check, CHECK_BYTES) == 0 &&
           memcmp(&rebuilt, &captured, HASH_BYTES + SHORT_CHECK_BYTES) == 0 &&
           fwrite(coded, 1, size, stdout) == size && fwrite(rebuilt.hash, HASH_BYTES, 1, stdout) == 1 &&
           patch(chunk, new, (Reader){coded, coded + size}, &rebuilt);
}

/* As one row, without the top bit of their exponents. */
static bool quantize(byte *words, size_t count) {
    static uint32_t maxima[MAX_WORDS / FP8_BLOCK];
    static float scales[MAX_WORDS / FP8_BLOCK];
    for (size_t i = 0; i < count; i++) words[2 * i + 1] &= 0xBF;
    Run run = {2, count, 0, 0, 0};
    measure_run(run, words, count, maxima), memcpy(scales, maxima, sizeof scales);
    for (size_t i = 0; i < MAX_WORDS / FP8_BLOCK; i++)
        scales[i] = (scales[i] > 1e-4f ? scales[i] : 1e-4f) / 448;
    quantize_run(run, words, count, scales, decoded);
    return fwrite(decoded, 1, count, stdout) == count;
}

int main(int count, char **arguments) {
    if (count != 2) return 2;
    isa = best_isa();
    size_t size = fread(input, 1, sizeof input, stdin) / 2;
    Chunk delta = {(const byte *)arguments[1], strlen(arguments[1]), size, input, &scratch, false};
    Chunk keyframe = delta;
    keyframe.base = NULL;
    if (!round_trip(&delta, input + size) || !round_trip(&keyframe, input + size)) return 1;
    return size && !strcmp(arguments[1], "\1\10\7") && !quantize(input + size, size / 2);
}
