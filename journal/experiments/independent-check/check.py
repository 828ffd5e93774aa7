"""Usage: check.py FOLDER. Check a record, then show that each check fails on a doctored copy."""

import contextlib
import sys
from collections import Counter
from pathlib import Path

import checks
import rule
from history import History, texts


def doctorings(history):
    """For each check: the (dictionary, key, false value) edits that it must notice."""
    events, last = history.events, history.answered[-1]["answer"]
    sound = [call for call in history.traced if history.within_budget(call)]
    sampled = next(call for call in checks.sample(history) if len(texts(call)) > 1)
    kept, offered = sampled["answer"]["answers"], sampled["answer"]["trace"]["candidates"]
    extra = {"text": next(text for text in offered if text not in texts(sampled))}
    refused = next(c for c in history.calls if len(c["silent"]) > 8 and "problem" in c)
    short = next(c for c in history.answered if c["silent"] - set(c["answer"]["muted"]))
    library = [call for call in history.answered if call["way"] == "async"]
    plain = [call for call in history.answered if call["way"] == "plain"]
    acknowledged, older = history.acknowledged[-1], sorted(history.records)[-2]
    support = sound[-1]["answer"]["trace"]["support"]
    honest = next(name for name in support if name not in history.liars)
    record, first = history.records[last["epoch"]], history.records[min(history.records)]
    window = events["window"][0]
    early = [call for call in library if window["since"] < call["sent"] < window["at"]]
    return {
        checks.p1_coverage: [[(c["answer"], "answers", []) for c in history.answered[::15]]],
        checks.p1_honest_set_is_contained: [[(c["answer"], "answers", []) for c in sound[:3]]],
        checks.p1_epoch_settings: [[(record, "rank", record["rank"] + 1)]],
        checks.p2_refusal: [[(refused, "answer", last)]],
        checks.p2_missing_is_true: [[(short["answer"], "missing", [])]],
        checks.p2_errors_are_explicit: [[(refused, "status", 500)]],
        checks.p3_on_a_majority: [[(acknowledged, "disks", acknowledged["disks"][:1])]],
        checks.p3_never_changes: [
            [(events["copy"][-1], "calibration", "another")],
            [(events["copy"][-1], "record", None)],
        ],
        checks.p3_holds_what_was_sent: [
            [(acknowledged, "chosen", acknowledged["chosen"][1:])],
            [(history.records, 10**6, first)],
        ],
        checks.p4_order: [[(plain[-1]["answer"], "epoch", older)]],
        checks.p4_library_never_goes_back: [[(library[-1]["answer"], "epoch", older)]],
        checks.p4_answer_fits_its_epoch: [[(last, "muted", [*last["muted"], honest])]],
        checks.honest_scores_never_change: [
            [(support, honest, [support[honest][0] + 1, *support[honest][1:]])]
        ],
        checks.p5_sets_are_the_rule: [
            [(sampled["answer"], "answers", false), (vars(history), "traced", [sampled])]
            for false in (kept[:-1], [*kept, extra], kept[::-1])
        ],
        checks.p5_replicas_agree: [
            [(events["explained"][0], "texts", ["another"])],
            [(events["view"][-1], "table", "another")],
        ],
        checks.audit_holds_answers: [
            [(next(e for e in events["audit"] if e["same"]), "same", False)]
        ],
        checks.service_goes_on: [
            [(call, "answer", None) for call in early[::20]],
            [(events["settle"][-1], "settled", False)],
        ],
        checks.load_was_on_time: [[(call, "due", 0) for call in history.calls[::50]]],
        checks.operators_get_the_documented_outcome: [
            [(events["calibration"][0], "acknowledged", False)],
            [(events["expect"][-1], "got", 200)],
        ],
    }


@contextlib.contextmanager
def doctored(edits):
    originals = [(place, dict(place)) for place, _, _ in edits]
    for place, key, value in edits:
        if key == "answer" and value is None:
            del place[key]
        else:
            place[key] = value
    yield
    for place, original in originals:
        place.clear()
        place.update(original)


def main(folder):
    history, failed = History(folder), False
    print(rule.compare_with_every_group(), checks.totals(history), sep="\n")
    for check, forgeries in doctorings(history).items():
        seen, caught = Counter(), 0
        violations = list(check(history, seen))
        for edits in forgeries:
            with doctored(edits):
                caught += any(found not in violations for found in check(history, Counter()))
        passed = seen and not violations and caught == len(forgeries)
        failed = failed or not passed
        print(
            f"{'pass' if passed else 'FAIL'} {check.__name__}: {len(violations)} violations, "
            f"{caught}/{len(forgeries)} forgeries caught. {dict(seen)}",
            flush=True,
        )
        for violation in violations[:4]:
            print("    ", str(violation)[:900])
    return failed


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
