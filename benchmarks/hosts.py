"""Prepares a synthetic consortium whose processes run on separate hosts.

    python benchmarks/hosts.py kits FOLDER --hub hub-0=HOST ...     # once; copy FOLDER to each host
    python benchmarks/hosts.py questions FOLDER --documents 2000000 # on each host that needs them
    python benchmarks/hosts.py index FOLDER 7 --documents 2000000   # on hospital 7's host
    python benchmarks/hosts.py announce FOLDER                      # once the replicas run

`hub run` or `node run` each kit in FOLDER/kits. Only a consortium with `--answering` hubs needs
`announce`. Every host gets every key, so this is only for tests.
A liar runs as `python -m concordance.lab.liars FOLDER FOLDER CONFIG hide`, with
SSL_CERT_FILE naming FOLDER/authority/authority.crt.
"""

import argparse
import tempfile
from itertools import islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from concordance import Client
from concordance.files.exclusions import Exclusions
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.lab.cluster.layout import LAYOUT_FILE, Layout, Recipe
from concordance.lab.liars.launch import LiarsFolder
from concordance.lab.synth.notes import notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.sizes import CALIBRATION_QUESTIONS, DEFAULT_DOCUMENTS, DEFAULT_HELDOUT
from concordance.lab.synth.world import make_world
from concordance.node import snapshots
from concordance.node.config import BUILT_IN_SCORER, DEFAULT_MIN_PATIENTS, NodeConfig, ScorerConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.provision.authority import Authority
from concordance.provision.founding import HUB_CONFIG, PROFILE, found
from concordance.provision.joining import NODE_CONFIG, make_request, sign_request
from concordance.provision.moving import add_hub, update_profile
from concordance.provision.plan import parse_hub
from concordance.provision.storage import write_settings
from concordance.wire.certificates import DEFAULT_DAYS


def hospital(number):
    return f"hospital-{number:02}"


def write_kits(options):
    plans = [parse_hub(each) for each in options.hub]
    authority = found(options.folder, plans)
    for each in options.answering:
        add_hub(authority, parse_hub(each), DEFAULT_DAYS)
    update_profile(authority, options.folder / PROFILE)
    hubs, nodes = list(authority.book.hubs), list(map(hospital, range(options.hospitals)))
    for name in hubs:
        path = authority.kit(name) / HUB_CONFIG
        config = read_settings(path, HubConfig)
        tokens = tuple(replace(token, rate_per_s=1_000_000) for token in config.tokens)
        write_settings(path, replace(config, members=tuple(nodes), tokens=tokens))
    for name in nodes:
        sign_request(authority, make_request(authority.kit(name), name))
        path = authority.kit(name) / NODE_CONFIG
        changes = {"scorer": ScorerConfig(options.scorer), "min_patients": options.min_patients}
        changes |= {"gives_counts": options.min_patients >= DEFAULT_MIN_PATIENTS}
        write_settings(path, replace(read_settings(path, NodeConfig), **changes))
    layout = Layout(1, hubs, nodes, ".", [], Recipe(options.folder, len(plans)))  # liars read it
    write_settings(options.folder / LAYOUT_FILE, layout)
    for name in nodes[: options.liars]:
        LiarsFolder(options.folder).enlist(name, "hide")


def write_questions(options):
    stream = questions(make_world(options.hospitals, options.documents, 0))
    for part, count in (("calibration", CALIBRATION_QUESTIONS), ("heldout", options.heldout)):
        with (options.folder / f"{part}.jsonl").open("wb") as file:
            file.writelines(msgspec.json.encode(each) + b"\n" for each in islice(stream, count))


def write_indexes(options):
    world = make_world(options.hospitals, options.documents, 0)
    for number in options.numbers:
        kit = options.folder / "kits" / hospital(number)
        with tempfile.TemporaryDirectory(dir=kit) as snapshot:
            snapshots.write_snapshot(Path(snapshot), notes(world, number))
            snapshots.ensure(kit / "data", Path(snapshot))
        ExclusionsFile.of(read_settings(kit / NODE_CONFIG, NodeConfig)).write(Exclusions())


def announce(options):
    with Client.from_profile(options.folder / PROFILE) as client:
        print(client.move_hubs(Authority(options.folder).book.statement).message)


def main():
    steps = {
        "kits": write_kits,
        "questions": write_questions,
        "index": write_indexes,
        "announce": announce,
    }
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("step", choices=steps)
    parser.add_argument("folder", type=Path)
    parser.add_argument("numbers", type=int, nargs="*", help="the hospitals to index")
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--documents", type=int, default=DEFAULT_DOCUMENTS)
    parser.add_argument("--heldout", type=int, default=DEFAULT_HELDOUT)
    parser.add_argument("--hub", action="append", help="as for `consortium init`")
    parser.add_argument("--answering", action="append", default=[], help="as for `hub add`")
    parser.add_argument("--scorer", default=BUILT_IN_SCORER)
    parser.add_argument("--min-patients", type=int, default=5)
    parser.add_argument("--liars", type=int, default=0, help="the first N will collude")
    options = parser.parse_args()
    options.folder = options.folder.resolve()
    steps[options.step](options)


if __name__ == "__main__":
    main()
