/* The support that one node has to spend on one question. */
#pragma once

enum { UNIT = 1024 };
