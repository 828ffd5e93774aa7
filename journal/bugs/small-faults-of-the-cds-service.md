# Four small faults of the CDS service

**Found by** a tester of the core, who saw each once.

| Fault | Fix |
|---|---|
| With the file of used tokens lost and the EHR's clock 30 s ahead, a used token was taken again. | A new file takes no token that was issued within a minute of its making. |
| A `next` link was quoted anew, which breaks a signed one. | Its query is sent as it came. |
| A preliminary high result was asked beside its corrected, normal one. | For one sample and time, a later stage replaces one that was issued before it. My first fix ignored `issued`, and a tester had it drop a late growth. |
| A Patient other than `context.patientId` was asked about. | The card says so, and has no set. |

A fifth was that `"patient": null` has the tag of charts with a patient. I changed that and changed it back: null says that
the EHR has no such record, which cases can say too, and a second tag among them would end every card's guarantee.

The tests are in `tests/cds/`. **Cost.** A service refuses calls for the first minute of a new file, since nothing tells a
first start from a lost file.

## Two hosts under one `--url` stay open

Hosts share nothing but the hubs. Taking a token once would need a write to a majority of replicas for each chart, which
would end answering at a lone hub. A lease for one host would need a new standing order that an asking token may write.
A host that calls its own `--url` to find a twin is blind behind a sticky balancer. None of these was built.
