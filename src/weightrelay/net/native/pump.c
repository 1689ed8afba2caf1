/* Shares connections between their owner and the threads. Each socket is armed for one event at a
 * time, so the kernel's ready list is the threads' queue, and connections take turns. */
#include "pump.h"

#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

enum { MESSAGE_BYTES = 128 }; /* what one costs beside its head and body */
enum { STRIDES_OF_ROOM = 4, FIRST_WINDOW_BYTES = 64 << 10 };

static void push(Queue *queue, Message *message) {
    message->next = NULL;
    *(queue->first ? &queue->last->next : &queue->first) = message;
    queue->last = message;
}

static Message *pop(Queue *queue) {
    Message *message = queue->first;
    if (message) queue->first = message->next;
    return message;
}

size_t pump_body_bytes(const Message *message) {
    return message ? message->body.size + pump_body_bytes(message->earlier) : 0;
}

static size_t cost_of(const Message *message) {
    if (!message) return 0;
    return MESSAGE_BYTES + message->head.size + message->body.size + cost_of(message->earlier);
}

void pump_discard(Pump *pump, Message *received) {
    if (!received) return;
    pump_discard(pump, received->earlier);
    pool_give(pump, received->body);
    free(received->head.bytes);
    free(received);
}

/* These six are called with the lock. */

static bool may_read(const Connection *it) { return it->received_bytes < it->window_bytes; }

static bool has_room(const Connection *it, bool is_ahead) {
    return it->unsent_bytes[is_ahead] <= it->room_bytes;
}

static void tell_owner(Connection *it) {
    if (it->has_news) return;
    it->pump->must_wake_owner |= !it->pump->with_news;
    it->has_news = true;
    it->next_with_news = it->pump->with_news;
    it->pump->with_news = it;
}

/* An owner that woke sooner could take this thread's core, and then wait for the lock with the GIL
 * in its hand, while any other thread has its turn on that core. */
static void unlock_and_wake_owner(Pump *pump) {
    bool must_wake = pump->must_wake_owner;
    pump->must_wake_owner = false;
    pthread_mutex_unlock(&pump->lock);
    if (must_wake) eventfd_write(pump->news_fd, 1);
}

static void arm(Connection *it) {
    if (it->is_served || it->ending) return; /* A turn ends by calling this. */
    bool has_messages = it->is_established && (it->ahead.first || it->in_order.first);
    uint32_t events =
        (may_read(it) ? EPOLLIN : 0) | (it->wants_to_write || has_messages ? EPOLLOUT : 0);
    struct epoll_event event = {events | EPOLLONESHOT, {.fd = it->fd}};
    if (events) epoll_ctl(it->pump->poll_fd, EPOLL_CTL_MOD, it->fd, &event);
}

static void leave(Pump *pump) {
    if (--pump->users) return;
    close(pump->poll_fd);
    close(pump->stop_fd);
    close(pump->news_fd);
    pump->poll_fd = pump->stop_fd = pump->news_fd = -1;
}

/* The threads. */

static void serve(Pump *pump, int fd, bool is_readable, char *scratch) {
    pthread_mutex_lock(&pump->lock);
    /* The event may be for a connection that has gone. A needless turn harms no other. */
    Connection *it = pump->by_fd[fd];
    if (it && !it->is_served && !it->is_paused && !it->ending) {
        it->is_served = true;
        bool has_window = may_read(it), is_blocked = false;
        pthread_mutex_unlock(&pump->lock);

        Ending ending = has_window && is_readable ? frames_read(it, scratch) : OPEN;
        if (!ending) {
            ending = frames_write(it, scratch, &is_blocked);
            if (ending == LOST && has_window) frames_read(it, scratch); /* its last words */
        }
        if (ending) pump->openssl.ERR_clear_error(); /* or the next connection would be blamed */

        pthread_mutex_lock(&pump->lock);
        it->is_served = false;
        it->wants_to_write = is_blocked;
        if ((it->ending = ending)) tell_owner(it);
        arm(it);
        pthread_cond_signal(&pump->turn_ended);
    }
    unlock_and_wake_owner(pump);
}

void pump_run(Pump *pump, char *scratch) {
    pthread_mutex_lock(&pump->lock);
    bool is_late = pump->is_stopped;
    pump->users += !is_late;
    pthread_mutex_unlock(&pump->lock);
    if (is_late) return;
    for (struct epoll_event event;;) {
        if (epoll_wait(pump->poll_fd, &event, 1, -1) < 1) continue; /* a signal */
        if (event.data.fd == pump->stop_fd) break;
        serve(pump, event.data.fd, event.events != EPOLLOUT, scratch);
    }
    pthread_mutex_lock(&pump->lock);
    leave(pump);
    pthread_mutex_unlock(&pump->lock);
}

Message *pump_next_to_send(Connection *it) {
    pthread_mutex_lock(&it->pump->lock);
    Message *next = it->in_order.first;
    /* Nothing may come between a body and its head or the next body, or within a head. */
    bool is_at_head = next && (next->body.size ? next->framed_body_bytes == next->body.size
                                               : next->framed_head_bytes > 0);
    bool is_between_bodies = next && next->follows_a_body && !next->framed_body_bytes;
    if (it->ahead.first && !is_at_head && !is_between_bodies) next = it->ahead.first;
    pthread_mutex_unlock(&it->pump->lock);
    return next;
}

void pump_framed(Connection *it, Message *message, size_t size) {
    pthread_mutex_lock(&it->pump->lock);
    bool is_ahead = message == it->ahead.first;
    bool is_whole = message->framed_body_bytes == message->body.size &&
                    message->framed_head_bytes == message->head.size;
    bool had_room[] = {has_room(it, false), has_room(it, true)};
    it->unsent_bytes[is_ahead] -= size + (is_whole ? MESSAGE_BYTES : 0);
    it->room_bytes = STRIDES_OF_ROOM * it->stride_bytes;
    if (is_whole) push(&it->sent, pop(is_ahead ? &it->ahead : &it->in_order));
    bool has_more_room = has_room(it, false) > had_room[0] || has_room(it, true) > had_room[1];
    if (has_more_room || (is_whole && message->body.size && message->head.size)) tell_owner(it);
    unlock_and_wake_owner(it->pump);
}

bool pump_deliver(Connection *it, Message *message) {
    pthread_mutex_lock(&it->pump->lock);
    it->received_bytes += cost_of(message);
    push(&it->received, message);
    tell_owner(it);
    bool has_window = may_read(it);
    unlock_and_wake_owner(it->pump);
    return has_window;
}

/* The owner. */

bool pump_open(Pump *pump, const OpenSsl *openssl) {
    *pump = (Pump){
        .openssl = *openssl,
        .process = getpid(),
        .poll_fd = epoll_create1(EPOLL_CLOEXEC),
        .stop_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK),
        .news_fd = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK),
        .lock = PTHREAD_MUTEX_INITIALIZER,
        .turn_ended = PTHREAD_COND_INITIALIZER,
        .users = 1,
    };
    struct epoll_event stop = {EPOLLIN, {.fd = pump->stop_fd}};
    return pump->poll_fd >= 0 && pump->stop_fd >= 0 && pump->news_fd >= 0 &&
           epoll_ctl(pump->poll_fd, EPOLL_CTL_ADD, pump->stop_fd, &stop) == 0;
}

/* A forked child has no threads, may have the lock held for ever, and shares the parent's epoll. */
bool pump_is_inherited(const Pump *pump) { return getpid() != pump->process; }

void pump_stop(Pump *pump) {
    if (pump_is_inherited(pump) || pump->is_stopped) return;
    eventfd_write(pump->stop_fd, 1);
    pthread_mutex_lock(&pump->lock);
    pump->is_stopped = true;
    leave(pump);
    pthread_mutex_unlock(&pump->lock);
    pool_empty(pump);
}

void pump_close(Pump *pump) {
    if (pump_is_inherited(pump)) return;
    pump_stop(pump);
    free(pump->by_fd);
}

int pump_next_news(Pump *pump) {
    pthread_mutex_lock(&pump->lock);
    Connection *it = pump->with_news;
    if (it) {
        pump->with_news = it->next_with_news;
        it->has_news = false;
    } else {
        eventfd_read(pump->news_fd, &(eventfd_t){0});
    }
    pthread_mutex_unlock(&pump->lock);
    return it ? it->fd : -1;
}

static bool make_place(Pump *pump, size_t fd) {
    if (fd < pump->fd_count) return true;
    size_t count = 2 * fd + 1;
    Connection **by_fd = realloc(pump->by_fd, count * sizeof *by_fd);
    if (!by_fd) return false;
    memset(by_fd + pump->fd_count, 0, (count - pump->fd_count) * sizeof *by_fd);
    pump->by_fd = by_fd;
    pump->fd_count = count;
    return true;
}

bool pump_attach(Connection *it) {
    Pump *pump = it->pump;
    struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLONESHOT, {.fd = it->fd}};
    it->room_bytes = STRIDES_OF_ROOM * FRAME_BYTES;
    it->window_bytes = FIRST_WINDOW_BYTES;
    it->wants_to_write = true; /* A client begins the handshake. */
    pthread_mutex_lock(&pump->lock);
    bool is_attached =
        make_place(pump, it->fd) && epoll_ctl(pump->poll_fd, EPOLL_CTL_ADD, it->fd, &event) == 0;
    if (is_attached) pump->by_fd[it->fd] = it;
    pthread_mutex_unlock(&pump->lock);
    return is_attached;
}

void pump_allow_bodies(Connection *it, size_t most_body_bytes, size_t window_bytes) {
    pthread_mutex_lock(&it->pump->lock);
    it->most_body_bytes = most_body_bytes;
    it->window_bytes = window_bytes;
    arm(it);
    pthread_mutex_unlock(&it->pump->lock);
}

void pump_pause(Connection *it) {
    pthread_mutex_lock(&it->pump->lock);
    it->is_paused = true;
    while (it->is_served) pthread_cond_wait(&it->pump->turn_ended, &it->pump->lock);
    pthread_mutex_unlock(&it->pump->lock);
}

void pump_resume(Connection *it) {
    pthread_mutex_lock(&it->pump->lock);
    it->is_paused = false;
    arm(it);
    pthread_mutex_unlock(&it->pump->lock);
}

void pump_detach(Connection *it) {
    Pump *pump = it->pump;
    pump_pause(it);
    pthread_mutex_lock(&pump->lock);
    pump->by_fd[it->fd] = NULL;
    epoll_ctl(pump->poll_fd, EPOLL_CTL_DEL, it->fd, NULL);
    if (it->has_news) {
        Connection **link = &pump->with_news;
        while (*link != it) link = &(*link)->next_with_news;
        *link = it->next_with_news;
    }
    pthread_mutex_unlock(&pump->lock);

    Message *message;
    while ((message = pop(&it->ahead)) || (message = pop(&it->in_order))) push(&it->sent, message);
    while ((message = pop(&it->received))) pump_discard(pump, message);
    pump_discard(pump, it->earlier);
    free(it->body.bytes);
    free(it->head.bytes);
}

void pump_send(Connection *it, Message *parts, bool is_ahead) {
    pthread_mutex_lock(&it->pump->lock);
    bool was_idle = !it->ahead.first && !it->in_order.first;
    while (parts) {
        Message *part = parts;
        parts = part->next;
        if (parts) parts->follows_a_body = true;
        it->unsent_bytes[is_ahead] += cost_of(part);
        push(is_ahead ? &it->ahead : &it->in_order, part);
    }
    if (was_idle) arm(it);
    pthread_mutex_unlock(&it->pump->lock);
}

Message *pump_take_sent(Connection *it) {
    pthread_mutex_lock(&it->pump->lock);
    Message *sent = it->sent.first;
    it->sent.first = NULL;
    pthread_mutex_unlock(&it->pump->lock);
    return sent;
}

Ending pump_room(Connection *it, bool is_ahead, bool *is_roomy) {
    pthread_mutex_lock(&it->pump->lock);
    *is_roomy = has_room(it, is_ahead);
    Ending ending = it->ending;
    pthread_mutex_unlock(&it->pump->lock);
    return ending;
}

Message *pump_receive(Connection *it, Ending *ending) {
    pthread_mutex_lock(&it->pump->lock);
    Message *message = pop(&it->received);
    if (message) {
        bool was_full = !may_read(it);
        it->received_bytes -= cost_of(message);
        it->pending_bytes -= pump_body_bytes(message);
        if (was_full) arm(it);
    }
    *ending = it->ending;
    pthread_mutex_unlock(&it->pump->lock);
    return message;
}
