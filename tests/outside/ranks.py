"""The highest rank that docs/guarantees.md allows each epoch. No share is read from a record."""

import math

import rule
from rig import BUDGET

FEWEST_FOR_A_CHOICE, FEWEST_FOR_ALL_RAMPS = 199, 1000
CASES_FOR_STEPS = 64
PARTS_FOR_STEPS = 40  # of a ramp's 26th. The ramps leave a 52nd, and steps add 20 choices.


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

    def highest(self, epoch, questions, rare=False, twentieths=None, changes=None):
        """By default for the changes that its record owns to. `fewest_changes` checks those."""
        history = self.history
        has_floor = history.records[epoch].get("guide") == "used" and not rare
        twentieths = twentieths or (4 if has_floor else 1)
        changes = history.records[epoch].get("rescored", 0) if changes is None else changes
        parts = self.parts(epoch) if self.keeps_ramp(epoch, questions) else 1
        parts *= math.ceil(2.65 * changes**1.5) or 1
        honest = len(history.members(epoch)) - BUDGET
        left_out = history.chosen_mutes(epoch) + len(history.discounted(epoch, rare))
        left_out += len(history.left_behind(epoch)) + len(history.voteless(epoch, rare))
        left_out += len(history.suspended(epoch) - history.muted(epoch) - history.discounted(epoch))
        if history.steps(epoch, rare):
            questions, parts = questions - CASES_FOR_STEPS, parts * PARTS_FOR_STEPS
        paid = rule.highest_paid_rank(questions, honest, left_out, parts, twentieths)
        if rare and changes and not paid:
            return min(self.highest(epoch, questions, rare, twentieths, changes=0), 1)
        return paid

    def changed_members(self, before, after):
        """Those that joined, left, have another scorer, or were down and have been scored."""
        rows = [
            {each["name"]: [each, each["name"] in self.history.unscored(record["number"])]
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
        counts, tried, since = {}, 0, 0  # going back to an earlier calibration leaves `tried`
        keys = {n: (e["calibration_digest"], str(e["members"])) for n, e in records.items()}
        fewest = {}
        for number, record in sorted(records.items()):
            parent = records.get(record["parent"])
            if not parent or number in watched:
                tried, since, counts[keys[number]] = 0, number, 0
            elif keys[number] not in counts:
                changed = len(self.changed_members(parent, record))
                tried += 1 if 2 * changed > len(record["members"]) else changed
                if not history.has_same_cases(number):
                    tried, since = 0, number
                nights = sum(since <= e["epoch"] < number for e in history.events["bad night"])
                counts[keys[number]] = tried + nights
            fewest[number] = counts[keys[number]]
        return fewest
