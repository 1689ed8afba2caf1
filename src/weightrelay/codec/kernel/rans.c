#include "rans.h"

#include "entropy.h"

#define SCALE_BITS 12
#define SCALE (1u << SCALE_BITS) /* what the frequencies add up to */
#define FLOOR (1u << 15)         /* a state stays in [FLOOR, FLOOR << 16) */
#define LANES 8                  /* states that take turns, so that the processor overlaps them */
#define BITMAP_BYTES 32
#define SAMPLE 4096

/* ---- The table ---- */

/* Half of a keyframe is noise. Telling so from a sample saves counting it all. */
static bool looks_random(const byte *plain, size_t size) {
    if (size < 8 * SAMPLE) return false;
    uint32_t counts[256] = {0}, pairs = 0;
    size_t stride = (size / SAMPLE - 1) | 1;
    for (size_t i = 0; i < SAMPLE; i++) pairs += counts[plain[i * stride]]++;
    uint32_t pairs_by_chance = SAMPLE * (SAMPLE - 1) / 2 / 256;
    return pairs < pairs_by_chance + pairs_by_chance / 10;
}

static void count_symbols(const byte *plain, size_t size, uint32_t *counts) {
    if (size < SAMPLE) {
        while (size) counts[plain[--size]]++;
        return;
    }
    /* With one table, each of a run of equal bytes would wait for the one before. */
    uint32_t tables[8][256] = {{0}};
    size_t i = 0;
    for (; i + 8 <= size; i += 8)
        for (int table = 0; table < 8; table++) tables[table][plain[i + table]]++;
    for (; i < size; i++) counts[plain[i]]++;
    for (int table = 0; table < 8; table++)
        for (int symbol = 0; symbol < 256; symbol++) counts[symbol] += tables[table][symbol];
}

/* A short stream seldom pays for its table. Renyi's entropy is quick to find and never above
 * Shannon's, and the states hold at most two bytes of it each. */
static bool cannot_shrink(const uint32_t *counts, size_t size) {
    if (size >= 8 * SAMPLE) return false;
    uint32_t squares = 0, symbols = 0;
    for (int symbol = 0; symbol < 256; symbol++)
        squares += counts[symbol] * counts[symbol], symbols += counts[symbol] > 0;
    double bytes = size * (2 * log2_of(size) - log2_of(squares)) / 8;
    return bytes + BITMAP_BYTES + symbols + 2 * LANES >= size;
}

/* Each symbol that occurs gets at least 1, and the common ones share the rest in proportion. */
static void scale_counts(uint32_t *counts, size_t size) {
    uint64_t budget = SCALE, rest = size;
    bool rare[256];
    for (int symbol = 0; symbol < 256; symbol++) {
        rare[symbol] = (uint64_t)counts[symbol] * (SCALE - 256) < size;
        if (rare[symbol]) rest -= counts[symbol], budget -= counts[symbol] = counts[symbol] > 0;
    }
    /* Rounding the running total makes the sum exact. */
    uint64_t seen = 0, given = 0;
    for (int symbol = 0; symbol < 256; symbol++) {
        if (rare[symbol]) continue;
        seen += counts[symbol];
        given += counts[symbol] = (seen * budget + rest / 2) / rest - given;
    }
}

static byte *write_table(const uint32_t *frequencies, byte *bitmap) {
    byte *to = bitmap + BITMAP_BYTES;
    memset(bitmap, 0, BITMAP_BYTES);
    for (int symbol = 0; symbol < 256; symbol++) {
        if (!frequencies[symbol]) continue;
        bitmap[symbol / 8] |= 1 << symbol % 8;
        uint32_t less_one = frequencies[symbol] - 1;
        if (less_one >= 0x80) *to++ = 0x80 | less_one >> 8;
        *to++ = less_one;
    }
    return to;
}

typedef struct {
    byte symbols[SCALE];
    struct {
        uint16_t frequency, offset; /* of the slot's symbol, and of the slot among that symbol's */
    } ranges[SCALE];
} Slots;

static bool read_table(Reader *coded, Slots *slots) {
    const byte *bitmap = take(coded, BITMAP_BYTES);
    uint32_t slot = 0;
    for (int symbol = 0; bitmap && symbol < 256; symbol++) {
        if (!(bitmap[symbol / 8] >> symbol % 8 & 1)) continue;
        const byte *at = take(coded, 1);
        if (!at || (at[0] >= 0x80 && !take(coded, 1))) return false;
        uint32_t frequency = 1 + (at[0] < 0x80 ? at[0] : (at[0] & 0x7F) << 8 | at[1]);
        if (frequency > SCALE - slot) return false;
        memset(slots->symbols + slot, symbol, frequency);
        for (size_t offset = 0; offset < frequency; offset++) {
            slots->ranges[slot + offset].frequency = frequency;
            slots->ranges[slot + offset].offset = offset;
        }
        slot += frequency;
    }
    return slot == SCALE;
}

/* ---- Encoding, which runs backwards so that decoding can run forwards ---- */

typedef struct {
    uint64_t reciprocal; /* 2^43 / frequency, rounded up: exact for every state below `ceiling` */
    uint32_t ceiling;
    uint16_t start, others; /* the slots of the symbols before this one, and of all but this one */
} Symbol;

static void describe_symbols(const uint32_t *frequencies, Symbol *symbols) {
    uint32_t start = 0;
    for (int symbol = 0; symbol < 256; symbol++) {
        uint32_t frequency = frequencies[symbol];
        if (!frequency) continue;
        uint64_t reciprocal = ((1ull << 43) + frequency - 1) / frequency;
        uint32_t ceiling = (FLOOR << 16 >> SCALE_BITS) * frequency;
        symbols[symbol] = (Symbol){reciprocal, ceiling, start, SCALE - frequency};
        start += frequency;
    }
}

/* This and `pop` have no branch, since whether a state spills is close to a coin toss. */
static inline uint32_t push(uint32_t state, const Symbol *symbol, byte **at) {
    uint32_t spills = state >= symbol->ceiling;
    memcpy(*at - 2, &(uint16_t){state}, 2);
    *at -= 2 * spills;
    state >>= 16 * spills;
    return state + symbol->start + (uint32_t)(state * symbol->reciprocal >> 43) * symbol->others;
}

size_t rans_encode(const byte *plain, size_t size, byte *to) {
    if (size <= RANS_OVERHEAD || looks_random(plain, size)) return size;
    uint32_t frequencies[256] = {0}, states[LANES];
    for (int lane = 0; lane < LANES; lane++) states[lane] = FLOOR;
    Symbol symbols[256];
    count_symbols(plain, size, frequencies);
    if (cannot_shrink(frequencies, size)) return size;
    scale_counts(frequencies, size);
    describe_symbols(frequencies, symbols);

    byte *end = to + RANS_ROOM(size), *at = end;
    size_t whole = size - size % LANES;
    for (int lane = LANES; lane--;)
        if (whole + lane < size) states[lane] = push(FLOOR, &symbols[plain[whole + lane]], &at);
    for (size_t i = whole; i > 0; i -= LANES)
        for (int lane = LANES; lane--;)
            states[lane] = push(states[lane], &symbols[plain[i - LANES + lane]], &at);

    byte *words = write_table(frequencies, to);
    for (int lane = 0; lane < LANES; lane++) words = put_u32(words, states[lane]);
    memmove(words, at, end - at);
    size_t coded_size = (words - to) + (end - at);
    return coded_size < size ? coded_size : size;
}

/* ---- Decoding ---- */

/* Reads 2 bytes at `*at`, whether or not it uses them. */
static inline uint32_t pop(uint32_t state, const Slots *slots, const byte **at, byte *symbol) {
    uint32_t slot = state % SCALE;
    uint16_t word;
    memcpy(&word, *at, 2);
    state = slots->ranges[slot].frequency * (state >> SCALE_BITS) + slots->ranges[slot].offset;
    *symbol = slots->symbols[slot];
    uint32_t refills = state < FLOOR;
    *at += 2 * refills;
    return state << 16 * refills | (word & -refills);
}

bool rans_decode(Reader coded, byte *plain, size_t size) {
    Slots slots;
    uint32_t states[LANES];
    const byte *first_states;
    if (!read_table(&coded, &slots) || !(first_states = take(&coded, sizeof states))) return false;
    memcpy(states, first_states, sizeof states);

    /* The last words are read from a padded copy, so the loop checks only once for each round. */
    byte tail[4 * LANES] = {0};
    const byte *at = coded.at, *end = coded.end;
    size_t i = 0;
    for (; i + LANES <= size && end - at >= 2 * LANES; i += LANES)
        for (int lane = 0; lane < LANES; lane++)
            states[lane] = pop(states[lane], &slots, &at, &plain[i + lane]);
    if (end - at >= 2 * LANES) return false;
    memcpy(tail, at, end - at);
    end = tail + (end - at), at = tail;
    for (; i < size && at <= end; i += LANES)
        for (int lane = 0; lane < LANES; lane++)
            if (i + lane < size) states[lane] = pop(states[lane], &slots, &at, &plain[i + lane]);

    for (int lane = 0; lane < LANES; lane++)
        if (states[lane] != FLOOR) return false;
    return at == end;
}
