/* The pump's thread. It seals and sends, reads and unseals, and picks out the blocks that are owed. */
#pragma once

#include "watching.h"

#include <unistd.h>

#define READ_BYTES (20 << 10)
#define MOST_UNTAKEN_BYTES (2 << 20) /* of one line. The rest stays in its socket. */
#define HOLD_MS 1

static void let_go(Owed *owed) {
    if (owed->batch && !--owed->batch->holders) free(owed->batch);
    owed->batch = NULL;
}

static void drop_unsent(Line *line) {
    while (line->unsent.first) free(pop(&line->unsent));
    line->unsent_bytes = 0;
}

static void set_awaited(Pump *pump, Line *line, bool is_awaited) {
    if (line->is_awaited) {
        if (line->asked_before) line->asked_before->asked_after = line->asked_after;
        *(line->asked_after ? &line->asked_after->asked_before : &pump->awaited) = line->asked_before;
    }
    if ((line->is_awaited = is_awaited)) {
        line->asked_before = pump->awaited, line->asked_after = NULL;
        if (pump->awaited) pump->awaited->asked_after = line;
        pump->awaited = line;
    }
}

static void end(Pump *pump, Line *line) {
    tls.ERR_clear_error(); /* or the next session would be blamed for it */
    if (line->has_ended) return;
    line->has_ended = true;
    set_awaited(pump, line, false);
    watch_for(pump, line, 0);
    drop_unsent(line);
    push(&pump->thread.outbox, &line->ending);
}

/* Overhead takes the thread's time, so Python's meter must see it before much more is read. */
static bool may_read(Line *line) {
    return !line->has_ended && line->untaken_bytes < MOST_UNTAKEN_BYTES &&
           line->untaken_overhead_bytes < READ_BYTES;
}

/* Call it after each read or write. */
static void watch_again(Pump *pump, Line *line) {
    bool is_read = may_read(line);
    if (!watch_for(pump, line, (is_read ? POLLIN : 0) | (line->unsent.first ? POLLOUT : 0))) end(pump, line);
    if (!is_read && !line->has_ended) pump->has_paused = true, set_awaited(pump, line, false);
}

static bool would_block(void) { return errno == EAGAIN || errno == EINTR; }

/* Sending */

/* Returns how many bytes the socket took, or -1 once the line has ended. */
static ssize_t send_some(Pump *pump, Parcel *parcel) {
    uint8_t *rest = bytes_of(parcel) + parcel->sent;
    ssize_t sent = send(parcel->line->socket, rest, parcel->size - parcel->sent, 0);
    if (sent >= 0) parcel->sent += sent;
    else if (would_block()) sent = 0;
    else end(pump, parcel->line);
    return sent;
}

static Parcel *sealed(Parcel *plain) {
    Session *session = plain->line->session;
    if (!seal(session, bytes_of(plain), plain->size)) return NULL;
    Buffer *outgoing = tls.SSL_get_wbio(session);
    Parcel *parcel = parcel_of(plain->line, DATA, NULL, tls.BIO_ctrl_pending(outgoing));
    if (parcel) tls.BIO_read(outgoing, bytes_of(parcel), parcel->size);
    return parcel;
}

static void send_new(Pump *pump, Parcel *plain) {
    Line *line = plain->line;
    if (plain->owed.batch) {
        Owed *owed = &line->owed[line->asked++ % MOST_OWED];
        let_go(owed);
        *owed = plain->owed;
        /* A peer that ignored the last batch has stalled, and must not hold up others' replies. */
        set_awaited(pump, line, line->has_spoken && !line->has_ended);
        line->has_spoken = false;
    }
    Parcel *parcel = line->has_ended ? NULL : sealed(plain);
    free(plain);
    if (!parcel) end(pump, line);
    else if (!line->unsent.first) send_some(pump, parcel);
    if (line->has_ended || parcel->sent == parcel->size) {
        free(parcel);
    } else {
        line->unsent_bytes += parcel->size - parcel->sent;
        push(&line->unsent, parcel);
        watch_again(pump, line);
    }
}

static void send_more(Pump *pump, Line *line) {
    for (ssize_t sent; line->unsent.first && (sent = send_some(pump, line->unsent.first)) > 0;) {
        line->unsent_bytes -= sent;
        if (line->unsent.first->sent == line->unsent.first->size) free(pop(&line->unsent));
    }
}

/* Reading */

static Parcel *tell(Pump *pump, Line *line, Kind kind, const uint8_t *bytes, size_t size) {
    Parcel *parcel = line->has_ended ? NULL : parcel_of(line, kind, bytes, size);
    if (parcel) push(&pump->thread.outbox, parcel), line->untaken_bytes += sizeof(Parcel) + size;
    else end(pump, line);
    return parcel;
}

/* What this frame pays off, if it is a valid block for the whole of a batch. */
static Owed *owed_for(Line *line, Cursor payload) {
    Block block;
    if (!read_head(payload, &block)) return NULL;
    for (size_t back = 1; back <= MOST_OWED; back++) {
        Owed *owed = &line->owed[(line->asked - back) % MOST_OWED];
        if (owed->batch && owed->batch->first_id == block.first_id)
            return block.count == owed->batch->count && is_valid(block, owed->batch->limits) ? owed : NULL;
    }
    return NULL;
}

/* Tells of each whole frame. Returns how many bytes of TLS the blocks among them account for.
 * From a frame that is empty or too long, it tells of every byte, and leaves the verdict to Python. */
static long cut_frames(Pump *pump, Line *line) {
    const uint8_t *untold = line->held, *start = untold, *stop = start + line->held_bytes;
    long needed_bytes = 0;
    uint64_t size;
    for (Cursor in = {start, stop}; !line->is_unframed && read_number(&in, HEADER_BYTES, &size);) {
        line->is_unframed = !size || size > pump->most_frame_bytes;
        if (line->is_unframed || size > (size_t)(stop - in.at)) break;
        Owed *owed = owed_for(line, (Cursor){in.at, in.at + size});
        if (owed) {
            if (untold < start) tell(pump, line, DATA, untold, start - untold);
            Parcel *block = tell(pump, line, BLOCK, in.at, size);
            if (block) block->owed.seat = owed->seat, block->at_ms = now_ms();
            let_go(owed);
            needed_bytes += SEAL_BYTES * (1 + (HEADER_BYTES + size - 1) / RECORD_BYTES);
            untold = in.at + size;
        }
        start = in.at += size;
    }
    if (line->is_unframed) start = stop;
    if (untold < start) tell(pump, line, DATA, untold, start - untold);
    line->held_bytes = stop - start;
    if (start > line->held) memmove(line->held, start, line->held_bytes);
    return needed_bytes;
}

static void unseal(Pump *pump, Line *line) {
    Buffer *incoming = tls.SSL_get_rbio(line->session);
    long overhead_bytes = tls.BIO_ctrl_pending(incoming);
    int size = 1;
    while (size > 0 && !line->has_ended && tls.BIO_ctrl_pending(incoming))
        if ((size = tls.SSL_read(line->session, line->held + line->held_bytes, RECORD_BYTES)) > 0) {
            line->held_bytes += size;
            overhead_bytes -= size + cut_frames(pump, line);
        }
    bool has_failed = size <= 0 && tls.SSL_get_error(line->session, size) != WANTS_MORE;
    Parcel *bill = overhead_bytes ? tell(pump, line, DATA, NULL, 0) : NULL;
    if (bill) line->untaken_overhead_bytes += bill->overhead_bytes = overhead_bytes;
    if (has_failed) end(pump, line);
}

static void read_all(Pump *pump, Line *line) {
    char bytes[READ_BYTES];
    for (ssize_t size = READ_BYTES; size == READ_BYTES && may_read(line);) {
        if ((size = recv(line->socket, bytes, READ_BYTES, 0)) < 0 && would_block()) return;
        line->has_spoken = true;
        set_awaited(pump, line, false);
        if (size <= 0 || tls.BIO_write(tls.SSL_get_rbio(line->session), bytes, size) != size)
            end(pump, line);
        else unseal(pump, line);
    }
}

/* Serving */

static void open_line(Pump *pump, Line *line) {
    line->next = pump->lines, pump->lines = line, pump->count++;
    unseal(pump, line); /* some may have come with the handshake */
    watch_again(pump, line);
}

static void close_line(Pump *pump, Line *line) {
    Line **place = &pump->lines;
    while (*place != line) place = &(*place)->next;
    *place = line->next, pump->count--;
    set_awaited(pump, line, false);
    watch_for(pump, line, 0); /* since a child that is starting may share the socket */
    drop_unsent(line);
    for (size_t at = 0; at < MOST_OWED; at++) let_go(&line->owed[at]);
    close(line->socket);
    push(&pump->thread.outbox, &line->closing);
}

/* Waits, and then serves every socket that is ready. */
static void serve_sockets(Pump *pump, int timeout_ms) {
    Line *line = pump->has_paused ? pump->lines : NULL;
    for (pump->has_paused = false; line; line = line->next) watch_again(pump, line);
    if (timeout_ms && pump->has_paused) timeout_ms = HOLD_MS;
    Ready ready[1 + pump->count];
    int count = wait_for_any(pump, ready, pump->thread.outbox.first ? 0 : timeout_ms);
    for (Ready *each = ready; each < ready + count; each++) {
        if (!each->line) {
            silence(&pump->thread);
            continue;
        }
        if (each->events & ~POLLOUT) read_all(pump, each->line);
        if (each->events & ~POLLIN) send_more(pump, each->line);
        watch_again(pump, each->line);
    }
}

/* Returns whether the loop must be told at once. */
static bool obey(Pump *pump, Queue orders) {
    bool is_urgent = orders.is_last;
    for (Parcel *parcel; (parcel = pop(&orders));) {
        if (parcel->kind == DATA) send_new(pump, parcel);
        else if (parcel->kind == OPEN) open_line(pump, parcel->line);
        else if (parcel->kind == CLOSE) close_line(pump, parcel->line);
        else is_urgent |= parcel->is_urgent, parcel->at_ms = now_ms(), push(&pump->thread.outbox, parcel);
    }
    return is_urgent;
}

static void serve(Pump *pump) {
    Queue *news = &pump->thread.outbox, orders = {0};
    double until_ms = 0; /* for which the news may be held, if there is any */
    while (!orders.is_last) {
        bool is_due = obey(pump, orders = collect(pump, &pump->thread));
        serve_sockets(pump, is_due ? 0 : -1);
        Line *awaited = pump->awaited;
        if (!is_due && !news->first) continue;
        if (!until_ms) until_ms = now_ms() + HOLD_MS;
        if (is_due || !awaited || now_ms() >= until_ms) {
            post(pump, &pump->thread, &pump->loop);
            until_ms = 0;
        } else { /* all are wanted, so it is enough to watch for one */
            struct pollfd polls[] = {{pump->thread.bell, POLLIN, 0}, {awaited->socket, POLLIN, 0}};
            poll(polls, 2, HOLD_MS);
            if (polls->revents) silence(&pump->thread);
        }
    }
    close(pump->watcher);
}
