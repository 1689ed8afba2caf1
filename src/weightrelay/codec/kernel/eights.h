/* The loops of groups.h that pack by a mask, for processors with no instruction for that.
 * A byte shuffle from a table does it for eight items. Most eights have no mark, and a branch on
 * that would often be guessed wrong. So the marked eights are listed first, by the same shuffle,
 * and only those are visited. The including file defines TARGET, COUNT_MARKS and `mark_changed`. */

#include "groups.h"
#include "vectors.h"

typedef uint64_t Halves __attribute__((vector_size(16)));

VECTOR_INLINE Bytes load_bytes(const void *at) {
    Bytes bytes;
    memcpy(&bytes, at, sizeof bytes);
    return bytes;
}

VECTOR_INLINE Bytes load_eight(const byte *at) {
    uint64_t eight;
    memcpy(&eight, at, sizeof eight);
    return (Bytes)(Halves){eight, 0};
}

VECTOR_INLINE Shorts load(const Word *at) { return (Shorts)load_bytes(at); }
VECTOR_INLINE void store(Word *at, Shorts words) { memcpy(at, &words, sizeof words); }
VECTOR_INLINE void store_bytes(void *at, Bytes bytes) { memcpy(at, &bytes, sizeof bytes); }
VECTOR_INLINE void store_eight(byte *at, Bytes bytes) { memcpy(at, &bytes, 8); }

VECTOR_INLINE Shorts shuffle(Shorts words, const byte *places) {
    return (Shorts)look_up((Bytes)words, load_bytes(places));
}

VECTOR_INLINE Bytes interleave_low(Bytes a, Bytes b) {
    return SHUFFLE(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
}

VECTOR_INLINE Bytes interleave_high(Bytes a, Bytes b) {
    return SHUFFLE(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
}

TARGET static void mark_changed(const Word *new, const Word *base, size_t groups, uint64_t *masks);

typedef struct {
    struct {
        byte mask, number;
    } of[8 * LIST_GROUPS + 8]; /* After the last come some with no marks. */
    size_t count;
} Eights;

/* Of the first LIST_GROUPS at most. */
TARGET INLINE void list_marked(const uint64_t *masks, size_t groups, Eights *list) {
    uint64_t padded[LIST_GROUPS];
    if (groups >= LIST_GROUPS) groups = LIST_GROUPS;
    else masks = memcpy(memset(padded, 0, sizeof padded), masks, groups * sizeof *masks);
    Bytes numbers = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    size_t count = 0;
    for (size_t g = 0; g < groups; g += BATCH) {
        Bytes pairs[BATCH];
        size_t counts[BATCH];
        EACH_OF_BATCH(k) {
            if (k % 2) continue;
            Bytes own = load_bytes(masks + g + k);
            size_t marked = bits_of((Bytes)(own == 0)) ^ 0xFFFF;
            pairs[k] = look_up(interleave_low(own, numbers), load_bytes(shuffles.pack[marked % 256]));
            pairs[k + 1] =
                look_up(interleave_high(own, numbers), load_bytes(shuffles.pack[marked / 256]));
            counts[k] = COUNT_MARKS(marked % 256), counts[k + 1] = COUNT_MARKS(marked / 256);
            numbers += 16;
        }
        EACH_OF_BATCH(k) store_bytes(list->of + count, pairs[k]), count += counts[k];
    }
    store_bytes(list->of + count, (Bytes){0});
    list->count = count;
}

/* Packs the marked tags, and their words' steps too if `has_steps`, which is a constant. */
TARGET INLINE size_t pack_marked(bool has_steps, const Word *new, const Word *base, const Tag *tags,
                                 size_t groups, const uint64_t *masks, Word *steps, Tag *kept) {
    size_t done = 0;
    for (size_t g = 0; g < groups; g += LIST_GROUPS) {
        Eights list;
        list_marked(masks + g, groups - g, &list);
        for (size_t first = 0; first < list.count; first += BATCH) {
            Shorts own_steps[BATCH];
            Bytes own_tags[BATCH];
            size_t counts[BATCH];
            EACH_OF_BATCH(k) {
                size_t mask = list.of[first + k].mask, number = list.of[first + k].number;
                size_t i = g * GROUP + 8 * number;
                if (has_steps)
                    own_steps[k] = shuffle(load(new + i) - load(base + i), shuffles.pack[mask]);
                own_tags[k] = look_up(load_eight(tags + i), load_eight(shuffles.pack_bytes[mask]));
                counts[k] = COUNT_MARKS(mask);
            }
            EACH_OF_BATCH(k) {
                if (has_steps) store(steps + done, own_steps[k]);
                store_eight(kept + done, own_tags[k]), done += counts[k];
            }
        }
    }
    return done;
}

TARGET static size_t differ(const Word *new, const Word *base, const Tag *tags, size_t groups,
                            uint64_t *masks, Word *steps, Tag *kept) {
    mark_changed(new, base, groups, masks);
    return pack_marked(true, new, base, tags, groups, masks, steps, kept);
}

TARGET static size_t keep(const Tag *tags, size_t groups, const uint64_t *masks, Tag *kept) {
    return pack_marked(false, NULL, NULL, tags, groups, masks, NULL, kept);
}

TARGET static size_t list(const uint64_t *masks, size_t groups, uint16_t first,
                          uint16_t *positions) {
    Eights marked;
    list_marked(masks, groups, &marked);
    size_t done = 0;
    for (size_t i = 0; i < marked.count; i += BATCH) {
        Shorts own[BATCH];
        size_t counts[BATCH];
        EACH_OF_BATCH(k) {
            size_t mask = marked.of[i + k].mask;
            Shorts number = (Shorts)((Bytes){0} + marked.of[i + k].number) >> 8;
            own[k] = load(shuffles.places[mask]) + 8 * number + first;
            counts[k] = COUNT_MARKS(mask);
        }
        EACH_OF_BATCH(k) store(positions + done, own[k]), done += counts[k];
    }
    return done;
}
