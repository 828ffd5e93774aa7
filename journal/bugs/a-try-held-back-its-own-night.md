# A night was held back for the rank that it paid

`test_p4_every_node_rolls_over_to_a_new_snapshot_under_load[40-None]` failed once questions were read as findings, which changed the scores a little.
Every hospital had added 20 notes, and the hub told them to mend those.

Each unattended try lowers the rank, here from 4 to 3 of 300 cases. At that rank the last ramp's bound went from 17.4 to all 50 candidates. The ramp that
the hub chose instead gave calm sets of 8.2 for 2.9, and a bound of 10.9. Both counted as clearly worse, and so would every later night's.

A night whose rank has fallen is now taken if no hospital's support fell, and its bound is lower than the accepted one. My first rule left out the
rank. That also took a night that made calm sets eight times as large for no reason of the hub's, which `tests/hub/test_worsening.py` forbids.

That rule took only the first night. The next has the same rank and ramp, and is still measured against the operator's calibration, so it was held back.
A night is now also taken, on the same terms, if the last one was past the limit and this one is not clearly worse than that.
