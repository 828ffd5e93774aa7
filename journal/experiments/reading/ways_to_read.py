"""Times three ways to turn notes into numbered terms, and compares three stemmers.

Runs at b1e319d:  python journal/experiments/reading/ways_to_read.py
"""

import re
import time
from collections import defaultdict
from functools import cache
from itertools import count, islice

import Stemmer

from concordance.files.terms import stems, words
from concordance.lab.synth.general import general_notes
from concordance.lab.synth.world import make_world
from concordance.node.reading import Reader
from concordance.node.reading.cues import cues
from concordance.node.search import words as format_2

NOTES = [note.text for note in islice(general_notes(make_world(2, 200_000, 0), 0), 50_000)]
SAME = """artery arteries, gallstone gallstones, stenosis stenoses, embolus emboli, tumor tumour,
    anemia anaemia, abscess abscesses, sinus sinuses, allergy allergies, diabetes diabetic"""
DIFFERENT = """hepatitis hepatic, prostatitis prostate, pancreatitis pancreatic, alcoholism alcohol,
    tonsillitis tonsil, cervicitis cervical, als al, depression depressed, stroke stroking"""


def split_only():
    number = defaultdict(count().__next__).__getitem__
    for note in NOTES:
        list(map(number, format_2.words(note)))


def regex_on_each_note():
    """The tokens and the cues by regular expression. It doesn't even follow the scopes."""
    number = cache(lambda word: hash(stems.stem(word.lower())))
    short = {phrase for _, some in cues() for phrase in some if phrase.count(" ") < 2}
    cue = re.compile(rf"\b(?:{'|'.join(map(re.escape, sorted(short, key=len)[::-1]))})\b")
    for note in NOTES:
        [number(found[0]) for found in words._TOKEN.finditer(note)]
    yield "tokens"
    for note in NOTES[:500]:
        cue.findall(note.lower())
    yield "cues, on a hundredth of the notes"


def cached_chunks():
    reader = Reader(defaultdict(count().__next__).__getitem__)
    for first in range(0, len(NOTES), 2000):
        reader.read(NOTES[first : first + 2000])


for way in (split_only, regex_on_each_note, cached_chunks):
    started = time.process_time()
    for part in way() or [""]:
        print(way.__name__, part, f"{(time.process_time() - started) / len(NOTES) * 1e6:.1f} us")
        started = time.process_time()

for stem in (format_2.stem, Stemmer.Stemmer("english").stemWord, stems.stem):
    apart = [pair for pair in SAME.split(",") if len(set(map(stem, pair.split()))) == 2]
    merged = [pair for pair in DIFFERENT.split(",") if len(set(map(stem, pair.split()))) == 1]
    print(len(apart), "kept apart,", len(merged), "merged:", *(each.strip() for each in merged))
