"""`calibrate --hold-out`: the cases that a calibration does without, and its evaluation on them."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from concordance.cli.commands.evaluate import check_report, evaluate
from concordance.cli.terminal import say, warn
from concordance.client.blocking import Client
from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.wire.api import LabelledQuestion

_NOTHING_PROVEN = (
    "No coverage is proven, so these figures say nothing of live questions. Until typed cases or "
    "confirmed diagnoses prove an epoch, hubs give no sets, and only leads to those who ask."
)


@dataclass(frozen=True)
class HeldOut:
    """The cases, and the files that they and their report go to."""

    cases: list[LabelledQuestion]
    path: Path
    report: Path | None

    def check(self) -> None:
        """Call it before the calibration. A file is replaced only if that loses none of it."""
        if not self.cases:
            raise ConcordanceError("the cases are too few to hold any out")
        if self.path.is_dir() or not self.path.parent.is_dir():
            raise ConcordanceError(f"--hold-out {self.path}: not a file in a folder that exists")
        earlier = self.path.read_bytes().splitlines() if self.path.exists() else []
        if not set(_encoded(self.cases).splitlines()).issuperset(earlier):
            raise ConcordanceError(
                f"--hold-out would write over {self.path}, which has other cases; name a new file. "
                "To check the epoch on cases that you held out yourself, run `concordance evaluate`"
            )
        if self.report:
            check_report(self.report, self.path)

    def evaluate(
        self, client: Client, profile: Path | None, *, allow_named_diagnoses: bool, as_json: bool
    ) -> None:
        """Call it once the epoch is active. Drawn cases never count toward its coverage."""
        tell = warn if as_json else say
        if not (epoch := client.summary()):
            raise ConcordanceError("no epoch is active to evaluate; see `concordance status`")
        cases = [each for each in self.cases if epoch.unproven or not each.is_drawn]
        if not cases:
            raise ConcordanceError("the epoch is active, but no typed case is left to check it on")
        write_durably(self.path, _encoded(cases), private=True)
        tell("")
        tell(f"Asking the {len(cases):,} held-out cases, which are in {self.path}.")
        evaluate(
            self.path,
            self.report,
            with_lists=not epoch.conditions,  # as in the calibration
            allow_named_diagnoses=allow_named_diagnoses,
            accept_unproven=bool(epoch.unproven),
            as_json=as_json,
            service=client.profile.service,
            profile=profile,
        )
        if epoch.unproven:
            tell(_NOTHING_PROVEN)
            if self.report:
                tell(f"So {self.report} was not written.")


def _encoded(cases: list[LabelledQuestion]) -> bytes:
    return msgspec.json.Encoder().encode_lines(cases)
