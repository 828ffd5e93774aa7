/* The work on one line: it seals and sends, reads and unseals, and picks out the blocks that are owed.
 *
 * It touches nothing of another line's, so several threads may each do it for one.
 */
#pragma once

#include "parcels.h"

#include <errno.h>
#include <poll.h>

#define READ_BYTES (20 << 10)
#define MOST_UNTAKEN_BYTES (2 << 20) /* of one line. The rest stays in its socket. */
#define WAIT_FOR_EACH_MS (1. / 16)
#define MOST_WAIT_SHARE (1. / 8) /* of the time that a block took */
#define MOST_WAIT_MS 8

static void let_go(Owed *owed) {
    if (owed->batch && !--owed->batch->holders) free(owed->batch);
    owed->batch = NULL;
}

static void drop_unsent(Line *line) {
    while (line->unsent.first) free(pop(&line->unsent));
    line->unsent_bytes = 0;
}

static void end(Line *line) {
    tls.ERR_clear_error(); /* or the next session would be blamed for it */
    if (line->has_ended) return;
    line->has_ended = true;
    drop_unsent(line);
    push(&line->news, &line->ending);
}

/* Overhead takes the thread's time, so Python's meter must see it before much more is read. */
static bool may_read(Line *line) {
    return !line->has_ended && line->untaken_bytes < MOST_UNTAKEN_BYTES &&
           line->untaken_overhead_bytes < READ_BYTES;
}

static bool would_block(void) { return errno == EAGAIN || errno == EINTR; }

/* Sending */

/* Returns how many bytes the socket took, or -1 once the line has ended. */
static ssize_t send_some(Parcel *parcel) {
    uint8_t *rest = bytes_of(parcel) + parcel->sent;
    ssize_t sent = send(parcel->line->socket, rest, parcel->size - parcel->sent, 0);
    if (sent >= 0) parcel->sent += sent;
    else if (would_block()) sent = 0;
    else end(parcel->line);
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

static void send_new(Parcel *plain) {
    Line *line = plain->line;
    Parcel *parcel = line->has_ended ? NULL : sealed(plain);
    free(plain);
    if (!parcel) end(line);
    else if (!line->unsent.first) send_some(parcel);
    if (line->has_ended || parcel->sent == parcel->size) {
        free(parcel);
    } else {
        line->unsent_bytes += parcel->size - parcel->sent;
        push(&line->unsent, parcel);
    }
}

static void send_more(Line *line) {
    for (ssize_t sent; line->unsent.first && (sent = send_some(line->unsent.first)) > 0;) {
        line->unsent_bytes -= sent;
        if (line->unsent.first->sent == line->unsent.first->size) free(pop(&line->unsent));
    }
}

/* Reading */

static Parcel *tell(Line *line, Kind kind, const uint8_t *bytes, size_t size) {
    Parcel *parcel = line->has_ended ? NULL : parcel_of(line, kind, bytes, size);
    if (parcel) push(&line->news, parcel), line->untaken_bytes += sizeof(Parcel) + size;
    else end(line);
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

/* While many others are still to come, a block seldom settles anything. */
static double may_wait_ms(Batch *batch, double at_ms) {
    double for_others_ms = batch->holders * WAIT_FOR_EACH_MS;
    return Py_MIN(Py_MIN(for_others_ms, (at_ms - batch->asked_ms) * MOST_WAIT_SHARE), MOST_WAIT_MS);
}

/* Tells of each whole frame. Returns how many bytes of TLS the blocks among them account for.
 * From a frame that is empty or too long, it tells of every byte, and leaves the verdict to Python. */
static long cut_frames(Line *line) {
    const uint8_t *untold = line->held, *start = untold, *stop = start + line->held_bytes;
    long needed_bytes = 0;
    uint64_t size;
    for (Cursor in = {start, stop}; !line->is_unframed && read_number(&in, HEADER_BYTES, &size);) {
        line->is_unframed = !size || size > line->most_frame_bytes;
        if (line->is_unframed || size > (size_t)(stop - in.at)) break;
        Owed *owed = owed_for(line, (Cursor){in.at, in.at + size});
        if (owed) {
            if (untold < start) tell(line, DATA, untold, start - untold);
            Parcel *block = tell(line, BLOCK, in.at, size);
            if (block) {
                block->owed.seat = owed->seat, block->at_ms = now_ms();
                block->may_wait_ms = may_wait_ms(owed->batch, block->at_ms);
            }
            let_go(owed);
            needed_bytes += SEAL_BYTES * (1 + (HEADER_BYTES + size - 1) / RECORD_BYTES);
            untold = in.at + size;
        }
        start = in.at += size;
    }
    if (line->is_unframed) start = stop;
    if (untold < start) tell(line, DATA, untold, start - untold);
    line->held_bytes = stop - start;
    if (start > line->held) memmove(line->held, start, line->held_bytes);
    return needed_bytes;
}

static void unseal(Line *line) {
    Buffer *incoming = tls.SSL_get_rbio(line->session);
    long overhead_bytes = tls.BIO_ctrl_pending(incoming);
    int size = 1;
    while (size > 0 && !line->has_ended && tls.BIO_ctrl_pending(incoming))
        if ((size = tls.SSL_read(line->session, line->held + line->held_bytes, RECORD_BYTES)) > 0) {
            line->held_bytes += size;
            overhead_bytes -= size + cut_frames(line);
        }
    bool has_failed = size <= 0 && tls.SSL_get_error(line->session, size) != WANTS_MORE;
    Parcel *bill = overhead_bytes ? tell(line, DATA, NULL, 0) : NULL;
    if (bill) line->untaken_overhead_bytes += bill->overhead_bytes = overhead_bytes;
    if (has_failed) end(line);
}

static void read_all(Line *line) {
    char bytes[READ_BYTES];
    for (ssize_t size = READ_BYTES; size == READ_BYTES && may_read(line);) {
        if ((size = recv(line->socket, bytes, READ_BYTES, 0)) < 0 && would_block()) return;
        line->has_spoken = true;
        if (size <= 0 || tls.BIO_write(tls.SSL_get_rbio(line->session), bytes, size) != size)
            end(line);
        else unseal(line);
    }
}

static void serve_line(Line *line) {
    if (line->ready & ~POLLOUT) read_all(line);
    if (line->ready & ~POLLIN) send_more(line);
    while (line->unsealed.first) send_new(pop(&line->unsealed));
    line->ready = 0;
}
