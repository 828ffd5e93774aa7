/* Which of the pump's sockets are ready. With 250 lines, `poll` took a third of the thread's time.
 *
 * The bell is watched under no line.
 */
#pragma once

#include "parcels.h"

#include <errno.h>
#include <poll.h>

typedef struct {
    Line *line;
    short events;
} Ready;

#ifdef __linux__
#include <sys/epoll.h>

static bool begin_watching(Pump *pump) {
    struct epoll_event bell = {POLLIN, {.ptr = NULL}};
    return (pump->watcher = epoll_create1(EPOLL_CLOEXEC)) >= 0 &&
           !epoll_ctl(pump->watcher, EPOLL_CTL_ADD, pump->thread.bell, &bell);
}

/* With no events it is not watched at all, or a hang-up would be reported without end. */
static bool watch_for(Pump *pump, Line *line, short events) {
    struct epoll_event wanted = {events, {.ptr = line}};
    int change = !line->events ? EPOLL_CTL_ADD : events ? EPOLL_CTL_MOD : EPOLL_CTL_DEL;
    if (events != line->events && epoll_ctl(pump->watcher, change, line->socket, &wanted)) return false;
    line->events = events;
    return true;
}

static int wait_for_any(Pump *pump, Ready *ready, int timeout_ms) {
    struct epoll_event found[1 + pump->count];
    int count;
    while ((count = epoll_wait(pump->watcher, found, 1 + pump->count, timeout_ms)) < 0 && errno == EINTR)
        continue;
    for (int at = 0; at < count; at++) ready[at] = (Ready){found[at].data.ptr, found[at].events};
    return count;
}

#else

static bool begin_watching(Pump *pump) { return pump->watcher = -1, true; }

static bool watch_for(Pump *pump, Line *line, short events) { return line->events = events, true; }

static int wait_for_any(Pump *pump, Ready *ready, int timeout_ms) {
    struct pollfd polls[1 + pump->count], *at = polls;
    *at++ = (struct pollfd){pump->thread.bell, POLLIN, 0};
    for (Line *line = pump->lines; line; line = line->next)
        *at++ = (struct pollfd){line->events ? line->socket : -1, line->events, 0};
    while (poll(polls, 1 + pump->count, timeout_ms) < 0 && errno == EINTR) continue;
    int count = 0;
    if ((at = polls)->revents) ready[count++] = (Ready){NULL, POLLIN};
    for (Line *line = pump->lines; at++, line; line = line->next)
        if (at->revents) ready[count++] = (Ready){line, at->revents};
    return count;
}
#endif
