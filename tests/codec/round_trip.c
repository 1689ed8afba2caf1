/* The kernel without Python, for test_portability.py. Its argument is the planes' widths, and its
 * input a base and then the new words. It writes their delta and their keyframe, once it has
 * decoded each, and after each the hash. */

#include <stdio.h>

#include "chunk.h"

Isa isa;

static Scratch scratch;
static byte copy[MAX_CHUNK_BYTES];
static byte input[2 * MAX_CHUNK_BYTES], coded[MAX_CHUNK_BYTES + 1], decoded[MAX_CHUNK_BYTES];

static bool round_trip(const Chunk *chunk, const byte *new) {
    Checksum of_base = {0};
    Captured captured;
    byte hash[HASH_BYTES];
    if (chunk->base) digests()->add_to_checksum(&of_base, chunk->base, chunk->size_bytes, NULL);
    size_t size = capture_chunk(chunk, total_of(&of_base), new, copy, &captured);
    memcpy(coded, scratch.coded, size);
    return decode_and_hash(chunk, (Reader){coded, coded + size}, decoded, hash) &&
           memcmp(decoded, new, chunk->size_bytes) == 0 &&
           memcmp(hash, captured.hash, HASH_BYTES) == 0 && fwrite(coded, 1, size, stdout) == size &&
           fwrite(hash, HASH_BYTES, 1, stdout) == 1;
}

int main(int count, char **arguments) {
    if (count != 2) return 2;
    isa = best_isa();
    size_t size = fread(input, 1, sizeof input, stdin) / 2;
    Chunk delta = {(const byte *)arguments[1], strlen(arguments[1]), size, input, &scratch};
    Chunk keyframe = delta;
    keyframe.base = NULL;
    return !(round_trip(&delta, input + size) && round_trip(&keyframe, input + size));
}
