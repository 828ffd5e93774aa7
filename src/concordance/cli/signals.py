"""Stopping in good order, for the commands that must clean up."""

import signal


def interrupt_on_signals() -> None:
    """Has each signal that ends a process unwind it, as Ctrl-C does."""
    for ending in (signal.SIGINT, signal.SIGTERM):
        signal.signal(ending, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # which `nohup` sets
        signal.signal(signal.SIGHUP, signal.default_int_handler)
