# Three tests that assumed what they did not enforce

**Found by** developers. Each failed once, on loaded cores. None showed a fault in the product.

## A restarted replica votes again (`tests/hub/test_confirmation_store.py`)

The load and the rewritten catching up were wrong guesses: the clock is simulated, and in 252 runs the replica voted within 0.063 s of
its 1 s. But the keeper's back-off is not seeded, and the test's wall clock stands at 0, so two writers can tie for a number. In one run
they tied three times, and had written nothing in the half second that the test allowed. With the same random draws 0.5.0 fails too.
Real hubs take their numbers from the time in microseconds. The test now waits for both writers' first writes before the restart.

## A slow calibration (`tests/faults/test_recalibration.py`)

On busy cores the "quick" calibration of 500 cases took 7.5 s, and the "slow" one of 300 took 7.3 s. Both were acknowledged, in the order
that the test did not expect. It now checks that the change is kept in either order, and races again with a slower one until that ends last.

## A burst of orders (`tests/faults/test_orders.py`)

A hub that is starved of CPU sheds load, as it should, and the test shared its cores with others. Two copies of it and two of 0.5.0's
ran at once on three busy cores, and all failed. After about three minutes, these hubs had refused 1,538 and 2,368 requests as `overloaded`,
and 0.5.0's 2,386 and 1,319. These also turned away 2 and 4 of the 1,500 orders' connections for want of time, and 0.5.0's none.
How much of the shedding the orders themselves cause was not measured.

The test is unchanged, but now runs in the `large` lane, on cores of its own, like the other floods. **Cost.** It is skipped on under 8 cores.
