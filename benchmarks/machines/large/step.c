// One training step of some rows of BF16 weights: see llama.py.

#include <stdint.h>
#include <string.h>

// MurmurHash3's finaliser, with the key's second half mixed in midway.
static inline uint32_t noise(uint32_t counter, uint64_t key) {
    uint32_t x = counter + (uint32_t)key;
    x = (x ^ x >> 16) * 0x85ebca6bu + (uint32_t)(key >> 32);
    x = (x ^ x >> 13) * 0xc2b2ae35u;
    return x ^ x >> 16;
}

// Each update is uniform within rate * rows[r] * columns[c]. Returns how many weights changed.
uint32_t step(uint16_t *restrict bits, const float *rows, uint32_t height, const float *columns,
              uint32_t width, float rate, uint64_t key) {
    uint32_t changes = 0;
    for (uint32_t r = 0; r < height; r++, bits += width) {
        float scale = rate * rows[r] / 32768;
        for (uint32_t c = 0; c < width; c++) {
            uint32_t random = noise(r * width + c, key);
            uint32_t word = (uint32_t)bits[c] << 16 | (random & 0xffff);
            float master;
            memcpy(&master, &word, 4);
            master += (float)((int32_t)random >> 16) * scale * columns[c];
            memcpy(&word, &master, 4);
            changes += word >> 16 != bits[c];
            bits[c] = word >> 16;
        }
    }
    return changes;
}

// Draws every weight afresh: it is `level`, or with this chance one of that value's two neighbours.
uint32_t flicker(uint16_t *restrict bits, uint32_t count, uint16_t level, float chance,
                 uint64_t key) {
    uint32_t changes = 0, below = chance * 0x1p32f;
    for (uint32_t i = 0; i < count; i++) {
        uint32_t random = noise(i, key);
        uint16_t word = level + (random < below ? (random & 2) - 1 : 0);
        changes += word != bits[i];
        bits[i] = word;
    }
    return changes;
}
