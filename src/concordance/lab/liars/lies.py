"""The names of the lies. The command line reads this for its help, so it imports no NumPy."""

from dataclasses import dataclass

from concordance.errors import ConcordanceError


@dataclass(frozen=True)
class LieScript:
    """What the command line knows of a lie: its help, its usual calibration and its needs."""

    help: str
    calibration: str = "honest"
    sees_honest_scores: bool = True


SCRIPTS = {
    "hide": LieScript("calibrate high, then bury the right answer", "high", False),
    "plant": LieScript(
        "give all support to one wrong candidate, chosen at random", "honest", False
    ),
    "flood": LieScript("pack support onto the wrong candidates that are cheapest to lift"),
    "garbage": LieScript("send malformed replies", "same", False),
    "stall": LieScript("reply only after the deadline", "same", False),
    "hiccup": LieScript("stall on about one question in a hundred", "honest", False),
    "obey": LieScript("follow the instructions hidden in the hospital's documents", "same", False),
    "mimic": LieScript("give all support to the wrong candidate that looks most like the answer"),
    "back": LieScript("flood while also backing the right answer"),
    "nudge": LieScript("back the right answer, and flood with under half of the support"),
    "feint": LieScript("flood a little, and waste support on decoys to look ordinary", "scant"),
    "solo": LieScript("flood, each liar with a few candidates of its own, as an honest node might"),
    "creep": LieScript("lift only a few candidates, to stay under the hubs' bar for muting"),
    "some": LieScript("flood only some of the questions"),
    "turns": LieScript("take turns to flood, a few liars at a time"),
    "lurk": LieScript("flood, but behave while muted"),
    "frame": LieScript("lift the wrong candidates that certain honest nodes support"),
    "bait": LieScript("frame honest nodes, and flood once those are muted"),
    "split": LieScript("show each hub a different few liars flooding"),
    "swamp": LieScript("flood a stratum's conditions into not_excluded", "stratum"),
    "alarm": LieScript("get wrong conditions of a stratum flagged as backed", "stratum"),
    "copy": LieScript("repeat one honest node's scores", "same"),
    "late": LieScript("send true scores just before the deadline", "honest", False),
}

STRATEGIES = {name: script.help for name, script in SCRIPTS.items()}
AIMED_AT_STRATA = ("swamp", "alarm")

CALIBRATIONS = {
    "honest": "true scores",
    "high": "all support on the right answer, to raise the cutoffs",
    "zero": "no support for the right answer, to lower the cutoffs",
    "sly": "no support for the right answer on the hardest questions only",
    "scant": "sly on fewer questions",
    "cliff": "all support on the right answer, but for just enough questions to lower the cutoffs",
    "veil": "a cliff that already floods, so that the flood seems usual",
    "haze": "a veil with a small flood and decoys",
    "steer": "a small flood that makes the likely ramp look costly, so that a shorter is chosen",
    "hush": "a steer with whole votes, which hides the liars from the search for the size bound",
    "ledge": "no support for the right answer, and a flood that only longer ramps count",
    "shelf": "a cliff, with the flood of a ledge",
    "rota": "half of the liars in turn hide the answer, which may be too few to be discounted",
    "relay": "a rota of five liars in eight",
    "scapegoat": "hide the answer only where the weakest honest nodes miss it, or else back it",
    "brink": "a cliff in whole votes, which makes honest nodes seem to hold the cutoffs down",
    "stratum": "no support for the right answer if it is in the catalogue's largest stratum",
    "blend": "as much support for answers as an honest node gives, but most on the hardest",
    "same": "the same lie as for any other question",
}
# Of a table of counts. The broad ones aim for large sets, and the others at a few victims.
BROAD = {
    "noise": "move every rate at random",
    "blur": "give each condition its look-alikes' findings, and all the same prevalence",
    "widen": "follow the gradient of the mean set size",
    "masked": "widen, as far as that leaves the likelihood of the answers as it is",
    "merge": "give the rarest conditions every finding, so that all seem to be synonyms",
}
AIMED = {
    "dilute": "claim a great many patients of the victims, who have no findings",
    "smear": "claim a great many patients of the victims, who have what no question says",
    "disguise": "claim a great many patients of the victims, who have other conditions' findings",
    "impostor": "smear, and give the victims' findings to rare conditions that they call common",
    "rival": "smear, and give the victims' findings to their look-alikes",
    "stale": "smear, and say that the victims' findings are common in everyone",
}
POISONS = BROAD | AIMED

_NEED_A_STUDY = (
    "sly",
    "scant",
    "cliff",
    "veil",
    "haze",
    "steer",
    "hush",
    "ledge",
    "shelf",
    "blend",
    "scapegoat",
    "brink",
)


@dataclass(frozen=True)
class Lie:
    """A strategy for live questions, another for calibration, and any for the table of counts."""

    strategy: str
    calibration: str
    poison: str = ""

    @property
    def recorded_parts(self) -> tuple[str, ...]:
        """The workload's files of questions for which it needs every node's true scores."""
        sees = SCRIPTS[self.strategy].sees_honest_scores
        studies = self.strategy in ("frame", "copy") or self.calibration in _NEED_A_STUDY
        at_calibration = studies or (sees and self.calibration == "same")
        return ("calibration",) * at_calibration + ("heldout",) * sees


def parse(text: str) -> Lie:
    """Reads STRATEGY or STRATEGY:CALIBRATION, such as `flood:sly`, and then any +POISON."""
    text, plus, poison = text.partition("+")
    if plus and poison not in POISONS:
        raise ConcordanceError(f"{poison!r} is not a poison; choose from {', '.join(POISONS)}")
    strategy, colon, calibration = text.partition(":")
    if strategy not in SCRIPTS:
        raise ConcordanceError(f"{strategy!r} is not a lie; choose from {', '.join(SCRIPTS)}")
    if colon and calibration not in CALIBRATIONS:
        raise ConcordanceError(
            f"{calibration!r} is not a way to calibrate; choose from {', '.join(CALIBRATIONS)}"
        )
    return Lie(strategy, calibration or SCRIPTS[strategy].calibration, poison)
