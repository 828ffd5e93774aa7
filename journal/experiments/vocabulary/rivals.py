"""What else a vocabulary could do: reword the notes, keep the asker's words, or add parents.

python journal/experiments/vocabulary/rivals.py PHENOPACKETS hp.obo notes|whole|broad|parents
"""

import random
import re
import sys
from functools import partial
from pathlib import Path

import fastobo

from benchmarks.vocabulary import compare, sentence, wordings, workload
from concordance.files.vocabularies import read_vocabulary
from concordance.reading.vocabulary import Vocabulary, compiled
from concordance.reading.vocabulary_terms import Term

source, ontology, kind = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]
terms = read_vocabulary([ontology])
vocabulary = Vocabulary(compiled(terms))
files, cases = workload(source, 1)
words = wordings(ontology, random.Random(1))
names, synonyms = (partial(sentence, word=words[each]) for each in ("names", "synonyms"))
run = partial(compare, files, cases, jobs=3)


def reworded(way):
    return lambda case: vocabulary.reworded(way(case))


def both(name):
    said = words["synonyms"](name)
    return said if (new := vocabulary.reworded(said)) == said else f"{said}, {new}"


def repeated(note):
    """Each sentence that changes stays, before its new form."""
    pairs = ((each, vocabulary.reworded(each)) for each in re.split(r"(?<=\.) ", note))
    return " ".join(old if new == old else f"{old} {new}" for old, new in pairs)


def with_parents(case):
    added = {parent for name in case["present"] for parent in parents.get(name, ())}
    return names(case | {"present": case["present"] + sorted(added - {*case["present"]})})


if kind == "notes":
    print("Notes in synonyms")
    ways = {"names": names, "synonyms": synonyms, "reworded": reworded(synonyms)}
    run(synonyms, ways | {"both": partial(sentence, word=both)})
    print("Notes in synonyms, reworded")
    run(reworded(synonyms), {"reworded": reworded(synonyms)})
elif kind == "whole":
    for label, indexed in ("replaced", vocabulary.reworded), ("repeated", repeated):
        for kept, notes in ("synonyms", synonyms), ("names", names):
            print(f"Whole notes in {kept}, {label}")
            run(notes, {"reworded": reworded(synonyms)}, indexed=indexed)
elif kind == "broad":
    broad = [
        Term(str(frame.id), [str(frame.id)], related=[each.synonym.desc])
        for frame in fastobo.load(str(ontology))
        for each in frame
        if each.raw_tag() == "synonym" and each.synonym.scope == "BROAD"
    ]
    wider = Vocabulary(compiled(terms + broad))
    ways = {"names": reworded(names), "without": reworded(synonyms)}
    run(names, ways | {"with": lambda case: wider.reworded(synonyms(case))})
else:
    name_of = {each.codes[0]: each.name for each in terms if each.codes}
    parents = {
        name_of[str(frame.id)]: [name_of[str(e.term)] for e in frame if e.raw_tag() == "is_a"]
        for frame in fastobo.load(str(ontology))
        if str(frame.id) in name_of
    }
    print("Notes in names")
    run(names, {"names": names, "with parents": with_parents})
    print("Notes with parents")
    run(with_parents, {"names": names, "with parents": with_parents})
