/* The hash of digests.h, for vectors of LANES words. Each digests_*.c defines LANES, TARGET, and
 * EACH_TILE, which lists a macro's results for each 128 bits of a vector. One whose vectors can't
 * rotate also defines SHUFFLE_BYTES, or has its own `compress` in the file that ROUNDS names. One
 * that loads each 128 bits from a place of their own at little cost defines LOAD_TILES. */

#include "vectors.h"

#define INLINE TARGET static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")

typedef uint32_t Words __attribute__((vector_size(4 * LANES)));

INLINE Words all(uint32_t word) { return (Words){0} + word; }

INLINE Words load(const byte *at) {
    Words words;
    memcpy(&words, at, sizeof words);
    return words;
}

/* ---- BLAKE3, with one node of its tree in each lane ---- */

#define BLOCK_BYTES 64
#define LEAF_BYTES 1024 /* BLAKE3 calls these chunks. */
enum { LEAF_START = 1, LEAF_END = 2, PARENT = 4, ROOT = 8 };

static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A,
                               0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const byte SCHEDULE[7][16] = {
    {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15},
    {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8},
    {3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1},
    {10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6},
    {12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4},
    {9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7},
    {11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13},
};

/* A state, or a block, for each of LANES nodes. */
typedef Words Set[16];
/* The bound is a literal, or clang would not unroll it. */
#define EACH_SET(s, sets) UNROLLED for (int s = 0; s < SETS; s++) if (s < (sets))

/* `compress` fetches as much as it hashes from each of `wanted`, a little in every round. */
INLINE void fetch_line(const byte *const *wanted, size_t offset, int line) {
    __builtin_prefetch(wanted[0] + offset + line * BLOCK_BYTES, 0, 3);
    __builtin_prefetch(wanted[1] + offset + line * BLOCK_BYTES, 0, 2);
}

#ifdef ROUNDS
#include ROUNDS
#else

/* Every step of G waits for the one before, which leaves a wide processor time for a second set. */
#define SETS 2

#define WORD_STARTS(tile) 0, 4, 8, 12

INLINE Words rotate(Words words, int right) {
#ifdef SHUFFLE_BYTES
    Words places = (Words){EACH_TILE(WORD_STARTS)} * 0x01010101;
    if (right % 8 == 0)
        return (Words)SHUFFLE_BYTES(words, places + (uint32_t)(0x0302010003020100 >> right));
#endif
    return words >> right | words << (32 - right);
}

/* Half of G, on all four columns (slant 0) or diagonals (slant 1) of the state. */
INLINE void mix(Set v, int slant, const Set block, const byte *picks, int first, int second) {
    UNROLLED for (int a = 0; a < 4; a++) {
        int b = 4 + (a + slant) % 4, c = 8 + (a + 2 * slant) % 4, d = 12 + (a + 3 * slant) % 4;
        v[a] += block[picks[2 * a]] + v[b], v[d] = rotate(v[d] ^ v[a], first);
        v[c] += v[d], v[b] = rotate(v[b] ^ v[c], second);
    }
}

/* The rounds stay a loop: unrolled, two sets run at half the speed (journal/kernel-speed.md). */
INLINE void compress(int sets, Set *v, Set *blocks, const byte *const *wanted, size_t offset) {
#pragma GCC unroll 1
    for (int round = 0; round < 7; round++) {
        UNROLLED for (int slant = 0; slant < 2; slant++) {
            const byte *picks = SCHEDULE[round] + 8 * slant;
            EACH_SET(s, sets) mix(v[s], slant, blocks[s], picks, 16, 12);
            EACH_SET(s, sets) mix(v[s], slant, blocks[s], picks + 1, 8, 7);
        }
        size_t first = offset + round * sets * LANES / 7 * BLOCK_BYTES;
        UNROLLED for (int line = 0; line < (SETS * LANES + 6) / 7; line++) {
            fetch_line(wanted, first, line);
        }
    }
}

#endif

#define LOW_WORDS(tile) 4 * tile, LANES + 4 * tile, 4 * tile + 1, LANES + 4 * tile + 1
#define HIGH_WORDS(tile) 4 * tile + 2, LANES + 4 * tile + 2, 4 * tile + 3, LANES + 4 * tile + 3
#define EVEN_TILES(tile) 8 * tile, 8 * tile + 1, 8 * tile + 2, 8 * tile + 3
#define ODD_TILES(tile) 8 * tile + 4, 8 * tile + 5, 8 * tile + 6, 8 * tile + 7

/* Transposes each tile of 4 by 4 words. Shuffles within 128 bits are the cheap ones. */
INLINE void transpose_tiles(Words rows[4]) {
    UNROLLED for (int pass = 0; pass < 2; pass++) {
        Words next[4];
        UNROLLED for (int i = 0; i < 2; i++) {
            next[2 * i] = SHUFFLE(rows[i], rows[i + 2], EACH_TILE(LOW_WORDS));
            next[2 * i + 1] = SHUFFLE(rows[i], rows[i + 2], EACH_TILE(HIGH_WORDS));
        }
        UNROLLED for (int i = 0; i < 4; i++) rows[i] = next[i];
    }
}

/* Word i of each lane's block goes to block[i]. */
INLINE void load_blocks(const byte *at, size_t stride, Set block) {
#ifdef LOAD_TILES
    UNROLLED for (int word = 0; word < 16; word += 4) {
        Words rows[4];
        UNROLLED for (int i = 0; i < 4; i++) {
            rows[i] = (Words)LOAD_TILES(at + i * stride + 4 * word, 4 * stride);
        }
        transpose_tiles(rows);
        UNROLLED for (int i = 0; i < 4; i++) block[word + i] = rows[i];
    }
#else
    UNROLLED for (int word = 0; word < 16; word += LANES) {
        Words rows[LANES];
        UNROLLED for (int i = 0; i < LANES; i++) rows[i] = load(at + i * stride + 4 * word);
        UNROLLED for (int i = 0; i < LANES; i += 4) transpose_tiles(rows + i);
#if LANES > 4
        UNROLLED for (int pass = 0; pass < __builtin_ctz(LANES / 4); pass++) {
            Words next[LANES];
            UNROLLED for (int i = 0; i < LANES / 2; i++) {
                int from = i / 4 * 8 + i % 4;
                next[i] = SHUFFLE(rows[from], rows[from + 4], EACH_TILE(EVEN_TILES));
                next[i + LANES / 2] = SHUFFLE(rows[from], rows[from + 4], EACH_TILE(ODD_TILES));
            }
            UNROLLED for (int i = 0; i < LANES; i++) rows[i] = next[i];
        }
#endif
        UNROLLED for (int i = 0; i < LANES; i++) block[word + i] = rows[i];
    }
#endif
}

/* A row of nodes that lie end to end. */
typedef struct {
    size_t node_bytes;
    uint32_t first_flags, last_flags;
    uint32_t counter, counter_step;
    const byte *wanted[TOUCHED]; /* Memory is idle meanwhile, so as much is fetched from each. */
} Row;

/* LANES nodes for each set, from node `first` on, each of `size` bytes and padded with zeros. */
INLINE void hash_sets(int sets, const byte *at, size_t size, size_t first, Row row,
                      uint32_t (*hashes)[8]) {
    Set v[SETS], blocks[SETS];
    Words counters;
    for (int lane = 0; lane < LANES; lane++)
        counters[lane] = row.counter + (first + lane) * row.counter_step;
    EACH_SET(s, sets) UNROLLED for (int i = 0; i < 8; i++) v[s][i] = all(IV[i]);
    for (size_t done = 0; done < size || done == 0; done += BLOCK_BYTES) {
        bool is_last = size - done <= BLOCK_BYTES;
        EACH_SET(s, sets) {
            load_blocks(at + s * LANES * row.node_bytes + done, row.node_bytes, blocks[s]);
            UNROLLED for (int i = 0; i < 4; i++) v[s][8 + i] = all(IV[i]);
            v[s][12] = counters + s * LANES * row.counter_step, v[s][13] = all(0);
            v[s][14] = all(is_last ? size - done : BLOCK_BYTES);
            v[s][15] = all((done ? 0 : row.first_flags) | (is_last ? row.last_flags : 0));
        }
        compress(sets, v, blocks, row.wanted, sets * LANES * done);
        EACH_SET(s, sets) UNROLLED for (int i = 0; i < 8; i++) v[s][i] ^= v[s][8 + i];
    }
    EACH_SET(s, sets) {
        Words words[8];
        UNROLLED for (int i = 0; i < 8; i++) words[i] = v[s][i];
        for (int lane = 0; lane < LANES; lane++)
            for (int i = 0; i < 8; i++) hashes[s * LANES + lane][i] = words[i][lane];
    }
}

TARGET __attribute__((noinline)) static void
hash_lanes(const byte *at, size_t size, size_t first, Row row, uint32_t (*hashes)[8]) {
    hash_sets(1, at, size, first, row, hashes);
}

/* Returns how many nodes there were. `hashes` may be where they lie, and has room for LANES more.
 */
TARGET static size_t hash_row(const byte *at, size_t size, Row row, uint32_t (*hashes)[8]) {
    size_t step = row.node_bytes, whole = size / step, done = 0;
    for (; SETS > 1 && done + SETS * LANES <= whole; done += SETS * LANES)
        hash_sets(SETS, at + done * step, step, done, row, hashes + done);
    for (; done + LANES <= whole; done += LANES)
        hash_lanes(at + done * step, step, done, row, hashes + done);
    if (size && done * step == size) return whole;

    byte rest[2 * LANES * LEAF_BYTES]; /* The lanes beyond the last node hash whatever is there. */
    size_t left = size - done * step;
    memcpy(rest, at + done * step, left), memset(rest + left, 0, BLOCK_BYTES);
    if (done < whole) hash_lanes(rest, step, done, row, hashes + done);
    if (size && whole * step == size) return whole;
    hash_lanes(rest + (whole - done) * step, size % step, whole, row, hashes + whole);
    return whole + 1;
}

typedef struct {
    uint32_t nodes[MAX_HASHED_BYTES / LEAF_BYTES + LANES][8];
    size_t count;
} Tree;

#define STRETCH_BYTES (SETS * LANES * LEAF_BYTES)

TARGET static void hash_to_root(Tree *tree, byte out[HASH_BYTES]) {
    const byte *at = (byte *)tree->nodes;
    for (size_t count = tree->count; count > 1; count -= count / 2) {
        Row parents = {BLOCK_BYTES, PARENT, count == 2 ? ROOT : 0, 0, 0, {at, at}};
        memcpy(out, tree->nodes[count - 1], HASH_BYTES); /* Without a sibling, it moves up. */
        hash_row(at, count / 2 * BLOCK_BYTES, parents, tree->nodes);
        memcpy(tree->nodes[count / 2], out, HASH_BYTES);
    }
    memcpy(out, at, HASH_BYTES);
}

TARGET static void hash(const Stretches *stretches, size_t size, byte out[HASH_BYTES]) {
    uint32_t last_flags = LEAF_END | (size <= LEAF_BYTES ? ROOT : 0);
    Tree tree;
    tree.count = 0;
    for (size_t done = 0; done < size || done == 0; done += STRETCH_BYTES) {
        size_t part = size - done < STRETCH_BYTES ? size - done : STRETCH_BYTES;
        const byte *bytes = stretches->make(stretches->context, done, part);
        Row leaves = {LEAF_BYTES, LEAF_START, last_flags, tree.count, 1, {NULL}};
        for (int i = 0; i < TOUCHED; i++) leaves.wanted[i] = stretches->touches[i] + done + part;
        tree.count += hash_row(bytes, part, leaves, tree.nodes + tree.count);
    }
    hash_to_root(&tree, out);
}
