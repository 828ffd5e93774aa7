/* The pump's thread. It lists the lines that have work, and shares a long list with its hands. */
#pragma once

#include "lines.h"
#include "watching.h"

#include <unistd.h>

#define HOLD_MS 1
#define LINES_FOR_A_HAND 32 /* With 40 lines in all, a hand gained nothing: journal/hub-loop.md. */

/* The hands */

/* Call it with the crew's lock. */
static void serve_some(Crew *crew) {
    for (Line *line; (line = crew->next);) {
        crew->next = line->next_listed, crew->at_work++;
        pthread_mutex_unlock(&crew->lock);
        serve_line(line);
        pthread_mutex_lock(&crew->lock);
        crew->at_work--;
    }
    if (!crew->at_work) pthread_cond_signal(&crew->is_done);
}

static void lend_hand(Crew *crew) {
    pthread_mutex_lock(&crew->lock);
    for (; !crew->is_over; serve_some(crew)) pthread_cond_wait(&crew->has_work, &crew->lock);
    pthread_mutex_unlock(&crew->lock);
}

static void dismiss(Crew *crew) {
    pthread_mutex_lock(&crew->lock);
    crew->is_over = true;
    pthread_cond_broadcast(&crew->has_work);
    pthread_mutex_unlock(&crew->lock);
}

/* A hand that wakes too late finds nothing left, so only one that is at work is waited for. */
static void serve_all(Crew *crew, Line *first, size_t count) {
    pthread_mutex_lock(&crew->lock);
    crew->next = first;
    for (size_t more = count / LINES_FOR_A_HAND; more > 1; more--) pthread_cond_signal(&crew->has_work);
    serve_some(crew);
    while (crew->at_work) pthread_cond_wait(&crew->is_done, &crew->lock);
    pthread_mutex_unlock(&crew->lock);
}

/* The list */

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

static void add_news(Pump *pump, Parcel *parcel) {
    double due_ms = now_ms() + Py_MAX(parcel->may_wait_ms, HOLD_MS);
    if (!pump->thread.outbox.first || due_ms < pump->due_ms) pump->due_ms = due_ms;
    pump->is_pressing |= parcel->may_wait_ms <= HOLD_MS;
    push(&pump->thread.outbox, parcel);
}

/* Call it after any work on the line. */
static void look_at(Pump *pump, Line *line) {
    bool is_read = may_read(line);
    if (!watch_for(pump, line, (is_read ? POLLIN : 0) | (line->unsent.first ? POLLOUT : 0)))
        end(line), watch_for(pump, line, 0);
    pump->has_paused |= !is_read && !line->has_ended;
    if (line->has_spoken || line->has_ended || !is_read) set_awaited(pump, line, false);
    while (line->news.first) add_news(pump, pop(&line->news));
}

static void list(Pump *pump, Line *line) {
    if (line->is_listed) return;
    *(pump->listed++ ? &pump->last_listed->next_listed : &pump->first_listed) = line;
    pump->last_listed = line, line->next_listed = NULL, line->is_listed = true;
}

static void serve_listed(Pump *pump) {
    if (!pump->listed) return;
    serve_all(&pump->crew, pump->first_listed, pump->listed);
    for (Line *line = pump->first_listed; line; line = line->next_listed)
        line->is_listed = false, look_at(pump, line);
    pump->listed = 0;
}

/* Serving */

static void list_write(Pump *pump, Parcel *plain) {
    Line *line = plain->line;
    if (plain->owed.batch) {
        Owed *owed = &line->owed[line->asked++ % MOST_OWED];
        let_go(owed);
        *owed = plain->owed;
        /* A peer that ignored the last batch has stalled, and must not hold up others' replies. */
        set_awaited(pump, line, line->has_spoken);
        line->has_spoken = false;
    }
    push(&line->unsealed, plain);
    list(pump, line);
}

static void open_line(Pump *pump, Line *line) {
    line->next = pump->lines, pump->lines = line, pump->count++;
    unseal(line); /* some may have come with the handshake */
    look_at(pump, line);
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
    add_news(pump, &line->closing);
}

/* Waits, and then serves every socket that is ready. */
static void serve_sockets(Pump *pump, int timeout_ms) {
    Line *line = pump->has_paused ? pump->lines : NULL;
    for (pump->has_paused = false; line; line = line->next) look_at(pump, line);
    if (timeout_ms && pump->has_paused) timeout_ms = HOLD_MS;
    Ready ready[1 + pump->count];
    int count = wait_for_any(pump, ready, pump->thread.outbox.first ? 0 : timeout_ms);
    for (Ready *each = ready; each < ready + count; each++) {
        if (each->line) each->line->ready = each->events, list(pump, each->line);
        else silence(&pump->thread);
    }
    serve_listed(pump);
}

/* Returns whether the loop must be told at once. */
static bool obey(Pump *pump, Queue orders) {
    bool is_urgent = orders.is_last;
    for (Parcel *parcel; (parcel = pop(&orders));) {
        if (parcel->kind != DATA) serve_listed(pump);
        if (parcel->kind == DATA) list_write(pump, parcel);
        else if (parcel->kind == OPEN) open_line(pump, parcel->line);
        else if (parcel->kind == CLOSE) close_line(pump, parcel->line);
        else is_urgent |= parcel->is_urgent, parcel->at_ms = now_ms(), add_news(pump, parcel);
    }
    serve_listed(pump);
    return is_urgent;
}

static void serve(Pump *pump) {
    Queue *news = &pump->thread.outbox, orders = {0};
    while (!orders.is_last) {
        bool is_due = obey(pump, orders = collect(pump, &pump->thread));
        serve_sockets(pump, is_due ? 0 : -1);
        if (!is_due && !news->first) continue;
        if (is_due || (pump->is_pressing && !pump->awaited) || now_ms() >= pump->due_ms) {
            post(pump, &pump->thread, &pump->loop);
            pump->is_pressing = false;
        } else { /* all are wanted, so it is enough to watch for one */
            int awaited = pump->is_pressing ? pump->awaited->socket : -1;
            struct pollfd polls[] = {{pump->thread.bell, POLLIN, 0}, {awaited, POLLIN, 0}};
            poll(polls, 2, HOLD_MS);
            if (polls->revents) silence(&pump->thread);
        }
    }
    dismiss(&pump->crew);
    close(pump->watcher);
}
