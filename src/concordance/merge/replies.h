/* What native code shares to read replies. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>

#include "levels.h"
#include "unit.h"

enum { PLACES = 1 << 16, WORDS = PLACES / 64, CERTAIN = 1 << 30, ROUNDING = CERTAIN / UNIT };

static uint32_t chances[UNNAMED + 1]; /* of CERTAIN */

static unsigned read16(const uint8_t *at) { return at[0] | at[1] << 8; }

static uint8_t *contents(PyObject *bytes) { return (uint8_t *)PyBytes_AS_STRING(bytes); }

static PyObject *refuse(const char *reason) {
    if (!PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, reason);
    return NULL;
}

static bool is_reply(PyObject *reply) {
    return PyBytes_Check(reply) && PyBytes_GET_SIZE(reply) % ENTRY_BYTES == 0;
}

static inline bool is_fit(const uint8_t *at, Py_ssize_t size, Py_ssize_t candidates, Py_ssize_t most) {
    if (size % ENTRY_BYTES || size / ENTRY_BYTES > most) return false;
    Py_ssize_t last = -1;
    uint64_t total = 0;
    for (const uint8_t *end = at + size; at < end; at += ENTRY_BYTES) {
        Py_ssize_t place = read16(at);
        if (place <= last || place >= candidates || at[2] >= FULL_REACH) return false;
        last = place, total += chances[at[2]];
    }
    return total < CERTAIN + ROUNDING;
}

static void fill_chances(void) {
    for (int level = 0; level < FULL_REACH; level++)
        chances[level] = EIGHTHS[level % 8] * (CERTAIN >> level / 8);
}
