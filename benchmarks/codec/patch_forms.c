/* The forms of a patch that were compared, for one block of BF16 words. patch_forms.py runs this.
 * It includes records.c, so that every form finds its changes with the same loops. x86 only. */

#include "passes.h"
#include "records.c"

typedef enum { MASK_STEPS, POSITIONS, GAPS_NEW, GAPS_OLD_NEW, SEALED } Form;

#define WORDS (1 << 18) /* A block and its base fit in the L2 cache. */

Isa isa;
static Scratch scratch;

int choose_isa(int wanted) { return isa = (Isa)wanted < best_isa() ? (Isa)wanted : best_isa(); }

static const Groups *groups(void) { return isa == AVX512 ? &avx512_groups : &avx2_groups; }

static size_t list_part(const uint64_t *masks, uint16_t *to) {
    size_t count = 0;
    for (size_t g = 0; g < PART_ELEMENTS / GROUP; g += LIST_GROUPS)
        count += loops()->list(masks + g, LIST_GROUPS, g * GROUP, to + count);
    return count;
}

FOR_AVX2 static void mark_part_avx2(const Word *old, const Word *new, uint64_t *masks) {
    for (size_t i = 0; i < PART_ELEMENTS; i += GROUP)
        *masks++ = mark_avx2((const byte *)(old + i), (const byte *)(new + i), 2);
}

FOR_AVX512 static void mark_part_avx512(const Word *old, const Word *new, uint64_t *masks) {
    for (size_t i = 0; i < PART_ELEMENTS; i += GROUP)
        *masks++ = mark_avx512((const byte *)(old + i), (const byte *)(new + i), 2);
}

typedef struct {
    uint32_t position;
    uint16_t old, new;
} Placed;

/* Returns the size of what it writes to `to`. */
size_t make(Form form, const Word *old, const Word *new, byte *to) {
    uint64_t masks[PART_ELEMENTS / GROUP];
    uint16_t listed[PART_ELEMENTS + GROUP];
    size_t count = 0;
    for (size_t at = 0; form <= POSITIONS && at < WORDS; at += PART_ELEMENTS) {
        if (form == MASK_STEPS) {
            count += groups()->differ(new + at, old + at, scratch.plane, PART_ELEMENTS / GROUP,
                                      (uint64_t *)to + at / GROUP, (Word *)(to + WORDS / 8) + count,
                                      scratch.packed);
            continue;
        }
        (isa == AVX512 ? mark_part_avx512 : mark_part_avx2)(old + at, new + at, masks);
        for (size_t i = 0, n = list_part(masks, listed); i < n; i++)
            ((Placed *)to)[count++] = (Placed){at + listed[i], old[at + listed[i]], new[at + listed[i]]};
    }
    if (form <= POSITIONS) return form == POSITIONS ? count * sizeof(Placed) : WORDS / 8 + 2 * count;

    Collector it = {.element_bytes = 2, .limit_bytes = SIZE_MAX};
    collect_changes(&it, &scratch, (const byte *)old, (const byte *)new, 0, 2 * WORDS);
    if (form == SEALED) return write_record(&it, &scratch, to), fence_streams(), size_of_record(&it);
    byte *at = put_u32(put_u32(to, it.count), it.gap_bytes);
    memcpy(at, scratch.gaps, it.gap_bytes), at += it.gap_bytes;
    memcpy(at, scratch.packed, 2 * it.count), at += 2 * it.count;
    if (form == GAPS_OLD_NEW) memcpy(at, scratch.words, 2 * it.count), at += 2 * it.count;
    return at - to;
}

static Record read_gaps(Form form, const byte *from, size_t size) {
    Record record = {0};
    if (form == SEALED)
        return read_record((Reader){from, from + size}, 0, 2, 2 * WORDS, &scratch, &record), record;
    uint32_t counts[2], next = 0;
    memcpy(counts, from, sizeof counts), from += sizeof counts;
    for (size_t i = 0; i < counts[1]; i++) {
        uint32_t gap = from[i], is_change = gap != LONG_GAP;
        scratch.positions[record.count] = next + gap;
        record.count += is_change, next += gap + is_change;
    }
    from += counts[1];
    return (Record){record.count, from + 2 * record.count, from, scratch.positions};
}

/* Patches the words in place, and reads them back. */
void apply(Form form, const byte *from, size_t size, Word *words) {
    if (form == MASK_STEPS) {
        const Word *steps = (const Word *)(from + WORDS / 8);
        groups()->step(words, WORDS / GROUP, (const uint64_t *)from, steps, words);
    } else if (form == POSITIONS) {
        for (const Placed *it = (const Placed *)from; (const byte *)it < from + size; it++)
            words[it->position] = it->new;
    } else {
        Record record = read_gaps(form, from, size);
        store_record(&record, 2, (byte *)words);
    }
    check_chunk((const byte *)words, 2 * WORDS, scratch.stretch);
}

/* Returns the number of changes. Forms without the old bits fetch them from `base`. */
size_t expand(Form form, const byte *from, size_t size, const Word *base, int64_t *positions,
              Word *old, Word *new) {
    size_t count = 0;
    if (form == MASK_STEPS) {
        uint16_t listed[PART_ELEMENTS + GROUP];
        for (size_t at = 0; at < WORDS; at += PART_ELEMENTS)
            for (size_t i = 0, n = list_part((const uint64_t *)from + at / GROUP, listed); i < n; i++)
                positions[count++] = at + listed[i];
        const Word *steps = (const Word *)(from + WORDS / 8);
        for (size_t i = 0; i < count; i++) old[i] = base[positions[i]], new[i] = old[i] + steps[i];
        return count;
    }
    if (form == POSITIONS) {
        for (const Placed *it = (const Placed *)from; (const byte *)it < from + size; it++, count++)
            positions[count] = it->position, old[count] = it->old, new[count] = it->new;
        return count;
    }
    Record record = read_gaps(form, from, size);
    for (; count < record.count; count++) positions[count] = record.positions[count];
    memcpy(new, record.new, 2 * count);
    if (form != GAPS_NEW) memcpy(old, record.old, 2 * count);
    for (size_t i = 0; form == GAPS_NEW && i < count; i++) old[i] = base[positions[i]];
    return count;
}
