/* Drives the pump, on three threads, by a fuzzer's input. See pump.py.
 *
 * The input is first a hostile peer's frames, and then a script for two honest ends. OpenSSL's
 * memory BIOs are stood in for, so that the sanitizers see every byte. */
#include "pump.h"

#include <assert.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { HEAD_BYTES = 40000, BODY_BYTES = 300000, THREADS = 3, STEPS = 12 };

typedef struct {
    char *bytes;
    size_t start, end;
} Bio;

typedef struct {
    Connection connection;
    Bio incoming, outgoing;
} End;

static Pump pump;
static char pattern[BODY_BYTES + 256];
static const uint8_t *input, *input_end;

static int bio_write(void *to, const void *from, int size) {
    Bio *bio = to;
    if (bio->start == bio->end) bio->start = bio->end = 0;
    bio->bytes = realloc(bio->bytes, bio->end + size);
    memcpy(bio->bytes + bio->end, from, size);
    bio->end += size;
    return size;
}

static long bio_data(void *of, char **data) {
    Bio *bio = of;
    *data = bio->bytes ? bio->bytes + bio->start : NULL;
    return bio->end - bio->start;
}

static int bio_read(void *from, void *to, int size) {
    char *data;
    long held = bio_data(from, &data);
    if (!held) return -1;
    if (size > held) size = held;
    memcpy(to, data, size);
    ((Bio *)from)->start += size;
    return size;
}

static void do_nothing(void) {}

static size_t next_byte(void) { return input < input_end ? *input++ : 0; }

/* Mostly near a whole number of frames. */
static size_t next_size(size_t most) {
    size_t frames = next_byte() % 32, rest = next_byte();
    return ((frames > 20 ? 0 : frames) * FRAME_BYTES + (rest < 200 ? rest % 8 : (size_t)-1)) %
           (most + 1);
}

static End *open_end(int fd) {
    End *end = calloc(1, sizeof *end);
    Connection *it = &end->connection;
    it->pump = &pump, it->fd = fd, it->most_head_bytes = HEAD_BYTES;
    it->incoming = &end->incoming, it->outgoing = &end->outgoing;
    if (!pump_attach(it)) abort();
    pump_allow_bodies(it, BODY_BYTES, 1 + next_size(BODY_BYTES));
    return end;
}

static void free_sent(End *end) {
    for (Message *sent = pump_take_sent(&end->connection), *next; sent; sent = next) {
        next = sent->next;
        free(sent);
    }
}

static void close_end(End *end) {
    pump_detach(&end->connection);
    free_sent(end);
    close(end->connection.fd);
    free(end->incoming.bytes);
    free(end->outgoing.bytes);
    free(end);
}

/* It waits as the event loop does, so a lost wake-up hangs. NULL once the connection has ended. */
static Message *receive(End *end) {
    for (Ending ending;;) {
        Message *message = pump_receive(&end->connection, &ending);
        if (message || ending) return message;
        poll(&(struct pollfd){.fd = pump.news_fd, .events = POLLIN}, 1, -1);
        while (pump_next_news(&pump) >= 0) {}
    }
}

/* Most frames are in their place, or the first would nearly always end the connection. */
static void *say_frames(void *fd_pointer) {
    int fd = *(int *)fd_pointer;
    size_t owed_bytes = 0; /* of a body */
    while (input < input_end) {
        size_t choice = next_byte(), kind = choice % 4;
        uint32_t body_size = next_size(2 * BODY_BYTES);
        size_t sizes[] = {FRAME_BYTES, 4, body_size % 8, body_size % (1 << LENGTH_BITS)};
        size_t size = sizes[choice / 4 % 4];
        if (choice < 240) {
            kind = !owed_bytes ? choice % 3 : choice < 16 ? HEAD_END : BODY;
            size_t next_bytes = owed_bytes < FRAME_BYTES ? owed_bytes : FRAME_BYTES;
            size = (size_t[]){1 + body_size % FRAME_BYTES, FRAME_BYTES, 4, next_bytes}[kind];
            if (kind == BODY_SIZE) owed_bytes = body_size;
            if (kind == BODY) owed_bytes -= size;
        }
        uint8_t header[] = {size & 0xff, (kind << LENGTH_BITS | size) >> 8};
        send(fd, header, sizeof header, MSG_NOSIGNAL);
        send(fd, size == 4 ? (char *)&body_size : pattern, choice > 250 ? size / 2 : size,
             MSG_NOSIGNAL);
    }
    close(fd);
    return NULL;
}

static void hear_a_hostile_peer(void) {
    int fds[2];
    pthread_t peer;
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, fds)) abort();
    End *end = open_end(fds[0]);
    if (pthread_create(&peer, NULL, say_frames, &fds[1])) abort();
    for (Message *it; (it = receive(end)); pump_discard(&pump, it))
        assert(it->head.size && it->head.size <= HEAD_BYTES && pump_body_bytes(it) <= BODY_BYTES);
    close_end(end);
    pthread_join(peer, NULL);
}

static bool is_same(Buffer one, Buffer other) {
    return one.size == other.size && (!one.size || !memcmp(one.bytes, other.bytes, one.size));
}

static Buffer take_half(Buffer *body) {
    Buffer half = {body->bytes, body->size / 2, 0};
    *body = (Buffer){body->bytes + half.size, body->size - half.size, 0};
    return half;
}

static Message *split(Message *message) {
    Message *first = malloc(sizeof *first);
    *first = (Message){.next = message, .body = take_half(&message->body)};
    return first;
}

/* A head's first byte is its step, and those of odd steps go ahead. Every other long body
 * is sent as two. */
static void talk_and_hang_up_at_any_moment(void) {
    int fds[2];
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, fds)) abort();
    End *ends[] = {open_end(fds[0]), open_end(fds[1])};
    Message said[STEPS];
    size_t heard = next_byte() % (STEPS + 1), due[2][2] = {{0, 1}, {0, 1}};
    for (size_t step = 0; step < STEPS; step++) {
        said[step] = (Message){.head = {pattern + step, 1 + next_size(HEAD_BYTES - 1), 0}};
        if (step % 2 == 0) said[step].body = (Buffer){pattern + step, next_size(BODY_BYTES), 0};
        for (int side = 0; side < 2; side++) {
            Message *message = malloc(sizeof *message);
            *message = said[step];
            if (step % 4 == 0 && message->body.size > 1) message = split(message);
            pump_send(&ends[side]->connection, message, step % 2);
            if (pump_room(&ends[side]->connection, step % 2, &(bool){0})) abort();
            Connection *sender = &ends[side]->connection;
            pthread_mutex_lock(&sender->pump->lock);
            assert(sender->unsent_bytes[step % 2] < STEPS * (HEAD_BYTES + BODY_BYTES));
            pthread_mutex_unlock(&sender->pump->lock);
            pump_pause(&ends[side]->connection);
            assert(ends[side]->incoming.start == ends[side]->incoming.end);
            pump_resume(&ends[side]->connection);
            free_sent(ends[side]);
        }
    }
    for (size_t n = 0; n < 2 * heard; n++) {
        Message *it = receive(ends[n % 2]);
        size_t step = it->head.bytes[0];
        assert(step == due[n % 2][step % 2]);
        Buffer rest = said[step].body;
        if (it->earlier) assert(is_same(it->earlier->body, take_half(&rest)));
        assert(is_same(it->head, said[step].head) && is_same(it->body, rest));
        due[n % 2][step % 2] += 2;
        pump_discard(&pump, it);
    }
    close_end(ends[0]);
    close_end(ends[1]);
}

static void *run(void *scratch) {
    pump_run(&pump, scratch);
    free(scratch);
    return NULL;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    if (!pattern[1])
        for (size_t i = 0; i < sizeof pattern; i++) pattern[i] = i % 251;
    OpenSsl openssl = {.BIO_read = bio_read, bio_write, bio_data, do_nothing};
    pthread_t threads[THREADS];
    if (!pump_open(&pump, &openssl)) abort();
    for (int i = 0; i < THREADS; i++)
        if (pthread_create(&threads[i], NULL, run, malloc(BATCH_BYTES))) abort();
    input = data, input_end = data + size;
    hear_a_hostile_peer();
    input = data;
    talk_and_hang_up_at_any_moment();
    pump_stop(&pump);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    pump_close(&pump);
    return 0;
}

#ifdef RANDOM_INPUTS /* for a compiler without libFuzzer */
int main(void) {
    uint8_t data[96];
    for (int n = 0; n < RANDOM_INPUTS; n++) {
        for (size_t i = 0; i < sizeof data; i++) data[i] = rand();
        LLVMFuzzerTestOneInput(data, sizeof data);
    }
}
#endif
