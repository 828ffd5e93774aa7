"""Marks an open fault's test so that only the fault, and no failed set-up, is expected."""

from contextlib import contextmanager

import pytest


class Shown(Exception):
    """The check of what ought to hold has failed."""


def known(reason, strict=True):
    return pytest.mark.xfail(raises=Shown, strict=strict, reason=reason)


@contextmanager
def the_fault(kind=AssertionError):
    try:
        yield
    except kind as error:
        raise Shown(error) from error
