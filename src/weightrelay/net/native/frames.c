/* Turns a socket's bytes into messages and back. Everything that a peer can say is parsed here.
 *
 * OpenSSL sees only memory, never the socket. So one system call moves eight records, and no peer
 * can keep a thread inside OpenSSL for longer than one batch takes. */
#include "pump.h"

#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum {
    TURN_BATCHES = 4,
    /* All that is read is parsed, so this bounds the tiny messages that can overrun a window. */
    SMALL_READ_BYTES = 4096,
    LEAST_STRIDE_BYTES = 1 << LENGTH_BITS,
    MOST_STRIDE_BYTES = 2 << 20,
    EPOCH_MS = 50,
};

static size_t least(size_t a, size_t b) { return a < b ? a : b; }

static bool must_wait(void) { return errno == EAGAIN || errno == EINTR; }

static Ending tls_ending(const Connection *it, int result) {
    enum { SSL_ERROR_WANT_READ = 2, SSL_ERROR_ZERO_RETURN = 6 };
    int error = it->pump->openssl.SSL_get_error(it->ssl, result);
    return error == SSL_ERROR_WANT_READ ? OPEN : error == SSL_ERROR_ZERO_RETURN ? LOST : BAD_TLS;
}

static Ending shake_hands(Connection *it) {
    int result = it->ssl && !it->is_established ? it->pump->openssl.SSL_do_handshake(it->ssl) : 1;
    it->is_established = result == 1;
    return it->is_established ? OPEN : tls_ending(it, result);
}

/* Reading. */

static size_t little_endian(const uint8_t *bytes, size_t count) {
    size_t value = 0;
    while (count--) value = value << 8 | bytes[count];
    return value;
}

static int frame_kind(const Connection *it) {
    return little_endian(it->header, HEADER_BYTES) >> LENGTH_BITS;
}

static size_t frame_size(const Connection *it) {
    return little_endian(it->header, HEADER_BYTES) & ((1 << LENGTH_BITS) - 1);
}

/* If this passes, the whole frame fits where `frame_place` puts it. */
static Ending begin_frame(Connection *it) {
    size_t size = frame_size(it);
    if (size == 0 || size > FRAME_BYTES) return BAD_FRAME;
    if (frame_kind(it) == BODY_SIZE)
        return size == sizeof it->body_size && it->body_bytes == it->body.size ? OPEN : BAD_FRAME;
    if (frame_kind(it) == BODY)
        return size == least(FRAME_BYTES, it->body.size - it->body_bytes) ? OPEN : BAD_FRAME;
    if (frame_kind(it) == HEAD_PART && size != FRAME_BYTES) return BAD_FRAME;
    if (it->head.size + size > it->most_head_bytes) return TOO_LONG;
    if (it->head.size + size > it->head.capacity) {
        size_t capacity = least(2 * it->head.size + size, it->most_head_bytes);
        char *bytes = realloc(it->head.bytes, capacity);
        if (!bytes) return NO_MEMORY;
        it->head = (Buffer){bytes, it->head.size, capacity};
    }
    return OPEN;
}

static char *frame_place(Connection *it) {
    if (frame_kind(it) == BODY_SIZE) return (char *)it->body_size;
    if (frame_kind(it) == BODY) return it->body.bytes + it->body_bytes;
    return it->head.bytes + it->head.size;
}

static void take_bodies(Connection *it, Message *message) {
    message->body = it->body;
    message->earlier = it->earlier;
    it->body = (Buffer){0};
    it->earlier = NULL;
    it->body_bytes = 0;
}

static Ending begin_body(Connection *it, size_t size) {
    if (size == 0) return BAD_FRAME;
    if (it->body.size) {
        Message *whole = calloc(1, sizeof *whole);
        if (!whole) return NO_MEMORY;
        take_bodies(it, whole);
        it->earlier = whole;
    }
    size_t count = 1;
    for (const Message *each = it->earlier; each; each = each->earlier) count++;
    if (count > MOST_BODIES || size + pump_body_bytes(it->earlier) > it->most_body_bytes)
        return TOO_LONG;
    it->body = pool_take(it->pump, size);
    return it->body.bytes ? OPEN : NO_MEMORY;
}

static Ending end_message(Connection *it, bool *has_window) {
    Message *message = calloc(1, sizeof *message);
    if (!message) return NO_MEMORY;
    message->head = it->head;
    it->head = (Buffer){0};
    if (it->body_bytes == it->body.size) take_bodies(it, message);
    *has_window = pump_deliver(it, message);
    return OPEN;
}

static Ending end_frame(Connection *it, bool *has_window) {
    it->header_bytes = it->frame_bytes = 0;
    if (frame_kind(it) == BODY_SIZE)
        return begin_body(it, little_endian(it->body_size, sizeof it->body_size));
    if (frame_kind(it) == BODY) {
        it->body_bytes += frame_size(it);
        it->pending_bytes += frame_size(it);
        return OPEN;
    }
    it->head.size += frame_size(it);
    return frame_kind(it) == HEAD_END ? end_message(it, has_window) : OPEN;
}

/* Uses up `incoming`, so that there is never work to do unless the socket says so. */
static Ending parse(Connection *it, bool *has_window) {
    const OpenSsl *openssl = &it->pump->openssl;
    Ending ending = shake_hands(it);
    while (!ending && it->is_established) {
        bool is_header = it->header_bytes < HEADER_BYTES;
        size_t *done = is_header ? &it->header_bytes : &it->frame_bytes;
        char *to = (is_header ? (char *)it->header : frame_place(it)) + *done;
        int wanted = (is_header ? HEADER_BYTES : frame_size(it)) - *done;
        int got = it->ssl ? openssl->SSL_read(it->ssl, to, wanted)
                          : openssl->BIO_read(it->incoming, to, wanted);
        if (got <= 0) return it->ssl ? tls_ending(it, got) : OPEN;
        *done += got;
        if (got == wanted) ending = is_header ? begin_frame(it) : end_frame(it, has_window);
    }
    return ending;
}

Ending frames_read(Connection *it, char *scratch) {
    bool has_window = true;
    for (int batch = 0; batch < TURN_BATCHES && has_window; batch++) {
        size_t wanted = least(SMALL_READ_BYTES + it->body.size - it->body_bytes, BATCH_BYTES);
        ssize_t got = recv(it->fd, scratch, wanted, MSG_DONTWAIT);
        if (got <= 0) return got < 0 && must_wait() ? OPEN : LOST;
        it->read_bytes += got;
        if (it->pump->openssl.BIO_write(it->incoming, scratch, got) != got) return NO_MEMORY;
        Ending ending = parse(it, &has_window);
        if (ending || (size_t)got < wanted) return ending;
    }
    return OPEN;
}

/* Writing. */

/* Nothing can overtake what has been encrypted. So no more of it waits, here or in the kernel, than
 * a stride: what the connection has lately carried in about 20 ms. */
static void adapt_stride(Connection *it) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    int64_t epoch = ((int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000) / EPOCH_MS;
    it->recent_bytes >>= least(epoch - it->epoch, 31);
    it->epoch = epoch;
    int stride = LEAST_STRIDE_BYTES;
    while (stride < MOST_STRIDE_BYTES && (size_t)stride * 8 <= it->recent_bytes) stride *= 2;
    if ((size_t)stride != it->stride_bytes)
        setsockopt(it->fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &stride, sizeof stride);
    it->stride_bytes = stride;
}

static size_t put_frame(char *to, int kind, const void *from, size_t size) {
    uint8_t header[HEADER_BYTES] = {size & 0xff, (kind << LENGTH_BITS | size) >> 8};
    memcpy(to, header, HEADER_BYTES);
    memcpy(to + HEADER_BYTES, from, size);
    return HEADER_BYTES + size;
}

enum { MOST_PUT_BYTES = 2 * HEADER_BYTES + 4 + FRAME_BYTES };

static size_t put_next_frame(Connection *it, Message *message, char *to) {
    size_t put = 0, size, total = message->body.size;
    if (message->framed_body_bytes < total) {
        uint8_t bytes[4] = {total & 0xff, total >> 8 & 0xff, total >> 16 & 0xff, total >> 24};
        if (!message->framed_body_bytes) put = put_frame(to, BODY_SIZE, bytes, sizeof bytes);
        size = least(FRAME_BYTES, total - message->framed_body_bytes);
        put += put_frame(to + put, BODY, message->body.bytes + message->framed_body_bytes, size);
        message->framed_body_bytes += size;
    } else {
        size_t left = message->head.size - message->framed_head_bytes;
        size = least(FRAME_BYTES, left);
        put = put_frame(to, size == left ? HEAD_END : HEAD_PART,
                        message->head.bytes + message->framed_head_bytes, size);
        message->framed_head_bytes += size;
    }
    pump_framed(it, message, size); /* after which the owner may free it */
    return put;
}

static Ending fill_outgoing(Connection *it, char *scratch) {
    const OpenSsl *openssl = &it->pump->openssl;
    int size = 0, enough = least(it->stride_bytes, BATCH_BYTES - MOST_PUT_BYTES);
    for (Message *next; size < enough && (next = pump_next_to_send(it));)
        size += put_next_frame(it, next, scratch + size);
    if (!size) return OPEN;
    if (it->ssl) return openssl->SSL_write(it->ssl, scratch, size) == size ? OPEN : BAD_TLS;
    return openssl->BIO_write(it->outgoing, scratch, size) == size ? OPEN : NO_MEMORY;
}

Ending frames_write(Connection *it, char *scratch, bool *is_blocked) {
    const OpenSsl *openssl = &it->pump->openssl;
    char *bytes;
    Ending ending = shake_hands(it);
    for (int batch = 0; batch < TURN_BATCHES && !ending; batch++) {
        if (!openssl->BIO_get_mem_data(it->outgoing, &bytes)) {
            if (!it->is_established || !pump_next_to_send(it)) break;
            adapt_stride(it);
            /* `send` itself would take 64 kB more than a stride. */
            if (poll(&(struct pollfd){.fd = it->fd, .events = POLLOUT}, 1, 0) < 1) break;
            if ((ending = fill_outgoing(it, scratch))) break;
        }
        size_t size = least(openssl->BIO_get_mem_data(it->outgoing, &bytes), BATCH_BYTES);
        ssize_t sent = send(it->fd, bytes, size, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (sent < 0 && !must_wait()) return LOST;
        if (sent <= 0) break;
        openssl->BIO_read(it->outgoing, scratch, sent); /* It has no other way to drop them. */
        it->recent_bytes += sent;
        it->written_bytes += sent;
    }
    *is_blocked = openssl->BIO_get_mem_data(it->outgoing, &bytes) > 0;
    return ending;
}
