# On sparse hospitals, hubs chose a ramp under which three stalled nodes filled every set

**Found by** an engineer who was measuring sets on `examples/rare_workload.py`.

**How it showed.** With 40 hospitals of 25,000 notes, after liars had calibrated zeros, sets held 11 of 1,000 with nobody missing, and all 1,000 with three nodes stalled.
Other ramps would have given about 70 and 150. No promise broke, but most questions meet a stall.

**Cause.** Where every attack passes half of the candidates, the attack decides nothing. The ramp's choice then counted a full set under stalls as only half of the candidates,
which a small calm size outweighed. The discount's choice never looked at stalls.

**Fix.** Both weigh the stalled size by `harm_of_stalls`, in which a size counts up to twice once it is past half. The same scores now give 46, 174, and 207 under the attack.
Where stalls fill the sets under every ramp, the calm size still decides. So it does in consortia of under 20, where few questions meet a stall.

**Cost.** In such a consortium, calm sets are four times as large. CLINC150's went from 40 to 93, as its stalled ones went from all 150 to 98. Each option of the discount takes one more estimate.

**Test.** `tests/hub/muting/test_sparse_hospitals.py`, for the ramp and for the discount. My first three made-up consortia did not show the bug, since a cap gave them the best of both sizes. So the test offers only two steps.
