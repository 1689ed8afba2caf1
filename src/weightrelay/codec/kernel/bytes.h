/* Reading and writing little-endian integers, with reads that never pass the end of the input. */

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "weightrelay needs a little-endian machine"
#endif

/* So that it is compiled for its caller's instruction set. */
#define ALWAYS_INLINE static inline __attribute__((always_inline))

typedef uint8_t byte;

typedef struct {
    const byte *at, *end;
} Reader;

/* NULL if too few bytes are left. */
static inline const byte *take(Reader *reader, size_t size) {
    if (size > (size_t)(reader->end - reader->at)) return NULL;
    return (reader->at += size) - size;
}

static inline bool take_u32(Reader *reader, uint32_t *value) {
    const byte *at = take(reader, 4);
    return at && memcpy(value, at, 4);
}

static inline byte *put_u32(byte *to, uint32_t value) {
    memcpy(to, &value, 4);
    return to + 4;
}
