"""Records and judges a consortium on separate hosts, while something else injects the faults.

    export SSL_CERT_FILE=FOLDER/authority/authority.crt
    python benchmarks/recorder.py record FOLDER HISTORY --seconds 200 --calibrate-at 170
    python benchmarks/recorder.py judge FOLDER HISTORY --faults FAULTS

FOLDER is from hosts.py. The callers and the checker are those of `concordance chaos`. FAULTS is a
JSON list of its `Injection`s, with Unix times. Don't touch the recording host's clock.
"""

import argparse
import ssl
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path

import msgspec

from concordance.client.profile import read_profile
from concordance.files.questions import read_questions
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.history import Calibrated, History, Injection, load, save
from concordance.lab.chaos.report import report_on
from concordance.lab.chaos.sightings import client_of, watching_replicas
from concordance.lab.cluster.layout import read_layout
from concordance.lab.liars.launch import LiarsFolder
from concordance.provision.founding import PROFILE
from concordance.wire.api import CalibrationRequest, Status


class Remote:
    """What the callers and the witness need of a `Cluster`."""

    def __init__(self, folder):
        self.profile, self.hubs = folder / PROFILE, read_layout(folder).hubs
        profile = read_profile(self.profile)
        self.urls = dict(zip(self.hubs, profile.hubs, strict=True))
        self.token, self.admin_token = profile.token, profile.admin_token
        self._tls = ssl.create_default_context()

    def status(self, hub):
        headers = {"Authorization": f"Bearer {self.admin_token}"}
        request = urllib.request.Request(f"{self.urls[hub]}/v1/status", headers=headers)
        try:
            with urllib.request.urlopen(request, timeout=2, context=self._tls) as reply:
                return msgspec.json.decode(reply.read(), type=Status)
        except HTTPException as error:
            raise ConnectionError(error) from error


def calibrate(remote, hub):
    started_s = time.monotonic()
    with client_of(remote, hub) as client:
        report = client.calibrate(CalibrationRequest())
    return Calibrated(hub, started_s, time.monotonic(), report.outcome, report.epoch)


def record(options):
    remote, liars = Remote(options.folder), LiarsFolder(options.folder).fellows("hide")
    history = History(hubs=remote.hubs, lies=dict.fromkeys(liars, "hide"))
    history.questions = read_questions(options.folder / "heldout.jsonl").questions[::-1]
    del history.questions[int(options.rate * options.seconds) :]
    started_s = time.monotonic()
    try:
        with watching_replicas(remote, history), calling(remote, history, options.rate):
            for at_s in options.calibrate_at:
                time.sleep(max(0, started_s + at_s - time.monotonic()))
                history.calibrations.append(calibrate(remote, remote.hubs[0]))
            time.sleep(max(0, started_s + options.seconds - time.monotonic()))
    finally:
        save(history, options.history)


def judge(options):
    """Runs on the recording host, whose monotonic clock the history uses."""
    history, offset_s = load(options.history), time.monotonic() - time.time()
    history.injections = msgspec.json.decode(options.faults.read_bytes(), type=list[Injection])
    for injection in history.injections:
        for moment in ("started_s", "held_s", "mended_s", "ended_s"):
            setattr(injection, moment, getattr(injection, moment) + offset_s)
    print(msgspec.json.encode(report_on(history)).decode())


def main():
    steps = {"record": record, "judge": judge}
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("step", choices=steps)
    parser.add_argument("folder", type=Path)
    parser.add_argument("history", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--rate", type=float, default=60)
    parser.add_argument("--calibrate-at", type=float, nargs="*", default=[])
    parser.add_argument("--faults", type=Path)
    options = parser.parse_args()
    steps[options.step](options)


if __name__ == "__main__":
    main()
