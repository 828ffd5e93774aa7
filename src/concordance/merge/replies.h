/* What _levels.c and _tally.c share, to read replies that are Python's bytes. */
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

static void fill_chances(void) {
    for (int level = 0; level < FULL_REACH; level++)
        chances[level] = EIGHTHS[level % 8] * (CERTAIN >> level / 8);
}
