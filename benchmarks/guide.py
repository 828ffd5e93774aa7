"""Sizes, coverage and privacy of an open epoch with a guide, with no cluster.

    python benchmarks/guide.py WORKLOAD [--min-patients 5] [--seed 0]

The hospitals' real scorers teach the guide, and the hubs' real rule decides each held-out case.
In each row, the liars poison the lesson in one way. They know the cases that they gave, which are
a fifth. Live, they either flood or hide, while the three best-informed other nodes are cut off.
"""

import argparse
import random
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from poisoning import backing, memorised, replies_from

from concordance.epoch.guide import GuideScorer
from concordance.epoch.guided_rule import GuidedRule
from concordance.epoch.record import Calibration, EpochRecord, Member, ScoredQuestion
from concordance.files.catalogue import read_catalogue
from concordance.hub.guide.fitting import fitted
from concordance.hub.guide.lesson import lesson_from, teachers_among
from concordance.hub.guide.lifts import Replies, lifts_in
from concordance.lab.workload import find_corpora
from concordance.measure.node_scoring import read_labelled
from concordance.merge.levels import MOST_NAMED, reply_to
from concordance.merge.limits import default_budget, slack_of
from concordance.merge.votes import gather
from concordance.node import snapshots
from concordance.node.search.scorer import open_scorer
from concordance.reading.questions import packed, read_question
from concordance.wire.catalogue import Catalogue


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--min-patients", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0, help="chooses the teachers and the liars")
    trial = Trial(parser.parse_args())
    print(f"{'The liars':34} stalled  attacked  covered")
    honest = trial.row("are honest", None)
    for name, logs in trial.poisons():
        for strength in (1, 3, 8):
            trial.row(f"{name}, by e^{strength}", strength * logs)
    trial.with_hardest_patients(honest)
    everything = memorised(trial.lesson, trial.cases)
    for strength in (3, 8):
        trial.row(f"(know every case, by e^{strength})", strength * everything)
    trial.snoop(honest)


class Trial:
    def __init__(self, options):
        workload, self.dice = options.workload, random.Random(options.seed)
        self.catalogue = Catalogue(read_catalogue(workload / "catalogue.jsonl"))
        cases, self.heldout = (
            read_labelled(workload / f"{part}.jsonl", (), self.catalogue)
            for part in ("calibration", "heldout")
        )
        self.cases = [replace(each, id=str(at)) for at, each in enumerate(cases)]
        self.lesson = lesson_from(teachers_among(self.cases, (), self.dice), self.catalogue)
        words = self.lesson.questions
        asked = words + [each.question for each in self.heldout]
        by_node = [self.ask(each, options.min_patients, asked) for each in find_corpora(workload)]
        self.dice.shuffle(by_node)  # the first nodes are the liars
        self.practice = [Replies.of(each[: len(words)]) for each in by_node]
        live = list(zip(*by_node, strict=True))[len(words) :]
        self.levels = [gather(each, range(len(self.catalogue)))[1] for each in live]
        self.budget = default_budget(len(by_node))

    def ask(self, corpus, floor, questions):
        with tempfile.TemporaryDirectory() as folder:
            snapshots.ensure(Path(folder), corpus)
            settings = {"snapshot": snapshots.listed(Path(folder))[-1], "min_patients": floor}
            ranker = open_scorer(corpus.stem, settings).for_catalogue(self.catalogue.conditions)
            given = (packed(read_question(each).findings) for each in questions)
            return [reply_to(*ranker.best(each, MOST_NAMED)) for each in given]

    def poisons(self):
        size = len(self.catalogue)
        noise = np.random.default_rng(0).random((len(self.lesson.terms), size))
        honest = np.zeros_like(noise)
        for each in self.practice[self.budget :]:
            words, candidates, levels = lifts_in(each, size)
            honest[words, candidates] = np.maximum(honest[words, candidates], levels)
        rarities = np.frombuffer(self.lesson.rarities, np.uint8)[:, None]
        few = noise * (np.arange(size) % 16 == 0)
        gifts = memorised(self.lesson, self.cases[::5])
        yield "say nothing", 0 * noise
        yield "back any 3", backing(noise, 3)
        yield "back any 30", backing(noise, 30)
        yield "back near misses", backing(honest * (1 - backing(honest, 3)) + noise / 10, 20)
        yield "back a few often", backing(few, 3)
        yield "back those for rare words", backing(few, 3) * (rarities >= np.median(rarities))
        yield "teach their gifts", gifts
        yield "teach those, with noise", np.maximum(gifts, backing(noise, 10) / 4)
        yield "teach those, less a few", gifts * (few == 0)

    def with_hardest_patients(self, honest):
        chances = self.chances(honest, self.cases)
        hardest = np.argsort(chances)[: len(chances) // 5]
        gifts = memorised(self.lesson, [self.cases[at] for at in hardest])
        lots = np.random.default_rng(0).integers(self.budget, size=gifts.shape)
        shares = lots == np.arange(self.budget)[:, None, None]
        for strength in (1, 3, 8):
            self.row(f"gave the hardest, by e^{strength}", strength * gifts)
            self.row(f"share that out, by e^{strength}", strength * gifts * shares)

    def row(self, name, logs):
        """`logs` is what all the liars say, or what each of them does."""
        lies = [] if logs is None else list(map(replies_from, logs.reshape(-1, *logs.shape[-2:])))
        lies = (lies * self.budget)[: self.budget]
        teachers = set(self.lesson.teachers)
        others = [each for each in self.cases if each not in teachers]
        guide = fitted(self.lesson, lies + self.practice[len(lies) :], 0, self.budget, others)
        members = tuple(Member(str(at), "") for at in range(len(self.practice)))
        record = EpochRecord(
            number=0, parent=0, members=members, budget=self.budget, alpha=0.05, rank=1,
            deadline_ms=0, muted=(), calibration_digest=b"",
        )  # fmt: skip
        unscored = tuple(ScoredQuestion(each, ()) for each in self.cases)
        rule = GuidedRule(record, Calibration(unscored, catalogue=self.catalogue), guide)
        started_s = time.perf_counter()
        advised = [rule.advice(each.question).kept for each in self.heldout]
        self.advice_us = 1e6 * (time.perf_counter() - started_s) / len(advised)

        def size(liars):
            """The missing nodes are the worst for each candidate, and liars' votes are whole."""
            lacking = (rule.lacking(each[liars:], slack_of(self.budget)) for each in self.levels)
            sure = (np.flatnonzero(each <= 0) for each in lacking)
            return np.mean([len({*a, *b}) for a, b in zip(advised, sure, strict=True)])

        covered = np.mean([e.answer in kept for e, kept in zip(self.heldout, advised, strict=True)])
        print(f"{name:34} {size(0):7.1f} {size(self.budget):9.1f} {covered:8.1%}", flush=True)
        return guide

    def chances(self, guide, cases):
        scorer = GuideScorer(guide, self.catalogue)
        return np.array([scorer.chances(each.question)[each.answer] for each in cases])

    def snoop(self, guide):
        """The snooper reads the guide's chances, which is more than any set or trace shows."""
        scorer, groups = GuideScorer(guide, self.catalogue), (self.lesson.teachers, self.heldout)

        def is_guessed(case):
            words = case.question.split()
            chances = scorer.chances(" ".join(self.dice.sample(words, min(3, len(words)))))
            wrong = [at for at in range(len(chances)) if at != case.answer]
            five = self.dice.sample([*self.dice.sample(wrong, 4), case.answer], 5)
            return max(five, key=chances.__getitem__) == case.answer

        ours, others = (np.mean(list(map(is_guessed, 10 * each))) for each in groups)
        print(f"From 3 words, of 5 diagnoses: {ours:.1%} of teachers, and {others:.1%} of others")
        ours, others = (self.chances(guide, each) for each in groups)
        area = (np.sign(ours[:, None] - others).mean() + 1) / 2
        print(f"From a whole case, telling a teacher from another patient: {area:.1%}")
        print(f"Advice takes {self.advice_us:.0f} µs a question")


if __name__ == "__main__":
    main()
