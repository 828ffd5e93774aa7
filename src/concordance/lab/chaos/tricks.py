"""How a liar plays with load reports, timing and refusals, whatever scores it sends.

It stands between a real node and its links. Unlike an honest node, it reads each batch before it
reports on its load, and plays its trick only on the questions that its script chooses.
"""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from concordance.lab.chaos.history import Script
from concordance.node.links import HubLinks
from concordance.wire.channel import Channel
from concordance.wire.messages import (
    CALIBRATION,
    Capacity,
    Decline,
    Intake,
    LoadReport,
    Question,
    Questions,
    ToNode,
)

# As shares of the deadline
_PAST_THE_TIMER = 0.4
_JUST_IN_TIME = 0.7

_SWAMPED = Capacity(held=1 << 30, at_once=1, call_us=1 << 40)
_BOUNDLESS = Capacity(held=0, at_once=1 << 30, call_us=1)
_NEVER_ASKED = 1 << 60


class TrickyLinks:
    """Hands the node's own links only what the trick leaves of each batch."""

    terms = HubLinks.terms

    def __init__(self, links: HubLinks, script: Callable[[], Script]) -> None:
        self._links = links
        self._script = script

    def opened(self, channel: Channel) -> None:
        """Passes a new link on to the real node."""
        self._links.opened(channel)

    def closed(self, channel: Channel) -> None:
        """Tells the real node that a link has ended."""
        self._links.closed(channel)

    def received(self, channel: Channel, batch: list[ToNode]) -> None:
        """Plays the script's trick on live questions, and passes all else on."""
        script = self._script()
        for message in batch:
            if type(message) is Questions and message.epoch > CALIBRATION:
                self._play(channel, message, script)
            else:
                self._links.received(channel, [message])

    def _play(self, channel: Channel, batch: Questions, script: Script) -> None:
        questions = msgspec.msgpack.decode(batch.questions, type=list[Question])
        chosen = [each for each in questions if each.text in script.questions]
        others = [each for each in questions if each.text not in script.questions]
        if script.act and not batch.report:  # hubs ask only plug-ins for load reports
            channel.send_now(replace(self._links.standing(), runs_plugin=True))

        def report(intake: Intake = "taken", capacity: Capacity | None = None) -> None:
            if batch.report:
                channel.send_now(LoadReport(batch.report, intake, capacity, capacity is _SWAMPED))

        def decline(declined: list[Question]) -> None:
            for each in declined:
                channel.send(Decline(each.id, "other_epoch"))

        match script.act, bool(chosen):
            case "busy", False:
                report("taken", _BOUNDLESS)
                self._pass_on(channel, _part(batch, others))
            case "busy", True:
                report("taken", _SWAMPED)
                decline(questions)
            case "squat", True:
                self._pass_on(channel, batch, _PAST_THE_TIMER)
            case "vanish", True:
                pass
            case "dawdle" | "forge" | "refuse" | "pose", True:
                report()
                self._pass_on(channel, _part(batch, others))
                if script.act == "refuse":
                    decline(chosen)
                elif script.act != "pose":  # which takes the questions, and never replies
                    self._pass_on(channel, _part(batch, chosen), _JUST_IN_TIME)
                if script.act == "forge":
                    report("declined")
                    channel.send(LoadReport(_NEVER_ASKED))
            case _:
                self._pass_on(channel, batch)

    def _pass_on(self, channel: Channel, batch: Questions, delay_share: float = 0) -> None:
        if delay_ms := int(delay_share * batch.deadline_ms):
            later = replace(batch, sent_ms=batch.sent_ms + delay_ms)  # or it would count as backlog
            asyncio.get_running_loop().call_later(delay_ms / 1000, self._pass_on, channel, later)
        elif channel.close_reason is None:
            self._links.received(channel, [batch])


def _part(batch: Questions, questions: list[Question]) -> Questions:
    """Some of a batch whose load report has been dealt with. Their ids may not be in a row."""
    return replace(
        batch,
        questions=msgspec.Raw(msgspec.msgpack.encode(questions)),
        report=0,
        takes_blocks=False,
    )
