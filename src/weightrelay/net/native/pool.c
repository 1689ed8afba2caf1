/* Keeps the buffers of bodies: faulting in fresh memory costs more than decrypting into it. */
#include "pump.h"

#include <stdlib.h>
#include <string.h>

enum { GRAIN_BYTES = 128 << 10, POOL_BYTES = 128 << 20 };

static Buffer remove_at(Pump *pump, size_t index) {
    Buffer *at = &pump->pool[index], buffer = *at;
    memmove(at, at + 1, (--pump->pooled - index) * sizeof *at);
    pump->pooled_bytes -= buffer.capacity;
    return buffer;
}

Buffer pool_take(Pump *pump, size_t size) {
    if (size < GRAIN_BYTES) return (Buffer){malloc(size), size, size};
    Buffer buffer = {.capacity = (size + GRAIN_BYTES - 1) / GRAIN_BYTES * GRAIN_BYTES};
    pthread_mutex_lock(&pump->lock);
    for (size_t i = pump->pooled; i-- > 0 && !buffer.bytes;)
        if (size <= pump->pool[i].capacity && pump->pool[i].capacity <= buffer.capacity + size / 4)
            buffer = remove_at(pump, i);
    pthread_mutex_unlock(&pump->lock);
    return (Buffer){buffer.bytes ? buffer.bytes : malloc(buffer.capacity), size, buffer.capacity};
}

/* It is called with the lock, and lets go of it while it frees. */
static void shrink_to(Pump *pump, size_t count, size_t size) {
    while (pump->pooled > count || pump->pooled_bytes > size) {
        Buffer oldest = remove_at(pump, 0);
        pthread_mutex_unlock(&pump->lock);
        free(oldest.bytes);
        pthread_mutex_lock(&pump->lock);
    }
}

void pool_give(Pump *pump, Buffer buffer) {
    if (!buffer.bytes || buffer.capacity < GRAIN_BYTES || buffer.capacity > POOL_BYTES ||
        pump_is_inherited(pump)) {
        free(buffer.bytes);
        return;
    }
    pthread_mutex_lock(&pump->lock);
    shrink_to(pump, POOL_BUFFERS - 1, POOL_BYTES - buffer.capacity);
    pump->pool[pump->pooled++] = buffer;
    pump->pooled_bytes += buffer.capacity;
    if (pump->is_stopped) shrink_to(pump, 0, 0);
    pthread_mutex_unlock(&pump->lock);
}

void pool_empty(Pump *pump) {
    pthread_mutex_lock(&pump->lock);
    shrink_to(pump, 0, 0);
    pthread_mutex_unlock(&pump->lock);
}
