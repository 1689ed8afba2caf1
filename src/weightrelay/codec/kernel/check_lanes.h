/* The check of digests.h, for the vectors of hash_lanes.h. Each digests_*.c also defines STREAM, and
 * on x86 MULTIPLY_EVEN, which gives the whole products of every other word. */

typedef uint64_t Sums __attribute__((vector_size(4 * LANES)));

/* Adds the product of each word of `a` with that of `b` to one of the sums, no matter which. */
INLINE Sums add_products(Sums sums, Words a, Words b) {
#if HAS_X86
    return sums + (Sums)MULTIPLY_EVEN(a, b) + (Sums)MULTIPLY_EVEN((Sums)a >> 32, (Sums)b >> 32);
#elif HAS_NEON
    return vmlal_high_u32(vmlal_u32(sums, vget_low_u32(a), vget_low_u32(b)), a, b);
#else
    for (int i = 0; i < LANES; i++) sums[i / 2] += (uint64_t)a[i] * b[i];
    return sums;
#endif
}

#define STRIPE_BYTES 128 /* Each word of its first half is paired with one of its second. */
#define LINE_BYTES 64

INLINE void add_stripe(int passes, const byte *at, const byte *key, Sums *sums, byte *copy) {
    UNROLLED for (size_t i = 0; i < STRIPE_BYTES / 2; i += sizeof(Words)) {
        size_t other = i + STRIPE_BYTES / 2;
        Words a = load(at + i), b = load(at + other);
        HOLD(a), HOLD(b); /* Loading them again might give other bytes. */
        if (copy) memcpy(copy + i, &a, sizeof a), memcpy(copy + other, &b, sizeof b);
        UNROLLED for (int pass = 0; pass < 4; pass++) {
            if (pass >= passes) continue;
            const byte *own = key + pass * PASS_SHIFT_BYTES;
            sums[pass] = add_products(sums[pass], a + load(own + i), b + load(own + other));
            HOLD(sums[pass]); /* Otherwise gcc regroups the sums, and runs out of registers. */
        }
    }
}

/* Only whole lines are streamed, so they lag behind the stripes where `streamed` is not aligned. */
INLINE void add_blocks(int passes, Check *check, const byte *bytes, size_t size, byte *copy,
                       byte *streamed) {
    const CheckKey *keys = key_of(check);
    size_t sent = -(uintptr_t)streamed % LINE_BYTES;
    if (streamed) memcpy(streamed, bytes, sent = sent < size ? sent : size);
    for (size_t done = 0; done < size;) {
        const Wide *factors = keys->of_blocks[(check->size + done) / CHECK_BLOCK_BYTES];
        size_t end = size - done < CHECK_BLOCK_BYTES ? size : done + CHECK_BLOCK_BYTES;
        const byte *key = keys->of_words;
        Sums sums[4] = {{0}};
        for (; done + STRIPE_BYTES <= end; done += STRIPE_BYTES, key += STRIPE_BYTES) {
            __asm__("" : "+r"(key)); /* Otherwise gcc carries the key along, through the stack. */
            add_stripe(passes, bytes + done, key, sums, copy ? copy + done : NULL);
            UNROLLED for (int line = 0; line < STRIPE_BYTES; line += LINE_BYTES) {
                if (!copy && !streamed) __builtin_prefetch(bytes + done + line + 2048);
            }
            if (!streamed || sent + STRIPE_BYTES > size) continue;
            UNROLLED for (size_t i = 0; i < STRIPE_BYTES; i += sizeof(Words)) {
                STREAM((void *)(streamed + sent + i), load(bytes + sent + i));
            }
            sent += STRIPE_BYTES;
        }
        if (done < end) {
            byte last[STRIPE_BYTES] = {0};
            add_stripe(passes, memcpy(last, bytes + done, end - done), key, sums, NULL);
            if (copy) memcpy(copy + done, last, end - done);
            done = end;
        }
        UNROLLED for (int pass = 0; pass < 4; pass++) {
            uint64_t sum = 0;
            UNROLLED for (int i = 0; i < LANES / 2; i++) sum += sums[pass][i];
            if (pass < passes) check->halves[pass / 2] += factors[pass] * sum;
        }
    }
    if (streamed) memcpy(streamed + sent, bytes + sent, size - sent);
    check->size += size;
}

TARGET static void check(Check *check, const byte *bytes, size_t size, byte *copy) {
    if (!copy && check->is_short) add_blocks(2, check, bytes, size, NULL, NULL);
    else if (!copy) add_blocks(4, check, bytes, size, NULL, NULL);
    else if (check->is_short) add_blocks(2, check, bytes, size, copy, NULL);
    else add_blocks(4, check, bytes, size, copy, NULL);
}

TARGET static void check_and_stream(Check *check, const byte *bytes, size_t size, byte *copy) {
    if (copy) add_blocks(4, check, bytes, size, NULL, copy);
}
