# Provisioning: plain files, and the same steps for tests

**The test cluster is made by the real steps**: found, request, sign. Writing its files directly would
be shorter, but then only one test would touch the kits that users get. For the same reason a test runs
the shell blocks of `docs/operator.md` as they stand.

**A kit is plain files, copied by hand.** The other design was one signed bundle and a `node join`
command. It adds a stored format and a command, and saves copying three public files. With plain files,
renewal is one `scp` of a certificate for the same key, and needs nothing from the hospital first.

**Signing takes only the name and the key from a request.** A hospital that could ask for the unit `hub`
could join the majority protocol. One that could ask for another's name would hold two seats, so a known
name with a new key needs `--new-key`. Node certificates are for client authentication only, because
clients trust the same authority for HTTPS.

**The authority keeps a ledger.** Hubs revoke by serial number, and renewal leaves the older certificates
for a key valid. Revoking only the one in use would let a thief return with last year's, and a routine
renewal would sign the stolen key again. So `member revoke` revokes all that the ledger holds, and that
key is never signed again. A revocation list inside TLS was the other option. It would have to be copied
to every hub, and it expires, while the hubs already pass orders among themselves.

**`doctor` shakes hands but says no hello.** A hub keeps one link for each name, so a doctor that dialled
as the node does would cut the running node off. It reads the hub's hello and leaves. This showed that
the hub checked revocation only after the peer's hello, so a revoked hospital would have been told that
all was well. The check now comes first. That move hid the reason from `status` when a node was revoked
between two links, which the revocation test caught by a race. It now restarts a hub to force that case.

## A wrong guess: the default synthetic data would do for a rehearsal

The manual's test first failed at `calibrate`, with a smallest cutoff of zero. Test clusters have a
privacy floor of 1 patient and real nodes have 5, and no other test had calibrated real nodes' defaults
on so few hospitals. Seven hospitals, budget 1, 2,500 questions, one trial calibration each:

| Notes in each hospital | 4,000 | 10,000 | 20,000 | 50,000 |
|---|---|---|---|---|
| Smallest cutoff | 0 | 0 | 280 | 368 |
| Expected set size | 50 | 50 | 3.0 | 2.5 |

The refusal was right, and named the remedy. The manual and its test now use 20,000.

## Checked by hand

- `demo --small` ran from a wheel and from a local git URL, each in a fresh environment, with the
  checkout deleted.
- A Prometheus server loaded `deploy/prometheus.yml`, changed to scrape a test cluster over HTTP, and
  evaluated all 11 rules. With two nodes missing and a hub dead, the four expected alerts went pending.
- The systemd units pass `systemd-analyze verify`, but for the absent program. They were not run.
