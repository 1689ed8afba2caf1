#include "classes.h"

#include "entropy.h"

#define CLASSED_ROUNDS 5 /* Later ones have too few words to pay for a chance for each class. */
#define CARRIED_BITS 15  /* of the extras, in each state's first value */
#define BLOCK_GROUPS 256 /* Two loops over this many share one trip to memory. */
_Static_assert(LIST_GROUPS * GROUP == PART_WORDS, "a list's changes are counted as a part's");

static size_t groups_in(size_t count) { return (count + GROUP - 1) / GROUP; }

/* ---- What both sides derive from the model ---- */

/* The odds of a "yes" double every two levels, and are even at level 30. */
static uint64_t odds_of(int level) { return (uint64_t)(level % 2 ? 181 : 128) << level / 2; }

static Chances chances_of(const byte *levels) {
    Chances chances;
    for (int class = 0; class < CLASSES; class ++) {
        uint64_t all = odds_of(levels[class]) + odds_of(30);
        uint64_t no = (odds_of(30) * CERTAIN + all / 2) / all;
        chances.no[class] = no < 1 ? 1 : no < CERTAIN ? no : CERTAIN - 1;
    }
    return chances;
}

static void describe_buckets(const Model *model, Buckets *buckets) {
    memcpy(buckets->shifts, model->shifts, CLASSES);
    for (int tag = CLASSES; tag < 256; tag++) {
        int depth = tag >> 4, width = model->shifts[tag % CLASSES] + (depth > 4 ? depth - 3 : 0);
        if (depth == MAX_DEPTH || width > 16) width = 16;
        buckets->of[tag].first = (depth > 4 ? 1 : depth - 1) << width;
        buckets->of[tag].width = width;
    }
}

static void begin_rounds(Classes *work, size_t count) {
    size_t groups = groups_in(count);
    work->rounds[0] = (Round){work->tags, work->masks, count};
    work->rounds[1] = (Round){work->tags + groups * GROUP, work->masks + groups, 0};
}

/* The words that said "yes" in `round` make up the next. */
static size_t next_round(Round *round) {
    size_t groups = groups_in(round->count);
    if (round->count % GROUP) round->masks[groups - 1] &= (1ull << round->count % GROUP) - 1;
    Tag *kept = round->tags + groups * GROUP;
    size_t count = loops()->keep(round->tags, groups, round->masks, kept);
    round[1] = (Round){kept, round->masks + groups, count};
    return count;
}

/* How many of these groups go by bundles. The rest go an answer at a time. */
static size_t bundled(const Coder *coder, size_t groups) {
    return coder->is_bundled ? groups - groups % turn_groups(coder) : 0;
}

/* The last few words of a chunk, padded to a whole group. */
typedef struct {
    Word words[GROUP];
} Tail;

static Tail tail_of(const Word *words, size_t count) {
    Tail tail = {{0}};
    memcpy(tail.words, words + count / GROUP * GROUP, count % GROUP * sizeof *words);
    return tail;
}

/* ---- The header ---- */

/* Six bits, then each of the others as an Exp-Golomb code of how it differs from the one before. */
static void put_row(BitWriter *to, const byte *row, int count) {
    put_bits(to, row[0], 6);
    for (int i = 1; i < count; i++) {
        int change = row[i] - row[i - 1];
        unsigned code = change > 0 ? 2 * change : 1 - 2 * change, zeros = bit_length(code) - 1;
        put_bits(to, (code - (1 << zeros)) << (zeros + 1) | 1 << zeros, 2 * zeros + 1);
    }
}

static void take_row(BitReader *from, byte *row, int count) {
    row[0] = take_bits(from, 6);
    for (int i = 1; i < CLASSES; i++) {
        unsigned code = 1;
        if (i < count) {
            unsigned zeros = __builtin_ctzll(peek_bits(from) | 1 << 6);
            code = take_bits(from, 2 * zeros + 1) >> (zeros + 1) | 1 << zeros;
        }
        row[i] = (code % 2 ? row[i - 1] - code / 2 : row[i - 1] + code / 2) % 64;
    }
}

static int levels_in(int round) { return round < CLASSED_ROUNDS ? CLASSES : 1; }

static byte *write_header(const Model *model, const Coder *coder, byte *at) {
    BitWriter to = {at, 0, 0};
    put_bits(&to, model->top, 8);
    if (model->is_bundled) put_bits(&to, 0, 8);
    put_bits(&to, model->depth, 4);
    put_bits(&to, model->lanes == (model->is_bundled ? MOST_LANES : MANY_LANES), 1);
    put_row(&to, model->shifts, CLASSES);
    for (int r = 0; r < model->depth; r++) put_row(&to, model->levels[r], levels_in(r));
    for (size_t lane = 0; lane < model->lanes; lane++) {
        unsigned width = bit_length(coder->states[lane]) - 1;
        put_bits(&to, width - 15, 4);
        put_bits(&to, coder->states[lane] - (1u << width), width);
    }
    return end_of_bits(&to);
}

/* Reads fewer than SLACK bytes, whatever they are. */
static bool read_header(BitReader *from, Model *model, Coder *coder) {
    model->top = take_bits(from, 8);
    model->is_bundled = false;
    if ((model->depth = take_bits(from, 4))) {
        model->lanes = take_bits(from, 1) ? MANY_LANES : FEW_LANES;
    } else if ((model->depth = take_bits(from, 4))) {
        model->lanes = MOST_LANES;
    } else {
        model->depth = take_bits(from, 4);
        model->lanes = take_bits(from, 1) ? MOST_LANES : MANY_LANES;
        model->is_bundled = true;
    }
    coder->lanes = model->lanes, coder->is_bundled = model->is_bundled;
    take_row(from, model->shifts, CLASSES);
    for (int r = 0; r < model->depth; r++) take_row(from, model->levels[r], levels_in(r));
    for (size_t lane = 0; lane < model->lanes; lane++) {
        unsigned width = 15 + take_bits(from, 4);
        coder->states[lane] = 1u << width | take_bits(from, width);
    }
    for (int class = 0; class < CLASSES; class ++)
        if (model->shifts[class] > 15) return false;
    return model->depth > 0;
}

/* ---- Fitting the model, from samples ---- */

#define TOP_SAMPLE 256
#define LEVELS_SAMPLE 4096

/* The least exponent that has at most one word in 32 above it. */
static int fit_top(Base base) {
    uint32_t counts[256] = {0}, sampled = 0;
    byte sample[2 * TOP_SAMPLE]; /* Its loads miss the cache, so none may wait for another. */
    for (size_t i = 0; i < base.count; i += stride_for(base.count, TOP_SAMPLE))
        sample[sampled++] = (base.words[i] & 0x7FFF) >> base.mantissa_bits;
    for (size_t i = 0; i < sampled; i++) counts[sample[i]]++;
    int top = 255;
    for (uint32_t above = 0; top > 0 && 32 * (above += counts[top]) <= sampled;) top--;
    return top;
}

/* Each class sends its direction, and as many low bits as its usual step has, to the extras. */
static void fit_shifts(const Round *changed, const Word *steps, byte *shifts) {
    uint32_t counts[CLASSES] = {0}, lengths[CLASSES] = {0};
    for (size_t i = 0; i < changed->count; i += stride_for(changed->count, 1024)) {
        counts[changed->tags[i]]++;
        lengths[changed->tags[i]] += bit_length(fold(steps[i]) | 1);
    }
    for (int class = 0, shift = 1; class < CLASSES; class ++) {
        if (counts[class]) shift = lengths[class] / counts[class];
        shifts[class] = shift < 15 ? shift : 15;
    }
}

/* Counts in fifths, with two more, so that what a sample missed is not taken for impossible. */
static uint64_t smoothed(uint32_t count, size_t stride) { return (5ull * count + 2) * stride; }

static int nearest_level(uint64_t yeses, uint64_t nos) {
    int level = 0;
    for (int leap = 32; leap; leap /= 2) /* 27/32 is half a level. */
        if (level + leap <= 60 && odds_of(level + leap) * nos * 27 <= odds_of(30) * yeses * 32)
            level += leap;
    return level;
}

/* Returns the entropy of the depths, in bits. */
static double fit_levels(const Round *rounds, Model *model) {
    const Round *all = &rounds[0], *changed = &rounds[1];
    size_t strides[2] = {stride_for(all->count, LEVELS_SAMPLE),
                         stride_for(changed->count, LEVELS_SAMPLE)};
    uint32_t counts[256] = {0}; /* by tag */
    Tag sample[2 * LEVELS_SAMPLE]; /* Its loads miss the cache, so none may wait for another. */
    size_t sampled = 0;
    for (size_t i = 0; i < all->count; i += strides[0])
        sample[sampled++] = all->tags[i] | (all->masks[i / GROUP] >> i % GROUP & 1) << 4;
    while (sampled) counts[sample[--sampled]]++;
    memset(counts + CLASSES, 0, CLASSES * sizeof *counts); /* Those have their own sample. */
    for (size_t i = 0; i < changed->count; i += strides[1]) counts[changed->tags[i]]++;

    double bits = 0;
    for (int class = 0; class < CLASSES; class ++) {
        uint32_t scaled[MAX_DEPTH + 1], deeper = 0;
        for (int r = model->depth; r >= 0; r--) {
            uint32_t here = counts[r << 4 | class];
            scaled[r] = here * strides[r > 0];
            if (r < model->depth) {
                byte *level = &model->levels[r][class];
                size_t yeses = rounds[r + 1].count, nos = rounds[r].count - yeses;
                if (r < CLASSED_ROUNDS && here + deeper)
                    *level =
                        nearest_level(smoothed(deeper, strides[1]), smoothed(here, strides[r > 0]));
                else if (class > 0) *level = level[-1];
                else *level = nearest_level(smoothed(yeses, 1), smoothed(nos, 1));
            }
            deeper += here;
        }
        bits += entropy_bits(scaled, model->depth + 1);
    }
    return bits;
}

/* ---- Encoding ---- */

void begin_classes(Classes *work, Base base) {
    work->model.top = fit_top(base);
    begin_rounds(work, base.count);
}

/* Fills round 0, round 1's tags, and the steps. */
static void compare_groups(Classes *work, Base base, size_t first, const Word *new) {
    Round *changed = &work->rounds[1];
    Tag *tags = work->tags + first * GROUP;
    size_t groups = base.count / GROUP, done = changed->count;
    loops()->classify(base.words, groups, base.mantissa_bits, work->model.top, tags);
    changed->count += loops()->differ(new, base.words, tags, groups, work->masks + first,
                                      work->steps + done, changed->tags + done);
}

void compare_part(Classes *work, Base part, size_t start, const Word *new) {
    work->changes_before[start / PART_WORDS] = work->rounds[1].count;
    compare_groups(work, part, start / GROUP, new);
    if (part.count % GROUP == 0) return;
    Tail old = tail_of(part.words, part.count), now = tail_of(new, part.count);
    compare_groups(work, (Base){old.words, GROUP, part.mantissa_bits},
                   (start + part.count) / GROUP, now.words);
}

const Word *steps_from(const Classes *work, size_t start) {
    size_t before = work->changes_before[start / PART_WORDS];
    for (size_t g = (start - start % PART_WORDS) / GROUP; g < start / GROUP; g++)
        before += __builtin_popcountll(work->masks[g]);
    return work->steps + before;
}

size_t plan_classes(Classes *work, double *bytes) {
    Model *model = &work->model;
    Round *rounds = work->rounds;
    size_t count = rounds[0].count, changes = rounds[1].count;
    if (changes == 0) return 0;

    Buckets buckets;
    BitWriter extras = {work->extras, 0, 0};
    fit_shifts(&rounds[1], work->steps, model->shifts);
    describe_buckets(model, &buckets);
    loops()->split(work->steps, changes, &buckets, rounds[1].tags, &extras);
    work->extra_bytes = end_of_bits(&extras) - work->extras;

    for (model->depth = 1; model->depth < MAX_DEPTH; model->depth++) {
        Round *round = &rounds[model->depth];
        loops()->mark(round->tags, groups_in(round->count), (model->depth + 1) << 4, round->masks);
        if (next_round(round) == 0) break;
    }
    /* More lanes are quicker, but each wastes 4 bits, and 15 more if there are no extras for it. */
    model->lanes = changes < 1024 && count <= MAX_WORDS / 2 ? FEW_LANES : MANY_LANES;
    if (changes >= 4096) model->lanes = MOST_LANES;
    /* Where changes are rarer, a bundle's reserved slots would cost over half a percent. */
    model->is_bundled = model->lanes > FEW_LANES && changes >= count / 256;
    size_t carried = model->lanes * CARRIED_BITS / 8;
    *bytes = fit_levels(rounds, model) / 8 + 48 + model->lanes / 2 +
             (work->extra_bytes > carried ? work->extra_bytes : carried);
    return changes;
}

static void push_round(Coder *coder, const Round *round, const byte *levels) {
    Chances chances = chances_of(levels);
    size_t whole = round->count / GROUP;
    for (size_t i = round->count; i-- > whole * GROUP;)
        push_one(&coder->states[i % coder->lanes], &coder->at, chances.no[round->tags[i] % CLASSES],
                 round->masks[whole] >> i % GROUP & 1);
    size_t most = bundled(coder, whole);
    loops()->push(coder, round->tags + most * GROUP, whole - most, round->masks + most, &chances);
    if (most) loops()->push_bundles(coder, round->tags, most, round->masks, &chances);
}

size_t write_classes(Classes *work, byte *to, size_t room) {
    const Model *model = &work->model;
    Word *end = work->spills + sizeof work->spills / sizeof *end;
    Coder coder = {.lanes = model->lanes, .is_bundled = model->is_bundled, .at = end};
    /* The decoder ends up with each state's first value, so those carry the first extras. */
    size_t carried = model->lanes * CARRIED_BITS / 8;
    memset(work->extras + work->extra_bytes, 0, carried + 8);
    BitReader extras = {work->extras, 0};
    for (size_t lane = 0; lane < model->lanes; lane++)
        coder.states[lane] = STATE_FLOOR | take_bits(&extras, CARRIED_BITS);
    for (int r = model->depth; r--;) push_round(&coder, &work->rounds[r], model->levels[r]);

    byte header[SLACK];
    size_t header_bytes = write_header(model, &coder, header) - header;
    size_t spilled_bytes = (end - coder.at) * sizeof *end;
    size_t left_bytes = work->extra_bytes > carried ? work->extra_bytes - carried : 0;
    if (header_bytes + spilled_bytes + left_bytes > room) return 0;
    memcpy(to, header, header_bytes);
    memcpy(to + header_bytes, coder.at, spilled_bytes);
    memcpy(to + header_bytes + spilled_bytes, work->extras + carried, left_bytes);
    return header_bytes + spilled_bytes + left_bytes;
}

/* ---- Decoding ---- */

static bool pop_groups(Coder *coder, const Tag *tags, size_t groups, uint64_t *masks,
                       const Chances *chances, const Word *end) {
    size_t most = bundled(coder, groups);
    if (most && !loops()->pop_bundles(coder, tags, most, masks, chances, end)) return false;
    if (most == groups) return coder->at <= end;
    return loops()->pop(coder, tags + most * GROUP, groups - most, masks + most, chances, end);
}

/* The answers after the last whole group of a round of `count`, whose tags these are. */
static uint64_t pop_tail(Coder *coder, const Tag *tags, size_t count, const Chances *chances) {
    uint64_t mask = 0;
    for (size_t i = count / GROUP * GROUP; i < count; i++) {
        uint32_t *state = &coder->states[i % coder->lanes];
        mask |= (uint64_t)pop_one(state, &coder->at, chances->no[tags[i % GROUP]]) << i % GROUP;
    }
    return mask;
}

/* Decodes a round, and lists the words for the next. */
static bool read_round(Coder *coder, Round *round, const Chances *chances, const Word *end) {
    size_t whole = round->count / GROUP;
    if (!pop_groups(coder, round->tags, whole, round->masks, chances, end)) return false;
    round->masks[whole] = pop_tail(coder, round->tags + whole * GROUP, round->count, chances);
    next_round(round);
    return coder->at <= end;
}

/* Adds the changes of these groups, which begin a part, to the list and to round 1. */
static void list_changes(Classes *work, Base base, size_t first_group, size_t groups) {
    Round *changed = &work->rounds[1];
    size_t first = changed->count, done = first, start = first_group * GROUP;
    for (size_t g = first_group, end = g + groups; g < end; g += LIST_GROUPS) {
        done += loops()->list(work->masks + g, end - g, g * GROUP, work->positions + done);
        work->changes_before[g / LIST_GROUPS + 1] = done;
    }
    const Word *words = base.words + (start - (uint16_t)start);
    size_t i = first;
    for (; i + BATCH <= done; i += BATCH) {
        uint16_t olds[BATCH];
        EACH_OF_BATCH(k) olds[k] = words[work->positions[i + k]];
        EACH_OF_BATCH(k) work->olds[i + k] = olds[k];
    }
    for (; i < done; i++) work->olds[i] = words[work->positions[i]];
    changed->count = done;
}

/* The same for round 0, a block at a time. So its tags never leave the first cache, and the next
 * block of the base, and this one of `wanted`, arrive meanwhile. */
static bool read_changes(Classes *work, Base base, Coder *coder, const Word *end,
                         const Word *wanted) {
    Chances chances = chances_of(work->model.levels[0]);
    size_t whole = base.count / GROUP;
    int top = work->model.top;
    Tag *tags = work->tags;
    Round *changed = &work->rounds[1];
    begin_rounds(work, base.count);
    work->changes_before[0] = 0;
    for (size_t g = 0; g <= whole; g += BLOCK_GROUPS) {
        size_t groups = whole - g < BLOCK_GROUPS ? whole - g : BLOCK_GROUPS, i = g * GROUP;
        loops()->classify(base.words + i, groups, base.mantissa_bits, top, tags);
        coder->wanted[0] = base.words + i + groups * GROUP;
        coder->wanted[1] = wanted ? wanted + i : NULL;
        if (!pop_groups(coder, tags, groups, work->masks + g, &chances, end)) return false;
        if (groups < BLOCK_GROUPS) {
            Tail tail = tail_of(base.words, base.count);
            loops()->classify(tail.words, 1, base.mantissa_bits, top, tags + groups * GROUP);
            work->masks[whole] = pop_tail(coder, tags + groups++ * GROUP, base.count, &chances);
        }
        Tag *kept = changed->tags + changed->count;
        if (work->is_listed) list_changes(work, base, g, groups);
        else changed->count += loops()->keep(tags, groups, work->masks + g, kept);
    }
    coder->wanted[0] = NULL;
    if (work->is_listed)
        loops()->classify(work->olds, groups_in(changed->count), base.mantissa_bits, top,
                          changed->tags);
    return coder->at <= end;
}

/* Leaves the whole tags of the changed words in round 1. */
static bool read_depths(Classes *work, Coder *coder, const Word *end) {
    const Model *model = &work->model;
    for (int r = 1; r < model->depth; r++) {
        Chances chances = chances_of(model->levels[r]);
        if (!read_round(coder, &work->rounds[r], &chances, end)) return false;
    }
    Round *last = &work->rounds[model->depth];
    memset(last->masks, 0, groups_in(last->count) * sizeof *last->masks);
    for (int r = model->depth; r > 0; r--) {
        Round *round = &work->rounds[r];
        const Tag *kept = r < model->depth ? round[1].tags : work->tags;
        loops()->restore(round->tags, groups_in(round->count), round->masks, kept, r << 4);
    }
    return true;
}

/* `left` is what follows the spills. */
static bool read_steps(Classes *work, const Coder *coder, Reader left) {
    BitWriter carried = {work->extras, 0, 0};
    for (size_t lane = 0; lane < coder->lanes; lane++) {
        if (coder->states[lane] >> CARRIED_BITS != 1) return false;
        put_bits(&carried, coder->states[lane] - STATE_FLOOR, CARRIED_BITS);
    }
    memcpy(carried.at, left.at, left.end - left.at);

    Buckets buckets;
    BitReader extras = {work->extras, 0};
    describe_buckets(&work->model, &buckets);
    loops()->join(work->rounds[1].tags, work->rounds[1].count, &buckets, &extras, work->steps);
    size_t listed = work->is_listed ? work->rounds[1].count : 0;
    for (size_t i = 0; i < listed; i++) work->steps[i] += work->olds[i];
    const byte *end = work->extras + bytes_taken(&extras);
    return (end > carried.at ? end - carried.at : 0) == left.end - left.at;
}

bool read_classes(Classes *work, Base base, Reader coded, const Word *wanted, bool is_listed) {
    /* A copy can't change under us, and has room after it for the loops to overrun. */
    size_t size = coded.end - coded.at;
    if (size > base.count * sizeof(Word)) return false;
    byte *start = memcpy(work->spills, coded.at, size), *end = start + size;
    memset(end, 0, SLACK);
    work->is_listed = is_listed;

    Coder coder = {0};
    BitReader header = {start, 0};
    if (!read_header(&header, &work->model, &coder)) return false;
    coder.at = (Word *)(start + bytes_taken(&header));
    if (!read_changes(work, base, &coder, (const Word *)end, wanted)) return false;
    if (!read_depths(work, &coder, (const Word *)end)) return false;
    return read_steps(work, &coder, (Reader){(const byte *)coder.at, end});
}

void store_listed(const Classes *work, size_t start, size_t count, Word *out) {
    size_t i = work->changes_before[start / PART_WORDS], first = (uint16_t)start;
    size_t end = work->changes_before[(start + count + PART_WORDS - 1) / PART_WORDS];
    for (; i + BATCH <= end; i += BATCH) {
        size_t positions[BATCH], words[BATCH];
        EACH_OF_BATCH(k) positions[k] = work->positions[i + k], words[k] = work->steps[i + k];
        EACH_OF_BATCH(k) out[positions[k] - first] = words[k];
    }
    for (; i < end; i++) out[work->positions[i] - first] = work->steps[i];
}

void step_words(Classes *work, Base base, size_t start, size_t count, Word *out) {
    if (start == 0) work->steps_done = 0;
    work->steps_done +=
        loops()->step(base.words + start, count / GROUP, work->masks + start / GROUP,
                      work->steps + work->steps_done, out);
    size_t whole = base.count / GROUP, left = count % GROUP;
    if (left == 0) return;
    Tail tail = tail_of(base.words, base.count);
    loops()->step(tail.words, 1, work->masks + whole, work->steps + work->steps_done, tail.words);
    memcpy(out + count - left, tail.words, left * sizeof *out);
}
