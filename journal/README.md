# The journal

Each file records one design decision: the problem, the options that were tried, and why one was chosen.
Its figures are from the time of that decision. [results.md](../docs/results.md) has the latest, and
[experiments/](experiments) has the code of the options that lost.

[bugs/](bugs) has a file for each bug: how it showed, its cause, its fix, its test and its cost.
[The final list](final-list.md) gives the verdicts of 0.4.0, and [test-reviews.md](test-reviews.md) a second reader's on the tests that were changed last.
[What the fixes of 0.6.0 cost](cost-of-the-fixes.md) times them together.

## The rule

- [The rule](rule.md)
- [Votes: cap each node's support, and choose the cap](votes.md)
- [Whole votes: one rule for silence](whole-votes.md)
- [The cap's choice, once a missing node is a whole vote](cap-choice.md)
- [Levels and a ramp](levels.md)
- [The ramp's choice](ramp-choice.md)
- [Where an attack's size comes from, and the discount](discount.md)
- [A step for each node](node-steps.md)
- [The guide: ask the nodes about single words](guide.md)
- [The shared model as the guide: on the hubs, with a floor](shared-guide.md)
- [The shared model's mathematics, and what poisons do to it](shared-model.md)
- [A second reading of the shared model: a slow clock, and tables aimed at memory](shared-model-second-reading.md)
- [Smaller sets, and who is missed](smaller-sets.md)
- [The guide at 5,000 conditions](many-conditions.md)
- [A second reading of the guide: shown cases that counted as secret](guide-second-reading.md)
- [The exact method](exact-method.md)
- [Growing past the table](growth.md)
- [Planes under a ramp](planes.md)
- [250 nodes on one machine](national-run.md)
- [The national target, checked](national-check.md)
- [A muting's trial gives way](trials-give-way.md)
- [Naming a whole stratum](brief-answers.md)
- [The order within a set](order.md)
- [Cohorts: which questions share cutoffs](cohorts.md)
- [A question's length, in the words that are scored](scored-lengths.md)
- [Which list lengths a calibration vouches for](list-lengths.md)
- [Open epochs](open-epochs.md)
- [Which labelled cases count](labelled-cases.md)
- [The first cases, and keeping them](first-cases.md)
- [Confirmed diagnoses](confirmations.md)
- [Only real questions prove coverage](proof-from-real-questions.md)
- [Lasting ids for cases](case-ids.md)
- [Every removal on every node](removal-pages.md)
- [An edition says where its conditions come from](edition-origins.md)
- [Confirmed patients whom hospitals have since indexed](indexed-patients.md)
- [A shorter list within each set, and groups](shorter-list.md)

## Liars and muting

- [The adversary](adversary.md)
- [Attacks on the cap](vote-attacks.md)
- [Attacks in an open epoch](open-attacks.md)
- [Muting: keeping sets small while 8 nodes lie](muting.md)
- [Muting by a forecast from a secret fifth](muting-forecast.md)
- [What automatic muting earns, under whole votes](what-muting-earns.md)
- [Trials of a muting that never pays](muting-trials.md)

## Slow hospitals and load

[Whole votes](whole-votes.md) have replaced the designs of the first three.

- [Silence in the rule: spare places, and a full unit for unfinished nodes](silence.md)
- [Absence must not follow earlier questions](absence.md)
- [Waiting for slow nodes, and shedding load](waiting.md)
- [Waiting only while it helps](waiting-for-the-set.md)
- [One queue for a hub's own time](one-queue.md), and [holding the peak](holding-the-peak.md)
- [A hub's other cores, and a flood's excess](helpers.md)
- [The audit's native writer](audit-writer.md)
- [How many questions go in one call](batch-sizes.md)
- [A client that queues, and leaves a slow hub](client-backlog.md)
- [Load must not spend the budget](overload.md)
- [Sharing the nodes' time between tokens](sharing-nodes.md), and [a flood of plug-ins](plug-in-floods.md)
- [Charging for time](charging-for-time.md)
- [How fast a calibration asks](calibration-pace.md)
- [`status` shows a scorer that fails every question](failing-scorers.md)

## Scoring and privacy

- [Each fit sets its own constants](own-recipe.md)
- [The default scorer: search, profiles, or both](scorer.md)
- [The fitted scorer: a model for each catalogue, within the privacy rules](fitted-scorer.md)
- [Second designs for the fitted scorer](refitting.md)
- [The counted scorer: synonyms, look-alikes, and no descent](counted-scorer.md)
- [A better scorer with nothing shared](unshared-scorer.md)
- [A hospital's table of counts](tables.md)
- [Fillers and the floor](fillers-and-the-floor.md)
- [The scorer on text that it was not tuned for](scorer-workloads.md)
- [Snoopers on a fitted model](fitted-snoopers.md)
- [Snapshots of format 2](snapshot-migration.md)
- [A sentence model as a scorer](model-scorer.md)
- [Models see profiles, and never notes](ready-scorer.md)
- [An attempt to break the model scorer](breaking-the-model-scorer.md)
- [A noisy node pays for what its noise can hide](noisy-models.md)
- [The privacy floor: counting patients is not enough](privacy.md)
- [A condition's names pass the floor one by one](names-and-the-floor.md)
- [Refusing what identifies a patient](identifiers.md)
- [Any `Name` field is refused](name-fields.md)
- [A phrase under the floor, and the time of a reply](phrase-times.md)
- [`doctor` plants patients](planted-patients.md)
- [Reading clinical text](reading.md)
- [Reading a question once, into findings](findings.md)
- [A clause is read wholly, or flagged](clauses.md)
- [Reading values as high, low or normal](values.md)
- [A vocabulary that rewords the question](vocabulary.md)
- [Trying vocabularies, Phenopackets and values as a user](trying-codes-and-values.md)
- [Layouts that can mean two things](settled-layouts.md)
- [Reading hospitals' own exports](exports.md)
- [Who a note is about, and which copy stands](export-identity.md)
- [Who a patient is, without guessing](who-a-patient-is.md)
- [One file of exclusions](exclusions-file.md)
- [Code systems, and when words may stand in for a code](code-systems.md)
- [The search index: tantivy, impact order, or shuffled postings](search-index.md)
- [Searching reference documents](reference-documents.md)
- [The scorer's weighting](weighting.md)
- [What a node serves while things change under it](node-changes.md)
- [Lists with no catalogue](lists.md)
- [Slips, short forms and a cleaner lexicon](slips.md)
- [A blend or temperature that the hub chooses](blends.md)
- [A hospital of 25 million notes](huge-hospitals.md)
- [Synonyms that pass the floor](vouched-synonyms.md)

## Epochs and standing orders

- [The epoch protocol](epoch-protocol.md)
- [A bridge between epochs](bridges.md)
- [Services: several records under one number](services.md)
- [One writer for epochs](one-writer.md)
- [Standing orders get a majority](standing-orders.md)
- [A ledger for orders and confirmations](ledger.md)
- [Restrictions that have no majority](holds.md)
- [A ledger that forgets its entries](compacting-the-ledger.md)
- [Nodes remember, and backups are written once](nodes-remember.md)
- [Views: two sound replicas are enough](views.md)
- [Going on when more than the budget are gone](gone-for-good.md)
- [Suspending members that stay dark](suspension.md)
- [A reserve for restarted nodes](reserve.md)
- [Scoring one hospital alone, and holding back a bad night](one-row-alone.md)
- [Two things kept outside the epoch protocol](replays-and-orders.md)
- [One signed statement of who the replicas are](one-statement.md)
- [Moving a hub](moving-hubs.md)
- [Answering-only hubs](answering-hubs.md)
- [The audit record on a full disk](audit-disk.md)
- [Keeping who asked, and what came back](audit-summaries.md)
- [The audit record as a journal that hubs push](audit-journal.md)
- [One lost disk loses nothing](one-lost-disk.md)
- [A long history, in segments](segments.md)
- [Expiry and the archive](expiry-and-the-archive.md)
- [A second reading of segments](segments-second-reading.md)
- [A disk that hangs](hung-disks.md)
- [Erasing text from a disk](erasing-from-disk.md)
- [Which confirmations expire](expiring-confirmations.md)
- [What a long history slows](long-history.md)
- [An upgrade that was held back, and what a dropped try costs](dropped-tries.md)
- [Slow nodes, resets and lost tries: what the rank did not pay for](every-try-counts.md)

## Networks and callers

- [Our frames against gRPC streams](transport.md)
- [Dialling through real networks, and the end of a certificate](dialling.md)
- [The hub's HTTP server: a small protocol of our own](http-server.md)
- [The client's HTTP library: aiohttp, under both clients](http-library.md)
- [Hedging: a probe, not a timer](hedging.md)
- [The client behind firewalls and proxies](client-networks.md)
- [The client counts replies itself](counting-replies.md)
- [The examples for integrators](integrations.md)
- [An agent's tools, a chart and a dashboard](agents-and-charts.md)
- [A card claims the guarantee only for its own wording](cds-wording.md)
- [Naming the clinician who asked](sign-on.md)
- [The page, when its hub dies](page-failover.md)
- [The page's confirmations are a state machine, and the hubs say what is stored](page-confirmations.md)
- [Pasted lists: exact names first, and a question where the layout is ambiguous](page-lists.md)
- [A pasted list is a table](pasted-table.md)
- [The reading on the page, and charts as findings](reading-on-the-page.md)
- [Telling a clinician that a question resembles nothing](resemblance.md)
- [Provisioning: plain files, and the same steps for tests](provisioning.md)
- [CDS Hooks as a command, and files of questions](cds-command.md)
- [Joining by invitation](invitations.md)
- [One command for a hospital, and one for the operator](one-command.md)
- [A role that only reads, and one screen](operators-screen.md)
- [Reasons that liars can't write](reasons.md)
- [What to check next, and what must not be missed](checks.md)

## Speed

- [The baseline](baseline.md)
- [Where a hub's core goes](hub-speed.md)
- [One path for a question](question-path.md)
- [What a hub spends around each answer](way-in.md)
- [The way to the nodes and back](way-to-the-nodes.md)
- [Building tables beside live answers](table-builds.md)
- [A hub on several cores](hub-cores.md)
- [Where forty nodes' processor time goes](node-speed.md)
- [What a node spends on each waking](node-wakes.md)
- [A node repeats itself natively](habits.md)
- [What makes the slowest answers](the-tail.md)
- [A thread for the nodes' links, and what sets the wait](pump.md)
- [A second reading of the pump: dripped bytes, and links that were not freed](pump-second-reading.md)
- [The starved hub again, and a collapse on slow hosts](bugs/starved-hub-again.md)
- [A hospital's own record](node-record.md)
- [Where a large calibration's time goes](calibration-time.md)
- [One hospital indexed four times slower than another](slow-forms.md)
- [On separate machines](separate-machines.md)
- [How `bench` and `evaluate` load a cluster](load-method.md)
- [What only more machines can answer](many-machines.md)
- [The main job before the native links](main-job-at-57d1ed47.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The national target, checked](national-check.md)
- [Each node at its own pace](own-pace.md)
- [Where the time goes with 80 million notes](eighty-million-notes.md)
- [250 hospitals at the limit](national-limits.md)
- [Weighing a wait against what it is likely to gain](likely-gain.md)
- [The bytes of the replies](reply-bytes.md)
- [A hub's loop with 250 nodes](hub-loop.md)
- [A calibration's scoring, on the hub's loop](scoring-on-the-loop.md)
- [Coming back from a power cut](coming-back.md)
- [Floods beside writes](floods-beside-writes.md)

## Testing and layout

- [Testing the promises on real processes](fault-testing.md)
- [Testing P6 under chaos](chaos-slack.md)
- [Whole consortia under one seed](simulation.md)
- [An independent check of the promises](independent-check.md), and its verdicts on [0.6.0](promises-checked.md) and [0.7.0](promises-checked-070.md)
- [Where the manual promises less than the brief](less-than-the-brief.md)
- [A second reading of the bridge and of readiness](bridge-second-reading.md)
- [Second attempts at wrong answers](second-attempts.md)
- [A second reading of the arguments that a fault has no fix](no-fix-arguments.md)
- [A second reading of restores and the nodes' memory](restores-second-reading.md)
- [A second reading of unproven epochs and cohorts](proof-second-reading.md)
- [A second reading of deposits, refills and the planted bugs](audit-second-reading.md)
- [A second reading of findings, charts, pasted lists and saved exclusions](reading-second-reading.md)
- [A second reading of what the other readers left or changed](last-second-reading.md)
- [A second reading of bridges across editions, restored numbers and seven arguments](editions-second-reading.md)
- [Leads on the labelled cases, and what became of each](leads-cases.md)
- [Leads on the rule, and its sizes](leads-rule.md)
- [Leads on stored data, invitations and holds](leads-saved.md)
- [An attempt to break whole votes](breaking-whole-votes.md)
- [Trying to break the ledger](breaking-the-ledger.md)
- [Trying to break the holds, the batch and the counted scorer](breaking-holds-and-synonyms.md)
- [Breaking the audit record, the exclusions and the case ids](breaking-records-and-cases.md)
- [Running the tests in lanes](test-lanes.md)
- [A second reading of the tests that moved or changed](moved-tests-second-reading.md)
- [Making the loosened tests strict again](strict-again.md)
- [End to end: 43 processes under attack](end-to-end.md)
- [The test cluster: knowing its processes, its ports and when it is ready](test-cluster.md)
- [Synthetic data that stays hard](synthetic-data.md)
- [Reading the hub and the node against what they rely on](code-review.md)
- [The hub's layout](hub-layout.md)
- [Tracing that shows nothing of a patient](tracing.md)
- [Splitting the lab](lab-layout.md)
- [A manual with one page for each reader](manual.md)
- [An attempt to break invitations, the node's short path and the users' tools](breaking-invitations-and-the-node.md)
- [Trying to break the model for lists, numbered tries, steps and renewals](breaking-lists-tries-and-renewals.md)
- [A second reading of the discount, noisy nodes, the calibration's pace and the links' TLS](discount-noise-pace-links.md)
