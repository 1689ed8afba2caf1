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

INLINE void compress(Words *v, const Words *block) {
    UNROLLED for (int round = 0; round < 7; round++) {
        const byte *picks = SCHEDULE[round];
        mix(v, 0, block, picks, 16, 12), mix(v, 0, block, picks + 1, 8, 7);
        mix(v, 1, block, picks + 8, 16, 12), mix(v, 1, block, picks + 9, 8, 7);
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

typedef struct {
    size_t node_bytes;
    uint32_t first_flags, last_flags, is_counted;
} Level;

/* LANES nodes from node `first` on, each of `size` bytes and padded with zeros. */
TARGET static void hash_lanes(const byte *at, size_t size, size_t first, Level level,
                              uint32_t hashes[LANES][8]) {
    Words v[16], block[16], counters;
    for (int lane = 0; lane < LANES; lane++) counters[lane] = (first + lane) * level.is_counted;
    UNROLLED for (int i = 0; i < 8; i++) v[i] = all(IV[i]);
    for (size_t done = 0; done < size || done == 0; done += BLOCK_BYTES) {
        bool is_last = size - done <= BLOCK_BYTES;
        load_blocks(at + done, level.node_bytes, block);
        UNROLLED for (int lane = 0; lane < LANES; lane++)
            __builtin_prefetch(at + LANES * (LEAF_BYTES + done) + BLOCK_BYTES * lane, 0, 2);
        UNROLLED for (int i = 0; i < 4; i++) v[8 + i] = all(IV[i]);
        v[12] = counters, v[13] = all(0), v[14] = all(is_last ? size - done : BLOCK_BYTES);
        v[15] = all((done ? 0 : level.first_flags) | (is_last ? level.last_flags : 0));
        compress(v, block);
        UNROLLED for (int i = 0; i < 8; i++) v[i] ^= v[8 + i];
    }
    Words words[8];
    UNROLLED for (int i = 0; i < 8; i++) words[i] = v[i];
    for (int lane = 0; lane < LANES; lane++)
        for (int i = 0; i < 8; i++) hashes[lane][i] = words[i][lane];
}

/* Returns how many nodes there were. `hashes` may be where they lie, and has room for LANES more.
 */
TARGET static size_t hash_level(const byte *at, size_t size, Level level, uint32_t (*hashes)[8]) {
    size_t step = level.node_bytes, whole = size / step, done = 0;
    for (; done + LANES <= whole; done += LANES)
        hash_lanes(at + done * step, step, done, level, hashes + done);
    if (size && done * step == size) return whole;

    byte rest[2 * LANES * LEAF_BYTES];
    memset(rest, 0, 2 * LANES * step), memcpy(rest, at + done * step, size - done * step);
    if (done < whole) hash_lanes(rest, step, done, level, hashes + done);
    if (size && whole * step == size) return whole;
    hash_lanes(rest + (whole - done) * step, size % step, whole, level, hashes + whole);
    return whole + 1;
}

TARGET static void hash(const byte *bytes, size_t size, byte out[HASH_BYTES]) {
    uint32_t nodes[MAX_HASHED_BYTES / LEAF_BYTES + LANES][8], odd[8];
    Level leaves = {LEAF_BYTES, LEAF_START, LEAF_END | (size <= LEAF_BYTES ? ROOT : 0), true};
    size_t count = hash_level(bytes, size, leaves, nodes);
    while (count > 1) { /* A node without a sibling moves up as it is. */
        memcpy(odd, nodes[count - 1], HASH_BYTES);
        size_t pairs = count / 2;
        Level level = {BLOCK_BYTES, PARENT, count == 2 ? ROOT : 0, false};
        hash_level((byte *)nodes, pairs * BLOCK_BYTES, level, nodes);
        memcpy(nodes[pairs], odd, HASH_BYTES);
        count -= pairs;
    }
    memcpy(out, nodes[0], HASH_BYTES);
}

/* ---- The checksum. Its round is XXH32's: plain running sums let pairs of flips cancel. ---- */

#define STRIPE_BYTES 256
#define SUMS (STRIPE_BYTES / 4 / LANES)

INLINE void add_stripe(const byte *at, Words *sums) {
    UNROLLED for (int i = 0; i < SUMS; i++) sums[i] =
        rotate(sums[i] + load(at + i * sizeof(Words)) * 0x85EBCA77, 19) * 0x9E3779B1;
}

TARGET static uint64_t checksum(const byte *bytes, size_t size) {
    Words sums[SUMS] = {0};
    byte last[STRIPE_BYTES] = {0};
    uint64_t sum = size;
    for (; size >= sizeof last; bytes += sizeof last, size -= sizeof last) add_stripe(bytes, sums);
    add_stripe(memcpy(last, bytes, size), sums);
    for (int i = 0; i < SUMS; i++)
        for (int lane = 0; lane < LANES; lane++)
            sum = ((sum << 31 | sum >> 33) + sums[i][lane]) * 0x9E3779B185EBCA87;
    return sum;
}
