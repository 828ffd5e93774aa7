"""Stopping in good order, for the commands that start a cluster."""

import signal


def interrupt_on_signals() -> None:
    """The cluster's processes are in sessions of their own, so only this one can stop them."""
    for ending in (signal.SIGINT, signal.SIGTERM):
        signal.signal(ending, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # which `nohup` sets
        signal.signal(signal.SIGHUP, signal.default_int_handler)
