/* The body of digests.h, for vectors of LANES words. Each digests_*.c defines LANES, TARGET, and
 * the shuffles LOW_HALVES and HIGH_HALVES, which interleave two vectors. */

#define INLINE TARGET static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")
#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Words){__VA_ARGS__})
#endif

typedef uint32_t Words __attribute__((vector_size(4 * LANES)));

INLINE Words all(uint32_t word) { return (Words){0} + word; }

INLINE Words rotate(Words words, int right) {
#ifdef ROTATE_BYTES
    if (right % 8 == 0) return ROTATE_BYTES(words, right / 8);
#endif
    return words >> right | words << (32 - right);
}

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

/* Half of G, on all four columns (slant 0) or diagonals (slant 1) of the state. */
INLINE void mix(Words *v, int slant, const Words *block, const byte *picks, int first, int second) {
    UNROLLED for (int a = 0; a < 4; a++) {
        int b = 4 + (a + slant) % 4, c = 8 + (a + 2 * slant) % 4, d = 12 + (a + 3 * slant) % 4;
        v[a] += block[picks[2 * a]] + v[b], v[d] = rotate(v[d] ^ v[a], first);
        v[c] += v[d], v[b] = rotate(v[b] ^ v[c], second);
    }
}

/* Fetches as much as it hashes from each of `wanted`, a little in every round. */
INLINE void compress(Words *v, const Words *block, const byte *const wanted[2], size_t offset) {
    UNROLLED for (int round = 0; round < 7; round++) {
        const byte *picks = SCHEDULE[round];
        mix(v, 0, block, picks, 16, 12), mix(v, 0, block, picks + 1, 8, 7);
        mix(v, 1, block, picks + 8, 16, 12), mix(v, 1, block, picks + 9, 8, 7);
        UNROLLED for (int line = round * LANES / 7; line < (round + 1) * LANES / 7; line++) {
            __builtin_prefetch(wanted[0] + offset + line * BLOCK_BYTES, 0, 2);
            __builtin_prefetch(wanted[1] + offset + line * BLOCK_BYTES, 0, 2);
        }
    }
}

/* Word i of each lane's block goes to block[i]. */
INLINE void load_blocks(const byte *at, size_t stride, Words *block) {
    UNROLLED for (int tile = 0; tile < 16; tile += LANES) {
        Words *rows = block + tile, next[LANES];
        UNROLLED for (int i = 0; i < LANES; i++) rows[i] = load(at + i * stride + 4 * tile);
        UNROLLED for (int pass = 0; pass < __builtin_ctz(LANES); pass++) {
            UNROLLED for (int i = 0; i < LANES / 2; i++) {
                next[2 * i] = SHUFFLE(rows[i], rows[i + LANES / 2], LOW_HALVES);
                next[2 * i + 1] = SHUFFLE(rows[i], rows[i + LANES / 2], HIGH_HALVES);
            }
            UNROLLED for (int i = 0; i < LANES; i++) rows[i] = next[i];
        }
    }
}

/* A row of nodes that lie end to end. */
typedef struct {
    size_t node_bytes;
    uint32_t first_flags, last_flags;
    uint32_t counter, counter_step;
    const byte *wanted[2]; /* Hashing leaves memory idle, so as much again is fetched from each. */
} Row;

/* LANES nodes from node `first` on, each of `size` bytes and padded with zeros. */
TARGET static void hash_lanes(const byte *at, size_t size, size_t first, Row row,
                              uint32_t hashes[LANES][8]) {
    Words v[16], block[16], counters;
    for (int lane = 0; lane < LANES; lane++)
        counters[lane] = row.counter + (first + lane) * row.counter_step;
    UNROLLED for (int i = 0; i < 8; i++) v[i] = all(IV[i]);
    for (size_t done = 0; done < size || done == 0; done += BLOCK_BYTES) {
        bool is_last = size - done <= BLOCK_BYTES;
        load_blocks(at + done, row.node_bytes, block);
        UNROLLED for (int i = 0; i < 4; i++) v[8 + i] = all(IV[i]);
        v[12] = counters, v[13] = all(0), v[14] = all(is_last ? size - done : BLOCK_BYTES);
        v[15] = all((done ? 0 : row.first_flags) | (is_last ? row.last_flags : 0));
        compress(v, block, row.wanted, LANES * done);
        UNROLLED for (int i = 0; i < 8; i++) v[i] ^= v[8 + i];
    }
    Words words[8];
    UNROLLED for (int i = 0; i < 8; i++) words[i] = v[i];
    for (int lane = 0; lane < LANES; lane++)
        for (int i = 0; i < 8; i++) hashes[lane][i] = words[i][lane];
}

/* Returns how many nodes there were. `hashes` may be where they lie, and has room for LANES more.
 */
TARGET static size_t hash_row(const byte *at, size_t size, Row row, uint32_t (*hashes)[8]) {
    size_t step = row.node_bytes, whole = size / step, done = 0;
    for (; done + LANES <= whole; done += LANES)
        hash_lanes(at + done * step, step, done, row, hashes + done);
    if (size && done * step == size) return whole;

    byte rest[2 * LANES * LEAF_BYTES];
    memset(rest, 0, 2 * LANES * step), memcpy(rest, at + done * step, size - done * step);
    if (done < whole) hash_lanes(rest, step, done, row, hashes + done);
    if (size && whole * step == size) return whole;
    hash_lanes(rest + (whole - done) * step, size % step, whole, row, hashes + whole);
    return whole + 1;
}

typedef struct {
    uint32_t nodes[MAX_HASHED_BYTES / LEAF_BYTES + LANES][8];
    size_t count;
} Tree;

#define STEP_BYTES (LANES * LEAF_BYTES)

INLINE size_t step_bytes(size_t left) { return left < STEP_BYTES ? left : STEP_BYTES; }

INLINE void add_leaves(Tree *tree, const byte *at, size_t part, size_t whole, const byte *wanted,
                       const byte *also_wanted) {
    uint32_t last_flags = LEAF_END | (whole <= LEAF_BYTES ? ROOT : 0);
    Row leaves = {LEAF_BYTES, LEAF_START, last_flags, tree->count, 1, {wanted, also_wanted}};
    tree->count += hash_row(at, part, leaves, tree->nodes + tree->count);
}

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

TARGET static void hash(const byte *bytes, size_t size, byte out[HASH_BYTES]) {
    Tree tree;
    tree.count = 0;
    for (size_t done = 0; done < size || done == 0; done += STEP_BYTES) {
        size_t part = step_bytes(size - done);
        add_leaves(&tree, bytes + done, part, size, bytes + done + part, bytes + done);
    }
    hash_to_root(&tree, out);
}

/* ---- The checksum. Its round is XXH32's: plain running sums let pairs of flips cancel. ---- */

#define STRIPE_BYTES 256
#define SUMS (STRIPE_BYTES / 4 / LANES)

INLINE void add_stripe(const byte *at, Words *sums) {
    UNROLLED for (int i = 0; i < SUMS; i++) sums[i] =
        rotate(sums[i] + load(at + i * sizeof(Words)) * 0x85EBCA77, 19) * 0x9E3779B1;
}

/* Only the last call may end within a stripe. */
INLINE void add_bytes(const byte *bytes, size_t size, Words *sums) {
    for (; size >= STRIPE_BYTES; bytes += STRIPE_BYTES, size -= STRIPE_BYTES)
        add_stripe(bytes, sums);
    if (size) add_stripe(memcpy((byte[STRIPE_BYTES]){0}, bytes, size), sums);
}

INLINE uint64_t total(const Words *sums, uint64_t size) {
    uint64_t sum = size;
    for (int i = 0; i < SUMS; i++)
        for (int lane = 0; lane < LANES; lane++)
            sum = ((sum << 31 | sum >> 33) + sums[i][lane]) * 0x9E3779B185EBCA87;
    return sum;
}

TARGET static uint64_t checksum(const byte *bytes, size_t size) {
    Words sums[SUMS] = {0};
    add_bytes(bytes, size, sums);
    return total(sums, size);
}

/* ---- All of them, a step at a time, while the next step comes from memory ---- */

TARGET static void survey(const byte *source, byte *copy, const byte *base, size_t size,
                          Survey *found) {
    Words sums[SUMS] = {0}, base_sums[SUMS] = {0};
    Tree tree;
    tree.count = 0;
    for (size_t done = 0; done < size || done == 0; done += STEP_BYTES) {
        size_t part = step_bytes(size - done), next = done + part;
        if (copy != source) memcpy(copy + done, source + done, part);
        add_bytes(copy + done, part, sums);
        if (base) add_bytes(base + done, part, base_sums);
        add_leaves(&tree, copy + done, part, size, source + next, (base ? base : copy) + next);
    }
    hash_to_root(&tree, found->hash);
    found->checksum = total(sums, size), found->base_checksum = total(base_sums, size);
}
