/* What the event loop and the pump's thread post to each other.
 *
 * They share nothing else but three counts for each line. A line's first parcel opens it. Its last
 * closes it, and comes back to free it.
 */
#pragma once

#include "blocks.h"
#include "sessions.h"

#include <pthread.h>
#include <stdatomic.h>
#include <sys/socket.h>
#include <time.h>

#define MOST_OWED 64 /* batches, for one line. Replies to earlier ones go to Python as they are. */

typedef enum { OPEN, DATA, BLOCK, TURN, END, CLOSE } Kind;

/* A batch of questions. Once it is posted, only the thread touches it. */
typedef struct {
    atomic_size_t holders;
    uint64_t first_id, count;
    double asked_ms;
    uint32_t limits[]; /* as in `is_valid` */
} Batch;

typedef struct {
    Batch *batch;
    long seat;
} Owed;

typedef struct Parcel {
    struct Parcel *next;
    struct Line *line; /* a TURN has none */
    Kind kind;
    size_t size, sent; /* its bytes follow it. OPEN, END and CLOSE are part of their line. */
    long overhead_bytes; /* of DATA that was read */
    Owed owed; /* for DATA that asks a batch. A BLOCK has the seat. */
    double at_ms; /* when a TURN had written, or a BLOCK was read */
    double may_wait_ms; /* of a BLOCK */
    bool is_urgent, is_taken;
} Parcel;

typedef struct {
    Parcel *first, *last;
    bool is_last;
} Queue;

/* What has passed on a line without its channel's knowledge. */
typedef struct {
    Py_ssize_t responses, support_bytes, blocks, block_bytes;
    double deadline_s;
} Tally;

typedef struct Line {
    Parcel opening, ending, closing;
    int socket;
    Session *session;
    atomic_size_t unsent_bytes, untaken_bytes;
    atomic_long untaken_overhead_bytes;
    /* The loop's: */
    PyObject *handle, *owner; /* of the session */
    Tally tally;
    bool is_closed;
    size_t read_in, put_off_in, place_in; /* the numbers of calls of `take` */
    Py_ssize_t place; /* of its last read, in the list that `take` made */
    /* The thread's: */
    struct Line *next, *asked_before, *asked_after; /* the last two are among the awaited */
    struct Line *next_listed;
    Queue unsealed, unsent, news;
    bool has_ended, has_spoken, is_awaited, is_unframed, is_listed;
    short events, ready; /* for which it is watched, and which have come */
    size_t asked, held_bytes, most_frame_bytes;
    Owed owed[MOST_OWED]; /* a ring */
    uint8_t held[]; /* the start of a frame, and room for the rest and a record more */
} Line;

/* One end of the post. `bell` is readable while `inbox` may have something. */
typedef struct {
    Queue inbox, outbox;
    int bell;
} Side;

/* The threads that serve a list of lines. */
typedef struct {
    pthread_mutex_t lock;
    pthread_cond_t has_work, is_done;
    Line *next;
    size_t at_work;
    bool is_over;
} Crew;

typedef struct {
    pthread_mutex_t lock; /* for both inboxes */
    Side loop, thread;
    size_t most_frame_bytes;
    /* The loop's: */
    PyObject *flush_soon; /* until its last flush */
    Queue untaken;
    size_t takes;
    /* The thread's: */
    Line *lines, *awaited; /* the second was asked last, of those that are still silent */
    Line *first_listed, *last_listed;
    size_t count, listed;
    Crew crew;
    int watcher;
    double due_ms; /* when the loop must have the news, if there is any */
    bool is_pressing; /* some of that is held only for an awaited line */
    bool has_paused; /* some line is not read until the loop has taken its news */
} Pump;

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void join(Queue *queue, Queue more) {
    if (more.first) {
        *(queue->first ? &queue->last->next : &queue->first) = more.first;
        queue->last = more.last;
    }
    queue->is_last |= more.is_last;
}

static void push(Queue *queue, Parcel *parcel) {
    parcel->next = NULL;
    join(queue, (Queue){.first = parcel, .last = parcel});
}

static Parcel *pop(Queue *queue) {
    Parcel *parcel = queue->first;
    if (parcel) queue->first = parcel->next;
    return parcel;
}

static uint8_t *bytes_of(Parcel *parcel) { return (uint8_t *)(parcel + 1); }

/* With no `bytes`, they are yet to be filled in. */
static Parcel *parcel_of(Line *line, Kind kind, const void *bytes, size_t size) {
    Parcel *parcel = malloc(sizeof(Parcel) + size);
    if (parcel) *parcel = (Parcel){.line = line, .kind = kind, .size = size};
    if (parcel && bytes) memcpy(bytes_of(parcel), bytes, size);
    return parcel;
}

static void post(Pump *pump, Side *from, Side *to) {
    pthread_mutex_lock(&pump->lock);
    bool has_rung = to->inbox.first;
    join(&to->inbox, from->outbox);
    pthread_mutex_unlock(&pump->lock);
    from->outbox = (Queue){0};
    if (!has_rung) send(from->bell, "", 1, 0); /* if that is full, it is ringing already */
}

/* Always `collect` afterwards. */
static void silence(Side *side) {
    char rings[64];
    recv(side->bell, rings, sizeof rings, 0);
}

static Queue collect(Pump *pump, Side *side) {
    pthread_mutex_lock(&pump->lock);
    Queue inbox = side->inbox;
    side->inbox = (Queue){0};
    pthread_mutex_unlock(&pump->lock);
    return inbox;
}
