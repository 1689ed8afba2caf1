#include "sparse.h"

#include "rice.h"

#define MOST_CHANGES 2048 /* With more, a coding that has tables wins. */
#define GAP_WIDTH_BITS 5
#define STEP_WIDTH_BITS 6

size_t write_sparse(const Sparse *changes, byte *start, size_t limit_bytes) {
    if (changes->count > MOST_CHANGES) return 0;
    uint64_t gaps[MOST_CHANGES + 1], steps[MOST_CHANGES + 1];
    size_t count = 0, left = changes->word_count, bits = GAP_WIDTH_BITS + STEP_WIDTH_BITS + 1;
    for (size_t i = 0, gap = 0; i < changes->gap_bytes; i++) {
        gap += changes->gaps[i];
        if (changes->gaps[i] == SKIP) continue;
        uint64_t step = 0;
        memcpy(&step, changes->steps + count * changes->word_bytes, changes->word_bytes);
        gaps[count] = gap, steps[count++] = step - 1, left -= gap + 1, gap = 0;
    }
    gaps[count] = left, steps[count] = 0;
    Code gap_code = choose(gaps, count + 1, false, &bits);
    Code step_code = choose(steps, count, true, &bits);
    if ((bits + 7) / 8 >= limit_bytes) return 0;

    BitWriter to = {.at = start};
    put_bits(&to, gap_code.width, GAP_WIDTH_BITS);
    put_bits(&to, step_code.width, STEP_WIDTH_BITS);
    put_bits(&to, step_code.has_quotient, 1);
    for (size_t i = 0; i < count; i++)
        put_value(&to, gap_code, gaps[i]), put_value(&to, step_code, steps[i]);
    put_value(&to, gap_code, left);
    return end_of_bits(&to) - start;
}

bool read_sparse(Reader coded, Sparse *changes) {
    Source from = {coded.at, coded.end - coded.at, 0};
    Code gap_code = {take_up_to_32(&from, GAP_WIDTH_BITS), true};
    Code step_code = {take_up_to_32(&from, STEP_WIDTH_BITS), false};
    step_code.has_quotient = take_up_to_32(&from, 1);
    changes->gap_bytes = changes->count = 0;
    for (uint64_t left = changes->word_count, gap, step;;) {
        if (!take_value(&from, gap_code, &gap) || gap > left) return false;
        if (gap == left) return (from.bits + 7) / 8 == from.size_bytes;
        if (!take_value(&from, step_code, &step)) return false;
        left -= gap + 1, step++;
        for (; gap >= SKIP; gap -= SKIP) changes->gaps[changes->gap_bytes++] = SKIP;
        changes->gaps[changes->gap_bytes++] = gap;
        memcpy(changes->steps + changes->count++ * changes->word_bytes, &step, changes->word_bytes);
    }
}
