MOST_ORDERS: int  # that may be unreported

def order(pipe: int, descriptor: int, data: bytes, offset: int, /) -> None:
    """Tells the thread at the pipe's other end to write a copy of these bytes, and to sync them."""

def serve(orders: int, reports: int, /) -> None:
    """Carries out orders, without the GIL, until their pipe is closed.

    Each report is two ints and a double: how many orders in a row shared a sync, 0 or the number
    of their error, and the seconds that they took.
    """
