/* Moves whole messages over TLS or plain TCP, on threads that never take the GIL.
 *
 * A message is a short head and up to MOST_BODIES bodies, which may be large. On the wire it is a
 * run of frames, each of which fits one TLS record: two bytes, little-endian, with the kind in the
 * top two bits and the length in the rest, and then that many bytes.
 *
 *     message = [BODY_SIZE BODY...]... HEAD_PART... HEAD_END
 *
 * No frame is empty, and only the last of a body or of a head may be short. A message without a
 * body may come before any BODY frame, which is how a heartbeat overtakes a piece. Each body is sent
 * from its own buffer and arrives in its own, so a piece of a pack keeps no other piece in memory.
 *
 * One thread, the owner, makes every call but `pump_run`. A connection is served by one thread at a
 * time, for a bounded turn. Sockets, TLS objects and outgoing bodies stay the owner's to free. */
#pragma once

#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

enum { HEAD_END, HEAD_PART, BODY_SIZE, BODY };
enum {
    HEADER_BYTES = 2,
    LENGTH_BITS = 14,
    FRAME_BYTES = (1 << LENGTH_BITS) - HEADER_BYTES,
    BATCH_BYTES = 128 << 10, /* for one system call: it stays in the core's own cache */
    POOL_BUFFERS = 256,
    MOST_BODIES = 32,
};
typedef enum { OPEN, LOST, BAD_TLS, BAD_FRAME, TOO_LONG, NO_MEMORY } Ending;

/* OpenSSL's functions of these names. The owner hands them in, so nothing is linked. */
typedef struct {
    int (*SSL_read)(void *ssl, void *to, int size);
    int (*SSL_write)(void *ssl, const void *from, int size);
    int (*SSL_do_handshake)(void *ssl);
    int (*SSL_get_error)(const void *ssl, int result);
    int (*BIO_read)(void *bio, void *to, int size);
    int (*BIO_write)(void *bio, const void *from, int size);
    long (*BIO_get_mem_data)(void *bio, char **data);
    void (*ERR_clear_error)(void);
} OpenSsl;

typedef struct {
    char *bytes;
    size_t size, capacity;
} Buffer;

/* Each body but the last of a message has one of these to itself, with an empty head. Those are
 * queued in front of a message that is being sent, and hang from one that has been received. */
typedef struct Message {
    struct Message *next, *earlier;
    bool follows_a_body; /* of the same message */
    Buffer head, body;
    size_t framed_head_bytes, framed_body_bytes; /* of one that is being sent */
} Message;

typedef struct {
    Message *first, *last;
} Queue;

typedef struct Connection {
    /* The owner sets these before `pump_attach`, and zeroes the rest. */
    struct Pump *pump;
    int fd;
    void *ssl;                 /* NULL for plain TCP */
    void *incoming, *outgoing; /* memory BIOs, of the bytes as they are on the wire */
    size_t most_head_bytes;

    /* Under the pump's lock. */
    Queue ahead, in_order, sent, received;
    size_t unsent_bytes[2], room_bytes;  /* by whether they are to go ahead */
    size_t received_bytes, window_bytes; /* Reading stops while a window waits for the owner. */
    Ending ending;
    bool is_served, is_paused, has_news, wants_to_write;
    struct Connection *next_with_news;

    atomic_size_t most_body_bytes; /* of a message's bodies together */
    atomic_size_t pending_bytes; /* of bodies, whole or not, that the owner has not taken */
    atomic_ullong written_bytes, read_bytes; /* in all, to the socket and from it */

    /* For the thread that serves it. */
    bool is_established;
    uint8_t header[HEADER_BYTES], body_size[4];
    size_t header_bytes, frame_bytes, body_bytes; /* how much of each has been read */
    Buffer head, body;
    Message *earlier; /* the whole bodies before `body`, the last one first */
    size_t stride_bytes, recent_bytes;
    int64_t epoch;
} Connection;

typedef struct Pump {
    OpenSsl openssl;
    pid_t process;
    int poll_fd, stop_fd, news_fd;
    pthread_mutex_t lock;
    pthread_cond_t turn_ended;
    Connection **by_fd, *with_news;
    size_t fd_count;
    bool is_stopped, must_wake_owner;
    size_t users; /* of the descriptors: each thread, and the owner until it stops them */
    Buffer pool[POOL_BUFFERS]; /* the oldest first */
    size_t pooled, pooled_bytes;
} Pump;

/* pump.c. Those that return false have set errno. */
bool pump_open(Pump *pump, const OpenSsl *openssl);
/* On any number of threads, each with BATCH_BYTES of scratch, until `pump_stop`. */
void pump_run(Pump *pump, char *scratch);
/* Once no connection is attached. A body may be given back long after, so this frees the pool and
 * the descriptors without waiting for `pump_close`. */
void pump_stop(Pump *pump);
void pump_close(Pump *pump); /* even if it failed to open */
bool pump_is_inherited(const Pump *pump);
/* One that has received or sent a message, has room again or has ended; or -1. `news_fd`
 * becomes readable when there is any. */
int pump_next_news(Pump *pump);
bool pump_attach(Connection *it);
void pump_allow_bodies(Connection *it, size_t most_body_bytes, size_t window_bytes);
/* Between these two no thread uses it, so the owner may look at its TLS objects. */
void pump_pause(Connection *it);
void pump_resume(Connection *it);
/* Afterwards no thread uses it, and every outgoing message is in `sent`. */
void pump_detach(Connection *it);
void pump_send(Connection *it, Message *parts, bool is_ahead); /* a list, for one message */
Message *pump_take_sent(Connection *it); /* all of them, as a list */
Ending pump_room(Connection *it, bool is_ahead, bool *has_room);
Message *pump_receive(Connection *it, Ending *ending);
void pump_discard(Pump *pump, Message *received); /* with its earlier bodies */

/* pump.c, for frames.c. */
size_t pump_body_bytes(const Message *message); /* with those of its earlier bodies */
Message *pump_next_to_send(Connection *it);
void pump_framed(Connection *it, Message *message, size_t size);
bool pump_deliver(Connection *it, Message *message); /* whether there is room for more */

/* frames.c: one turn of a connection. */
Ending frames_read(Connection *it, char *scratch);
Ending frames_write(Connection *it, char *scratch, bool *is_blocked);

/* pool.c. A buffer's `bytes` are NULL if there is no memory. */
Buffer pool_take(Pump *pump, size_t size);
void pool_give(Pump *pump, Buffer buffer);
void pool_empty(Pump *pump);

/* signatures.c. Each row is a digest and then its signature. */
enum { KEY_BYTES = 32, DIGEST_BYTES = 32, SIGNATURE_BYTES = 64 };
enum { SIGNED_BYTES = DIGEST_BYTES + SIGNATURE_BYTES };
typedef struct {
    void *(*EVP_PKEY_new_raw_public_key)(int type, void *engine, const char *key, size_t size);
    void (*EVP_PKEY_free)(void *key);
    void *(*EVP_MD_CTX_new)(void);
    void (*EVP_MD_CTX_free)(void *context);
    int (*EVP_DigestVerifyInit)(void *context, void **inner, void *digest, void *engine, void *key);
    int (*EVP_DigestVerify)(void *context, const char *signature, size_t, const char *data, size_t);
    void (*ERR_clear_error)(void);
} Verifier;
bool signatures_are_good(const Verifier *openssl, const char *key, const char *rows, size_t count);
