# A comorbidity became the main diagnosis

Suspected by the tester of clients, and reproduced. Every condition that an Encounter listed went before those that it did not list.
So a visit that listed only a comorbidity (`CM`) had that as its main diagnosis, and so did one whose comorbidity had the best rank.
A comorbidity now follows the visit's other conditions, unless it is also marked as a discharge diagnosis. It takes effect at the next
`node index`. The test is `test_a_comorbidity_never_goes_before_the_visits_other_conditions` in `tests/files/test_exports.py`.
