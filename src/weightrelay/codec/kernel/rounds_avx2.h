/* BLAKE3's rounds for hash_lanes.h, with AVX2.
 *
 * The state fills all 16 registers, and a rotation needs one more. Left to itself, a compiler keeps
 * much of the state in memory, and its stores then set the pace. Here only one word is set aside at
 * a time. The order of the instructions was found by a search (journal/hash-rounds.md). */

#define SETS 1

#define BY_16(tile) 0x01000302, 0x05040706, 0x09080B0A, 0x0D0C0F0E
#define BY_8(tile) 0x00030201, 0x04070605, 0x080B0A09, 0x0C0F0E0D
static const Words BYTE_ROTATIONS[2] = {{EACH_TILE(BY_16)}, {EACH_TILE(BY_8)}};

/* These stay in the order in which they are written. */
#define UPDATE(words, name, with) __asm__ volatile(name " %1, %0, %0" : "+x"(words) : with)
#define ROTATE(words, right, spare)                                                                \
    __asm__ volatile("vpsrld $" #right ", %0, %1; vpslld $32-" #right ", %0, %0; vpor %1, %0, %0"  \
                     : "+x"(words), "=&x"(spare))

/* The four words of each G. Its `b` is finished last, so that is the one that keeps its turn. */
#define EACH_G(g) UNROLLED for (int g = 0; g < 4; g++)
#define A(g) ((g + 3 * slant) % 4)
#define B(g) (4 + g)
#define C(g) (8 + (g + slant) % 4)
#define D(g) (12 + (g + 2 * slant) % 4)

/* One half of G, on all four columns (slant 0) or diagonals (slant 1). `aside` holds word number
 * `away` before, and word C(0) afterwards. */
INLINE void mix(Set v, int slant, int half, const Set block, int round, int away, Words *aside) {
    EACH_G(g) {
        UPDATE(v[A(g)], "vpaddd", "m"(block[SCHEDULE[round][8 * slant + 2 * A(g) + half]]));
        UPDATE(v[A(g)], "vpaddd", "x"(v[B(g)]));
        UPDATE(v[D(g)], "vpxor", "x"(v[A(g)]));
        UPDATE(v[D(g)], "vpshufb", "m"(BYTE_ROTATIONS[half]));
    }
    EACH_G(g) {
        if (C(g) != away) UPDATE(v[C(g)], "vpaddd", "x"(v[D(g)]));
        else __asm__ volatile("vpaddd %2, %1, %0" : "=x"(v[C(g)]) : "x"(v[D(g)]), "m"(*aside));
    }
    EACH_G(g) {
        Words spare;
        UPDATE(v[B(g)], "vpxor", "x"(v[C(g)]));
        if (g == 0) __asm__ volatile("vmovdqu %1, %0" : "=m"(*aside) : "x"(v[C(g)]));
        if (half) ROTATE(v[B(g)], 7, spare);
        else ROTATE(v[B(g)], 12, spare);
    }
}

INLINE void compress(int sets, Set *v, Set *blocks, const byte *const *wanted, size_t offset) {
    Words aside = v[0][9];
    UNROLLED for (int round = 0; round < 7; round++) {
        mix(*v, 0, 0, *blocks, round, 9, &aside), mix(*v, 0, 1, *blocks, round, 8, &aside);
        mix(*v, 1, 0, *blocks, round, 8, &aside), mix(*v, 1, 1, *blocks, round, 9, &aside);
        fetch_line(wanted, offset, round);
    }
    fetch_line(wanted, offset, sets * LANES - 1);
    v[0][9] = aside;
}
