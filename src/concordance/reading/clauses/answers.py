"""Gives the cues that act backwards to the pieces before them."""

import re

from concordance.reading.clauses import lexicon as is_
from concordance.reading.clauses.joints import (
    AND,
    BLANK_LINE,
    BUT,
    COLON,
    COMMA,
    DASH,
    LINE,
    OPEN,
    OR,
    QUERY,
    SEMICOLON,
    STOP,
)
from concordance.reading.clauses.lexicon import BLANKS, HEADINGS, OF_THE_PRESENT
from concordance.reading.clauses.pieces import Piece

_PROMPT = COLON | DASH | OPEN | QUERY
_ENDS = STOP | LINE | SEMICOLON | QUERY
_SHARED = is_.IS_ABSENT | is_.IS_OVER | is_.IS_SOUGHT | is_.IS_KIN | is_.THEN
_IS_PLAIN = is_.NAMED | is_.GUESSES | _SHARED
_ITS_OWN = is_.TRAILS | is_.THEN | is_.VERB | is_.VALUE | is_.LATELY | is_.STANCE | is_.PLUS
_ITS_OWN |= is_.COMPLAINT | is_.REPORT | is_.KIN
_AS_ANSWERS = {
    is_.NO | is_.MINUS | is_.DENIES: is_.IS_ABSENT,
    is_.PLUS: is_.IS_PRESENT,
    is_.GUESSES | is_.RULES_OUT: is_.IS_SOUGHT,
    is_.PREVIOUS: is_.IS_OVER,
    is_.KIN | is_.FAMILY: is_.IS_KIN,
}
_AS_HEADINGS = {is_.IS_ABSENT: is_.DENIES, is_.IS_PRESENT: is_.PLUS, is_.IS_OVER: is_.PREVIOUS}
_LETTERS = {"y": is_.IS_PRESENT, "n": is_.IS_ABSENT}
_GOES_ON = re.compile(
    r"(?i)(?:(?:it|this|which|is|has|been|now|still|getting|gradually|slowly) )*"
    r"(?:persist\w*|ongoing|continu(?:es|ed|ing)|wors\w+|growing|spreading|unresolved|"
    r"(?<=still )(?:there|present)|not (?:resolv|settl|improv)\w+)(?: (?:ever )?since(?: then)?)?"
)
_LONGEST_LIST = 8  # pieces that are looked back over, which bounds the work
_LONGEST_GUESS = 3  # words


def with_answers(joints: list[int], pieces: list[Piece]) -> tuple[list[int], list[Piece]]:
    """An answer becomes part of its label's piece. A list shares the cue that trails it."""
    new_joints, new, has_heading = list[int](), list[Piece](), False
    for at, piece in enumerate(pieces):
        joint, after = joints[at], joints[at + 1]
        has_heading = has_heading and not joint & _ENDS
        if piece.says & is_.THEN:
            piece = _with_its_time(joints, pieces, at)
        if piece.says & _IS_PLAIN == is_.NAMED and not (joint | after) & (COLON | DASH | QUERY):
            new_joints.append(joint)
            new.append(piece)
            continue
        may_head = after & COLON and (has_heading or joint & LINE or not joint & COMMA)
        has_heading = has_heading or bool(joint & COLON)
        if new and not may_head and (answer := _answer(piece, joint, after, new[-1])):
            label = new[-1]
            says = label.says & ~is_.IS_SOUGHT if joint & QUERY else label.says
            is_kept = answer & (is_.THEN | is_.ASSERTS) and label.says & is_.NAMED
            name = f"{label.name} {piece.name}" if is_kept else label.name
            between = ": " if joint & _PROMPT else ", "
            new[-1] = Piece(name, says | answer, f"{label.written}{between}{piece.written}")
            _share(new_joints, new, answer, is_answered=bool(joint & (COLON | QUERY)))
            continue
        says = piece.says
        if after & COLON and says in _AS_HEADINGS:
            piece = Piece("", says := _AS_HEADINGS[says], piece.written)
        elif after & COLON and _is_some_history(piece):
            is_now = OF_THE_PRESENT.match(piece.written)
            piece = Piece("", says := is_.COMPLAINT if is_now else is_.HISTORY, piece.written)
        if new and piece.written.lower().startswith(("vs", "versus")) and says & is_.GUESSES:
            new[-1] = _with(new[-1], is_.IS_SOUGHT)
        elif new and joint == DASH and says & is_.IS_PRESENT and not new[-1].says & is_.LEADS:
            may_be_minus = piece.written.endswith("+") and new[-1].name.lower() not in HEADINGS
            new[-1] = _with(new[-1], is_.DOUBT * may_be_minus)  # "fever - cough +"
        elif joint == COMMA | DASH:  # a minus, or a bullet
            piece = Piece(piece.name, says | is_.DOUBT, f"- {piece.written}")
        elif after & QUERY and joint & _ENDS and len(pieces) > 1 and _is_a_guess(piece):
            may_be_answered = pieces[at + 1 :: len(pieces)] and _may_answer(pieces[at + 1])
            piece = _with(piece, is_.DOUBT if may_be_answered else is_.IS_SOUGHT)
        new_joints.append(joint)
        new.append(piece)
        if says & _SHARED and not says & (is_.LEADS | is_.VERB_FIRST | is_.VALUE):
            _share(new_joints, new, says, is_answered=False)
    return [*new_joints, joints[-1]], new


def _with(piece: Piece, more: int) -> Piece:
    return Piece(piece.name, piece.says | more, piece.written)


def _with_its_time(joints: list[int], pieces: list[Piece], at: int) -> Piece:
    """An earlier time does not make past what goes on, nor surely what only arose then."""
    piece = pieces[at]
    if any(_GOES_ON.fullmatch(each.written) for each in pieces[at + 1 : at + 2]):
        return piece._replace(says=piece.says & ~is_.THEN)
    for place in range(at, max(at - _LONGEST_LIST, 0), -1):
        if pieces[place].says & is_.LEADS or joints[place] & _ENDS:
            break
        if pieces[place - 1].says & is_.AROSE:  # "developed fever and rash a week ago"
            return _with(piece, is_.DOUBT)
    return piece


def _is_some_history(piece: Piece) -> bool:
    is_plain = not piece.says & (is_.STANCE | is_.RELATIVE | is_.VALUE)
    return is_plain and piece.written.lower().endswith(("history", " hx"))


def _may_answer(piece: Piece) -> bool:
    """As in "Cough? A bit"."""
    is_short = piece.name.count(" ") < _LONGEST_GUESS
    return is_short and bool(piece.says & (is_.ASSERTS | is_.LATELY))


def _is_a_guess(piece: Piece) -> bool:
    is_bare = not piece.says & (is_.LEADS | is_.VERB | is_.TRAILS | is_.LATELY)
    return is_bare and piece.name.count(" ") < _LONGEST_GUESS


def _answer(piece: Piece, joint: int, after: int, label: Piece) -> int:
    """What a piece with no name of its own says of the one before it, if anything."""
    says = piece.says
    if says & (is_.NAMED | is_.VALUE):
        if says & is_.VALUE or not joint & (COLON | QUERY) or not label.says & is_.NAMED:
            return 0
        word = piece.name.lower()
        if word in ("normal", "wnl"):
            return is_.ASSERTS
        return _LETTERS.get(word) or says & is_.DOUBT or is_.DOUBT * (word in BLANKS)
    if (
        joint & BLANK_LINE
        or (joint & LINE and not after & _ENDS)
        or (says & is_.DANGLES and after & LINE)
    ):
        return 0
    if says & (is_.HISTORY | is_.TURN) or (says & is_.FRAME and says & is_.DENIAL):
        return 0  # "no PMH" is whole
    is_headed = label.says & is_.FAMILY and not label.says & is_.NAMED
    if says & is_.RELATIVE and (after & DASH or is_headed or not joint & _PROMPT):
        return 0
    if says & is_.DENIES and joint & _ENDS and not joint & _PROMPT and after & LINE:
        return 0  # it heads a list
    answer = says & (is_.TRAILS | is_.THEN | is_.DOUBT)
    answer |= sum(means for leads, means in _AS_ANSWERS.items() if says & leads)
    if answer == is_.THEN and (joint & _ENDS or not label.says & (is_.NAMED | is_.VALUE)):
        return 0  # it opens its sentence
    is_of_another_time = says & (is_.LATELY | is_.THEN) or joint & (BUT | AND | STOP)
    if says & is_.NOT or (answer & is_.IS_ABSENT and is_of_another_time and not says & is_.ALL):
        return (
            is_.DOUBT if joint & ~OR or says & is_.IS_ABSENT else 0
        )  # "pain yesterday, none today"
    return answer and answer | says & is_.ALL


def _share(joints: list[int], pieces: list[Piece], says: int, *, is_answered: bool) -> None:
    """The last piece's trailing cue is that of the bare names that are joined to it."""
    shared, at, last = says & _SHARED, len(pieces) - 1, pieces[-1]
    is_list = bool(joints[at] & (AND | OR))
    if says & is_.VERB and not says & (is_.PLURAL | is_.ALL) and not joints[at] & OR:
        return
    while shared and at and joints[at] & (COMMA | AND | OR) and not joints[at] & (_ENDS | COLON):
        before, joint = pieces[at - 1], joints[at]
        if before.says & _ITS_OWN or not before.says & is_.NAMED:
            return
        is_unlike = before.says & ~last.says & is_.SYMPTOM and not says & is_.SPEAKS
        is_unsure = is_unlike or " with " in before.name or before.says & is_.ASSERTS
        if says & is_.ALL or joint & OR:
            is_unsure = " with " in before.name
        elif joint & COMMA and not (is_list and says & is_.PLURAL):
            are_tests = shared & is_.IS_ABSENT and before.name.isupper() and last.name.isupper()
            if not (is_answered or are_tests or (is_list and not shared & is_.THEN)):
                return
            is_unsure = True
        pieces[at - 1] = _with(before, is_.DOUBT if is_unsure else shared)
        at -= 1
