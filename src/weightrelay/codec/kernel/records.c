#include "records.h"

#include "vectors.h"

#if HAS_X86
#include <immintrin.h>
#endif

#define PART_ELEMENTS 4096 /* So many are compared at once, while they are in the L1 cache. */
#define STORES_AHEAD 64    /* A store that misses the cache holds up those after it. */
#define LONG_GAP 255       /* This gap passes so many elements, and changes none. */

/* ---- Finding the changes. Each `mark` gives one bit for each element of a group. ---- */

ALWAYS_INLINE uint64_t mark_some(const byte *old, const byte *new, size_t each, size_t count) {
    byte flags[GROUP] = {0};
    uint64_t mask = 0;
    for (size_t i = 0; i < count; i++) {
        uint64_t before = 0, after = 0;
        memcpy(&before, old + i * each, each), memcpy(&after, new + i * each, each);
        flags[i] = before != after;
    }
    for (int i = 0; i < GROUP; i += 8) mask |= (uint64_t)gather_bits(flags + i) << i;
    return mask;
}

VECTOR_INLINE Bytes bytes_at(const byte *at) {
    Bytes bytes;
    memcpy(&bytes, at, sizeof bytes);
    return bytes;
}

VECTOR_INLINE Shorts same_words(const byte *old, const byte *new) {
    return (Shorts)((Shorts)bytes_at(old) == (Shorts)bytes_at(new));
}

VECTOR_INLINE uint64_t mark_portable(const byte *old, const byte *new, size_t each) {
    if (each > 2) return mark_some(old, new, each, GROUP);
    uint64_t same = 0;
    for (int i = 0; i < GROUP; i += 16, old += 16 * each, new += 16 * each) {
        Bytes flags = each == 1 ? (Bytes)(bytes_at(old) == bytes_at(new))
                                : narrow(same_words(old, new), same_words(old + 16, new + 16));
        same |= (uint64_t)bits_of(flags) << i;
    }
    return ~same;
}

#if HAS_X86
#define LOAD_256(at) _mm256_loadu_si256((const __m256i *)(at))

FOR_AVX2 ALWAYS_INLINE uint64_t mark_avx2(const byte *old, const byte *new, size_t each) {
    if (each > 2) return mark_some(old, new, each, GROUP);
    uint64_t same = 0;
    for (int i = 0; i < GROUP; i += 32, old += 32 * each, new += 32 * each) {
        __m256i flags = _mm256_cmpeq_epi8(LOAD_256(old), LOAD_256(new));
        if (each == 2) {
            __m256i low = _mm256_cmpeq_epi16(LOAD_256(old), LOAD_256(new));
            __m256i high = _mm256_cmpeq_epi16(LOAD_256(old + 32), LOAD_256(new + 32));
            flags = _mm256_permute4x64_epi64(_mm256_packs_epi16(low, high), 0xD8);
        }
        same |= (uint64_t)(uint32_t)_mm256_movemask_epi8(flags) << i;
    }
    return ~same;
}

FOR_AVX512 ALWAYS_INLINE uint64_t mark_avx512(const byte *old, const byte *new, size_t each) {
    uint64_t mask = 0;
    for (size_t i = 0; i < GROUP; i += 64 / each, old += 64, new += 64) {
        __m512i before = _mm512_loadu_si512(old), after = _mm512_loadu_si512(new);
        uint64_t some = each == 1   ? _mm512_cmpneq_epi8_mask(before, after)
                        : each == 2 ? _mm512_cmpneq_epi16_mask(before, after)
                        : each == 4 ? _mm512_cmpneq_epi32_mask(before, after)
                                    : _mm512_cmpneq_epi64_mask(before, after);
        mask |= some << i;
    }
    return mask;
}
#endif

/* Appends the gaps before some changes, whose positions count from `first`, and counts them. */
ALWAYS_INLINE void append_gaps(Collector *it, Scratch *scratch, size_t first,
                               const uint16_t *positions, size_t count) {
    byte *restrict gaps = scratch->gaps + it->gap_bytes;
    size_t gap = first + positions[0] - it->next;
    for (; gap >= LONG_GAP; gap -= LONG_GAP) *gaps++ = LONG_GAP;
    *gaps++ = gap;
    /* Long gaps are rare, and without them the compiler can use vectors. */
    uint16_t longest = 0;
    for (size_t i = 1; i < count; i++) {
        uint16_t own = positions[i] - positions[i - 1] - 1;
        gaps[i - 1] = own, longest = own > longest ? own : longest;
    }
    if (longest < LONG_GAP) gaps += count - 1;
    for (size_t i = 1; longest >= LONG_GAP && i < count; i++) {
        gap = positions[i] - positions[i - 1] - 1;
        for (; gap >= LONG_GAP; gap -= LONG_GAP) *gaps++ = LONG_GAP;
        *gaps++ = gap;
    }
    it->count += count, it->gap_bytes = gaps - scratch->gaps;
    it->next = first + positions[count - 1] + 1;
}

/* Appends the listed changes of a part that begins at element `first`. */
ALWAYS_INLINE void append(Collector *it, Scratch *scratch, const byte *old, const byte *new,
                          size_t each, size_t first, uint16_t *positions, size_t count) {
    if (count == 0) return;
    EACH_OF_BATCH(k) positions[count + k] = 0;
    byte *olds = scratch->words + it->count * each, *news = scratch->packed + it->count * each;
    /* A batch is loaded before any of it is stored, so that no load waits for a store. The last
     * batch's rubbish fits, since a whole chunk's elements would. */
    for (size_t i = 0; i < count; i += BATCH) {
        uint64_t before[BATCH] = {0}, after[BATCH] = {0};
        EACH_OF_BATCH(k) {
            size_t at = positions[i + k] * each;
            memcpy(before + k, old + at, each), memcpy(after + k, new + at, each);
        }
        EACH_OF_BATCH(k) memcpy(olds + (i + k) * each, before + k, each);
        EACH_OF_BATCH(k) memcpy(news + (i + k) * each, after + k, each);
    }
    append_gaps(it, scratch, first, positions, count);
}

/* Defines `collect_ISA`, which collects one part, with its loops compiled for each element size.
 * All masks are made first, so that no load waits behind a store whose address is known late. */
#define DEFINE_COLLECT(ISA, TARGET)                                                                \
    TARGET ALWAYS_INLINE void sized_##ISA(Collector *it, Scratch *scratch, const byte *old,        \
                                          const byte *new, size_t first, size_t count,             \
                                          size_t each) {                                           \
        uint64_t masks[PART_ELEMENTS / GROUP];                                                     \
        uint16_t positions[PART_ELEMENTS + GROUP];                                                 \
        size_t groups = count / GROUP, listed = 0, tail = groups * GROUP * each;                   \
        for (size_t g = 0; g < groups; g++)                                                        \
            masks[g] = mark_##ISA(old + g * GROUP * each, new + g * GROUP * each, each);           \
        if (count % GROUP)                                                                         \
            masks[groups++] = mark_some(old + tail, new + tail, each, count % GROUP);              \
        for (size_t g = 0; g < groups; g += LIST_GROUPS)                                           \
            listed += loops()->list(masks + g, groups - g, g * GROUP, positions + listed);         \
        append(it, scratch, old, new, each, first, positions, listed);                             \
    }                                                                                              \
    TARGET static void collect_##ISA(Collector *it, Scratch *scratch, const byte *old,             \
                                     const byte *new, size_t first, size_t count) {                \
        switch (it->element_bytes) {                                                               \
        case 1: sized_##ISA(it, scratch, old, new, first, count, 1); break;                        \
        case 2: sized_##ISA(it, scratch, old, new, first, count, 2); break;                        \
        case 4: sized_##ISA(it, scratch, old, new, first, count, 4); break;                        \
        default: sized_##ISA(it, scratch, old, new, first, count, 8);                              \
        }                                                                                          \
    }

DEFINE_COLLECT(portable, FOR_PORTABLE)
#if HAS_X86
DEFINE_COLLECT(avx2, FOR_AVX2)
DEFINE_COLLECT(avx512, FOR_AVX512)
#endif

static size_t record_bytes(size_t count, size_t each, size_t gap_bytes) {
    return sizeof(RecordHeader) + 2 * count * each + gap_bytes;
}

void collect_changes(Collector *it, Scratch *scratch, const byte *old, const byte *new,
                     size_t start, size_t size) {
    size_t each = it->element_bytes, first = start / each, count = size / each;
    for (size_t done = 0; done < count && !it->is_left_out; done += PART_ELEMENTS) {
        size_t part = count - done < PART_ELEMENTS ? count - done : PART_ELEMENTS;
        FOR_THIS_ISA(collect)(it, scratch, old + done * each, new + done * each, first + done, part);
        it->is_left_out = it->count && size_of_record(it) > it->limit_bytes;
    }
}

FOR_PORTABLE void collect_listed(Collector *it, Scratch *scratch, size_t size) {
    const Classes *listed = &scratch->classes;
    const uint32_t *before = listed->changes_before;
    it->is_listed = true;
    for (size_t first = 0, words = size / 2; first < words; first += PART_ELEMENTS) {
        size_t end = first + PART_ELEMENTS < words ? first + PART_ELEMENTS : words;
        size_t count = before[(end + PART_WORDS - 1) / PART_WORDS] - it->count;
        if (count)
            append_gaps(it, scratch, first - (uint16_t)first, listed->positions + it->count, count);
    }
    memcpy(scratch->words, listed->olds, 2 * it->count);
    memcpy(scratch->packed, listed->steps, 2 * it->count);
    it->is_left_out = it->count && size_of_record(it) > it->limit_bytes;
}

/* ---- Writing and reading a record ---- */

/* A seal guards against rot and mistakes, and not against anyone who may write the patch. So its
 * key need not be secret, and comes from SplitMix64. */
static CheckKey seal_key;

__attribute__((constructor)) static void make_seal_key(void) {
    for (uint64_t at = 0, state = 0; at < sizeof seal_key; at += sizeof state) {
        uint64_t z = state += 0x9E3779B97F4A7C15;
        z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9, z = (z ^ z >> 27) * 0x94D049BB133111EB, z ^= z >> 31;
        memcpy((byte *)&seal_key + at, &z, sizeof z);
    }
}

typedef void CheckedCopy(Check *, const byte *bytes, size_t size, byte *copy);

/* Copies all of a record but its seal, and gives the seal of what it copied. A check covers 1 MiB
 * at most, so each further MiB is checked together with the seal so far. */
static void copy_sealed(CheckedCopy *copy, const byte *from, size_t size, byte *to, byte *seal) {
    byte both[2 * SEAL_BYTES] = {0};
    for (size_t at = SEAL_BYTES; at < size; at += MAX_HASHED_BYTES) {
        Check part = {.key = &seal_key}, joined = {.key = &seal_key};
        copy(&part, from + at, size - at < MAX_HASHED_BYTES ? size - at : MAX_HASHED_BYTES, to + at);
        finish_check(&part, both + SEAL_BYTES);
        digests()->check(&joined, both, sizeof both, NULL), finish_check(&joined, both);
    }
    memcpy(seal, both, SEAL_BYTES);
}

size_t size_of_record(const Collector *it) {
    return record_bytes(it->count, it->element_bytes, it->gap_bytes);
}

void write_record(const Collector *it, Scratch *scratch, byte *to) {
    RecordHeader header = {.label = it->label, .count = it->count, .gap_bytes = it->gap_bytes};
    size_t bits_bytes = it->count * it->element_bytes;
    byte *record = scratch->coded, *body = record + sizeof header;
    memcpy(record, &header, sizeof header);
    memcpy(body, scratch->words, bits_bytes), memcpy(body + bits_bytes, scratch->packed, bits_bytes);
    memcpy(body + 2 * bits_bytes, scratch->gaps, it->gap_bytes);
    copy_sealed(digests()->check_and_stream, record, size_of_record(it), to, to);
}

bool read_record(Reader from, uint64_t label, size_t each, size_t chunk_bytes, Scratch *scratch,
                 Record *record) {
    RecordHeader header;
    const byte *at = take(&from, sizeof header);
    if (!at) return false;
    memcpy(&header, at, sizeof header);
    /* Each gap passes one element at least. */
    if (header.label != label || header.count > header.gap_bytes ||
        header.gap_bytes > chunk_bytes / each)
        return false;
    size_t size = record_bytes(header.count, each, header.gap_bytes);
    if (!take(&from, size - sizeof header)) return false;
    byte *copy = scratch->coded, *body = copy + sizeof header;
    copy_sealed(digests()->check, at, size, copy, copy);
    if (memcmp(copy, &header, sizeof header)) return false; /* with the seal that it should have */

    const byte *gaps = body + 2 * header.count * each;
    uint32_t *positions = scratch->positions, next = 0;
    size_t count = 0;
    for (size_t i = 0; i < header.gap_bytes; i++) {
        uint32_t gap = gaps[i], is_change = gap != LONG_GAP;
        positions[count] = next + gap;
        count += is_change, next += gap + is_change;
    }
    *record = (Record){count, body, body + header.count * each, positions};
    return count == header.count && next <= chunk_bytes / each;
}

ALWAYS_INLINE void store_sized(Record record, size_t each, byte *chunk) {
    for (size_t i = 0; i < record.count; i++) {
        if (i + STORES_AHEAD < record.count)
            __builtin_prefetch(chunk + record.positions[i + STORES_AHEAD] * each, 1, 2);
        memcpy(chunk + record.positions[i] * each, record.new + i * each, each);
    }
}

void store_record(const Record *record, size_t each, byte *chunk) {
    switch (each) {
    case 1: store_sized(*record, 1, chunk); break;
    case 2: store_sized(*record, 2, chunk); break;
    case 4: store_sized(*record, 4, chunk); break;
    default: store_sized(*record, 8, chunk);
    }
}
