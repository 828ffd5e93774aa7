"""Indexing and drawing in a folder that remembers its exclusions, as a node's does."""

from concordance.files.documents import ReadOptions
from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.first_cases import write_cases


def kept_in(data_dir):
    kept = ExclusionsFile(data_dir / "excluded.json", data_dir, "north")
    if not kept.path.exists():
        kept.write(Exclusions())
    return kept


def remembered(data_dir):
    return kept_in(data_dir).read()


def build(data_dir, *arguments, ids=None, vouched=False, **options):
    """`ids` is what the operator says that a table holds."""
    reading = ReadOptions(table_ids={"*": ids} if ids else {}, lists_give_every_name=vouched)
    return snapshots.build(data_dir, *arguments, options=reading, kept=kept_in(data_dir), **options)


def ensure(data_dir, corpus):
    snapshots.ensure(data_dir, corpus, kept=kept_in(data_dir))


def draw_into(data_dir, sources, out, count=1, tell=print, words=None, ids=None):
    reading = ReadOptions(table_ids={"*": ids} if ids else {})
    write_cases(data_dir, sources, out, reading, None, count, tell, words, kept_in(data_dir))
