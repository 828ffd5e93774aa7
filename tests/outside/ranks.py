"""The highest rank that docs/guarantees.md allows each epoch. No share is read from a record."""

import math

import rule
from rig import BUDGET

FEWEST_FOR_A_CHOICE, FEWEST_FOR_ALL_RAMPS = 199, 1000
LEAST_RANK_LEFT, LEAST_OF_A_STRATUM = 0.92, 0.5  # or else a change counts as a new calibration


class Ranks:
    def __init__(self, history):
        self.history = history

    def parts(self, epoch):
        """Its ramp, and its use or not of a guide, have one of so many parts of the risk."""
        history, record = self.history, self.history.records[epoch]
        questions = len(history.cases(epoch, "cutoff"))
        has_no_cap = record["cap"] == 1 and not record.get("slope")
        if record["cap_is_fixed"] or questions < FEWEST_FOR_A_CHOICE:
            parts = 1
        elif not history.has_levels(epoch):
            parts = 2 if has_no_cap else 26
        elif questions < FEWEST_FOR_ALL_RAMPS:
            parts = 5
        else:
            parts = 4 if has_no_cap else 26
        may_be_guided = record.get("guide", "off") != "off" and "guide" in history.calibration(
            epoch
        )
        return parts * (2 if may_be_guided else 1)

    def keeps_ramp(self, epoch, questions):
        """Too few questions to pay for a choice have no cap."""
        is_fixed = self.history.records[epoch]["cap_is_fixed"]
        return is_fixed or rule.highest_paid_rank(questions, 0, 0, self.parts(epoch))

    def highest(self, epoch, questions, rare=False, twentieths=1, changes=None):
        """By default for the changes that its record owns to. `fewest_changes` checks those."""
        history = self.history
        changes = history.records[epoch].get("rescored", 0) if changes is None else changes
        parts = self.parts(epoch) if self.keeps_ramp(epoch, questions) else 1
        parts *= math.ceil(2.65 * changes**1.5) or 1
        honest = len(history.members(epoch)) - BUDGET
        left_out = history.chosen_mutes(epoch) + len(history.discounted(epoch, rare))
        return rule.highest_paid_rank(questions, honest, left_out, parts, twentieths)

    def may_start_afresh(self, epoch, changes):
        """Whether so many changes could cost this epoch too much of a rank.

        The docs don't say how the groups with nodes left out divide their risk, so the rank with
        any may be a little under the highest.
        """
        doubt = bool(self.history.chosen_mutes(epoch) or self.history.discounted(epoch))
        for rare, share in (False, LEAST_RANK_LEFT), (True, LEAST_OF_A_STRATUM):
            questions = self.history.answer_support(epoch, rare).shape[1]
            free, paying = (self.highest(epoch, questions, rare, changes=n) for n in (0, changes))
            if free and paying - doubt < share * free:
                return True
        return False

    def changed_members(self, before, after):
        """Those that joined, left, have another scorer, or were down and have been scored."""
        rows = [
            {each["name"]: [each, each["name"] in self.history.down(record["number"])]
             for each in record["members"]}
            for record in (before, after)
        ]  # fmt: skip
        return {name for name in rows[0] | rows[1] if rows[0].get(name) != rows[1].get(name)}

    def fewest_changes(self):
        """By epoch, the changes and dropped tries that it must pay for, from what the run did."""
        history, records = self.history, self.history.records
        commands = history.events["calibrate"]
        watched = [event["report"]["epoch"] for event in history.acknowledged]
        watched += [e["saved"] for e in commands if e["saved"] and not e["is_nightly"]]
        counts, tried = {}, 0  # going back to an earlier calibration leaves `tried` as it is
        for number, record in sorted(records.items()):
            if record["calibration_digest"] in counts:
                continue
            parent = records.get(record["parent"])
            if not parent or number in watched or not history.has_same_cases(number):
                tried = 0
            elif 2 * len(changed := self.changed_members(parent, record)) > len(record["members"]):
                is_a_night = any(event["saved"] == number for event in commands)
                tried = is_a_night * sum(
                    records[event["epoch"]]["calibration_digest"] == parent["calibration_digest"]
                    for event in history.events["bad night"]
                )
            else:
                tried += len(changed)
                if not record["rescored"] and self.may_start_afresh(record["parent"], tried):
                    tried = 0
            counts[record["calibration_digest"]] = tried
        return {number: counts[record["calibration_digest"]] for number, record in records.items()}
