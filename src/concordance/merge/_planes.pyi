import numpy as np
from numpy.typing import NDArray

def shortfalls(
    planes: NDArray[np.int32],
    votes: NDArray[np.uint16],
    is_left_out: NDArray[np.bool_],
    budget: int,
    is_exact: bool,
    /,
) -> bytearray:
    """An int32 for each candidate: how far it is under the plane that it misses by most, or 0.

    Unless `is_exact`, that is the first plane that it misses. The arrays are in C's order.
    """
