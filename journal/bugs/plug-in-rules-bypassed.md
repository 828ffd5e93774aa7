# A plug-in's own privacy rules were bypassed

**Found by** the tester of clients and connectors.

**How it showed.** A plug-in overrode `score` to withhold a condition, and the condition left the node with 831 of 1,024. And
`PrivacyFloor` let out a word of three patients, whose ids were spelt in five ways.

**Causes.** The node called an inherited `score_batch`, though it already guarded against an inherited `for_catalogue`.
`PrivacyFloor` compared ids as written, where the index compares them loosely.

**Fix.** One test decides for both shortcuts, and `PrivacyFloor` compares ids as the index does.

**Tests.** `test_a_plug_in_is_not_bypassed_by_the_score_batch_that_it_inherits` in `tests/node/test_catalogues.py`, and
`test_respellings_of_one_id_are_one_patient` in `tests/node/test_plugins.py`.

**Cost.** Such a plug-in is asked one question at a time. Its scores may change, so it needs a calibration.
