/* The loops over words. planes.c includes this once for each width, with BITS defined. */

#define PASTE_NOW(a, b) a##b
#define PASTE(a, b) PASTE_NOW(a, b)
#define NAME(name) PASTE(name, BITS)
#define WORD NAME(word)

/* A tensor in a file need not be aligned. */
typedef PASTE(PASTE(uint, BITS), _t) WORD __attribute__((aligned(1), may_alias));

/* 0, -1, 1, -2, ... become 0, 1, 2, 3, ..., so a small step either way has only low bits. */
static inline WORD NAME(zigzag)(WORD step) { return (WORD)(step << 1) ^ -(step >> (BITS - 1)); }
static inline WORD NAME(unzigzag)(WORD folded) { return (folded >> 1) ^ -(folded & 1); }

static void NAME(extract)(const void *from, size_t count, int shift, int width, byte *plane) {
    const WORD *words = from;
    byte mask = (1 << width) - 1;
    /* Masking the shift tells the compiler that it needn't widen the words. */
    for (size_t i = 0; i < count; i++) plane[i] = words[i] >> (shift & (BITS - 1)) & mask;
}

static void NAME(deposit)(const byte *plane, size_t count, int shift, int width, void *to) {
    WORD *words = to, place = (WORD)1 << shift;
    byte mask = (1 << width) - 1;
    for (size_t i = 0; i < count; i++) words[i] |= (WORD)(plane[i] & mask) * place;
}

/* One bit for each of up to 64 words. Comparing without a branch lets the compiler use vectors. */
static inline uint64_t NAME(changed)(const WORD *new, const WORD *base, size_t count) {
    byte flags[64] = {0};
    uint64_t bits = 0;
    for (size_t i = 0; i < count; i++) flags[i] = new[i] != base[i];
    for (int i = 0; i < 64; i += 8) bits |= (uint64_t)gather_bits(flags + i) << i;
    return bits;
}

/* Writes the steps of the changed words, and the gaps between them. */
static Changes NAME(gather)(const void *new_, const void *base_, size_t count, byte *gaps,
                            void *to) {
    const WORD *new = new_, *base = base_;
    WORD *steps = to;
    Changes found = {0, 0};
    for (size_t start = 0, next = 0; start < count; start += 64) {
        size_t left = count - start;
        uint64_t bits = left >= 64 ? NAME(changed)(new + start, base + start, 64)
                                   : NAME(changed)(new + start, base + start, left);
        for (; bits; bits &= bits - 1) {
            size_t i = start + __builtin_ctzll(bits);
            add_gap(i - next, gaps, &found);
            steps[found.count++] = NAME(zigzag)(new[i] - base[i]);
            next = i + 1;
        }
    }
    return found;
}

/* The caller has checked the gaps against both arrays. */
static void NAME(scatter)(const void *from, const byte *gaps, size_t gap_bytes, void *to) {
    const WORD *steps = from;
    WORD *words = to;
    for (size_t i = 0; i < gap_bytes; i++) {
        words += gaps[i];
        if (gaps[i] != SKIP) *words++ += NAME(unzigzag)(*steps++);
    }
}

static size_t NAME(count)(const void *new_, const void *base_, size_t count) {
    const WORD *new = new_, *base = base_;
    uint32_t changes = 0;
    for (size_t i = 0; i < count; i++) changes += new[i] != base[i];
    return changes;
}

static const Loops NAME(loops) = {
    BITS / 8, NAME(extract), NAME(deposit), NAME(gather), NAME(scatter), NAME(count)};

#undef BITS
