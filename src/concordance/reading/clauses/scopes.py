"""Carries each leading cue on through its list or section, and gives every piece its mark.

Two scopes can be open at once. A *stance* denies or seeks, and a *frame* is another time or person.
"""

from dataclasses import dataclass
from typing import Literal

from concordance.reading.clauses import lexicon as is_
from concordance.reading.clauses.answers import with_answers
from concordance.reading.clauses.joints import (
    AND,
    BLANK_LINE,
    BULLET,
    BUT,
    CLOSE,
    COLON,
    COMMA,
    DASH,
    LINE,
    OPEN,
    OR,
    QUERY,
    SEMICOLON,
    STOP,
    pieces_of,
)
from concordance.reading.clauses.lexicon import HEADINGS
from concordance.reading.clauses.pieces import Piece

Said = Literal["present", "past", "absent", "relative", "sought", "unread"]
_Reach = Literal["in", "out", "unsure"]

_ENDS = STOP | LINE | QUERY
_OPENS_CLAUSE = _ENDS | SEMICOLON | COLON | BUT | DASH | OPEN
_IN_A_LIST = COMMA | AND | OR
_BEARS_ON_A_MARK = is_.STANCE | is_.FRAME | is_.TRAILS | is_.THEN | is_.DOUBT
_NEW_SUBJECT = is_.COMPLAINT | is_.REPORT | is_.PATIENT | is_.PRONOUN
_A_STATEMENT = is_.VERB | is_.TRAILS & ~is_.IS_SEEN
_LONG_LIST = 3  # after so many denied items, an adjective is less likely to end the list


Marked = tuple[str, Said, Piece]  # a piece's words, and what the text says of them


@dataclass(slots=True)
class _Scope:
    kind: int  # the bits of the cue that opened it
    is_firm: bool  # it covers a list that no "or" closes
    is_heading: bool = False
    last_or: int = -1  # the places of its list's last "or" and "and"
    last_and: int = -1
    last: _Reach = "in"
    items: int = 0  # that it has covered, beside its own
    settled_until: int = 0  # see `_end_of_settled_list`


def marked(text: str) -> list[Marked]:
    """Every piece that has a name or a value, or that could not be read."""
    return _Walk(*with_answers(*pieces_of(text))).found


class _Walk:
    def __init__(self, joints: list[int], pieces: list[Piece]) -> None:
        self.joints, self.pieces, self.found = joints, pieces, list[Marked]()
        self.stance: _Scope | None = None
        self.frame: _Scope | None = None
        self.section: tuple[int, int] | None = None  # the kinds of stance and frame of its lines
        self.has_bullets = self.is_new_section = False
        self.outside: list[tuple[_Scope | None, _Scope | None]] = []  # of brackets
        for at, piece in enumerate(pieces):
            joint = joints[at]
            if self.stance or self.frame or self.section or joint & (OPEN | CLOSE):
                self._cross(joint, at)
            if self.stance or self.frame or piece.says & _BEARS_ON_A_MARK:
                self._read(at, joint, piece)
            elif piece.name or piece.says & is_.VALUE:
                self.found.append((piece.name, "present", piece))

    def _cross(self, joint: int, at: int) -> None:
        """Ends the scopes that don't reach past this joint."""
        if joint & CLOSE and self.outside:
            self.stance, self.frame = self.outside.pop()
        if joint & LINE and self.section:
            is_over = joint & BLANK_LINE or (self.has_bullets and not joint & BULLET)
            if is_over and not self.is_new_section:
                self.section = None
            self.has_bullets = bool(joint & BULLET)
        self.is_new_section = False
        if joint & _ENDS:
            self.outside.clear()
            stance, frame = self.section or (0, 0)
            self.stance = _Scope(stance, True, True) if stance else None
            self.frame = _Scope(frame, True, True) if frame else None
            if self.stance and stance & is_.DOUBT:
                self.stance.last = "unsure"
        elif joint & SEMICOLON:
            if self.stance and not self.stance.is_heading:
                is_bare = not self.pieces[at].says & ~(is_.NAMED | is_.SYMPTOM)
                self.stance.last = "unsure"  # "denies fever; cough; rash"
                self.stance = self.stance if is_bare and self.stance.kind & is_.DENIES else None
            self.frame = self.frame if self.frame and self.frame.is_heading else None
        if joint & OPEN:
            self.outside.append((self.stance, self.frame))
        piece = self.pieces[at]
        if self.joints[at + 1] & COLON and piece.says & is_.NAMED and not piece.says & is_.TRAILS:
            if piece.name.lower() in HEADINGS:
                self.stance = self.frame = self.section = None
            elif joint & LINE and not joint & BULLET and not piece.says & is_.LEADS:
                for scope in filter(None, (self.stance, self.frame)):
                    scope.last = "unsure"  # it may be a subheading, or the next section's

    def _read(self, at: int, joint: int, piece: Piece) -> None:
        says, is_unsure = piece.says, bool(piece.says & is_.DOUBT)
        is_named = says & (is_.NAMED | is_.VALUE)
        stance, frame = says & is_.STANCE, says & is_.FRAME
        if self.frame and not (frame & is_.RELATIVE or (frame and not is_named)):
            reach = self.frame.last = self._frame_reach(self.frame, at, joint, says)
            is_unsure |= reach == "unsure"
            if reach == "out":
                self.frame = None
                self.section = None if says & _NEW_SUBJECT else self.section
            else:
                frame |= self.frame.kind
        if self.stance and not stance:
            reach = self._stance_reach(self.stance, at, joint, says)
            is_unsure |= reach == "unsure"
            if reach == "out":
                self._leave_stance(self.stance, joint, says)
            else:
                self.stance.last, stance = reach, self.stance.kind
                self.stance.items += 1
        if says & (is_.STANCE | is_.FRAME) and not says & is_.TRAILS:
            self._open(at, joint, says)
        elif says & is_.THEN and not is_named and joint & _ENDS:
            self.frame = _Scope(is_.THEN, True)  # "In 2015, ..."
        if is_unsure and (is_named or says & is_.DOUBT):
            self.found.append((piece.written, "unread", piece))
        elif is_named:
            self._mark(piece, stance, frame)
        elif not self._is_heading(at) and says & (is_.STANCE | is_.FRAME | is_.TRAILS):
            self._mark_nameless(piece, frame)

    def _is_heading(self, at: int) -> bool:
        says, before, after = self.pieces[at].says, self.joints[at], self.joints[at + 1]
        if says & (is_.NAMED | is_.VALUE):
            return False
        if says & is_.TRAILS:
            return bool(after & COLON and says & is_.IS_PRESENT)
        if says & is_.DENIAL and says & is_.FRAME and not says & is_.DANGLES:
            return False  # "No history: fever" may deny it, or go on to the complaint
        is_alone = after & LINE and not after & STOP and (before & _ENDS or says & is_.DANGLES)
        return bool(after & (COLON | DASH) or is_alone)

    def _open(self, at: int, joint: int, says: int) -> None:
        stance, frame, after = says & is_.STANCE, says & is_.FRAME, self.joints[at + 1]
        if self._is_heading(at):
            self.stance = _Scope(stance, True, True) if stance else None
            if frame:
                self.frame = _Scope(frame, True, True)
            is_inner = frame == is_.KIN and self.section and self.section[1] & is_.FAMILY
            if after & LINE and not is_inner:
                self.section, self.is_new_section = (stance, frame), True
            elif joint & LINE and not joint & BULLET and not is_inner:
                self.section = None
            return
        is_first = bool(joint & _OPENS_CLAUSE or says & (is_.PATIENT | is_.PRONOUN | is_.WHICH))
        is_first |= not joint and bool(self.pieces[at - 1].says & is_.VERB)
        is_bare_cue = not says & (is_.NAMED | is_.VALUE)
        if stance:
            is_firm = stance & (is_.DENIES | is_.SEEKS) or (stance & is_.NO and is_first)
            kind = is_.MINUS if is_bare_cue and stance & is_.DENIAL else stance
            self.stance = self._listing(kind, bool(is_firm) and not is_bare_cue, at)
            self.stance.settled_until = self._end_of_settled_list(at) if is_firm else 0
            if is_bare_cue and after & (COLON | DASH):
                self.stance.last = "unsure"
                if after & LINE:
                    self.section, self.is_new_section = (stance | is_.DOUBT, 0), True
        is_under_heading = self.frame and self.frame.is_heading and not frame & ~self.frame.kind
        if frame and not is_under_heading and not (self.frame and self.frame.kind & is_.RELATIVE):
            is_firm = frame & is_.HISTORY or (frame & is_.RELATIVE and is_first)
            if not stance or (frame & is_.RELATIVE and not is_bare_cue):
                self.frame = self._listing(frame, bool(is_firm), at)
                self.frame.last = "unsure" if frame & is_.KIN and says & is_.DOUBT else "in"
            elif is_bare_cue and self.pieces[at + 1 : at + 2]:  # "no PMH except gout"
                is_excepted = (
                    self.pieces[at + 1].says & is_.WHICH and not self.pieces[at + 1].says & is_.VERB
                )
                self.frame = _Scope(frame, True) if is_excepted else None

    def _end_of_settled_list(self, at: int) -> int:
        """That is a long list of names, which opens a sentence after the present findings.

        Its writer keeps what is denied apart, so an adjective there is only part of a name.
        """
        if not (self.joints[at] & _ENDS and any(e[1] == "present" for e in self.found[-3:])):
            return 0
        end, names = at + 1, 1
        while end < len(self.pieces) and not self.joints[end] & _ENDS:
            is_item = self.joints[end] & COMMA
            if is_item and self.pieces[end].says & (is_.STATES | _A_STATEMENT | is_.LEADS):
                break
            end, names = end + 1, names + bool(is_item)
        return end if names > _LONG_LIST else 0

    def _listing(self, kind: int, is_firm: bool, at: int) -> _Scope:
        """Looks ahead for the words that close its list."""
        scope, end = _Scope(kind, is_firm), at + 1
        while end < len(self.pieces) and not self.joints[end] & (_OPENS_CLAUSE & ~OPEN):
            joint, says = self.joints[end], self.pieces[end].says
            if says & is_.LEADS and not joint & OR:
                # One who repeats "no" may not mean the first to cover the items between.
                scope.is_firm &= not (kind & is_.NO and says & is_.NO and joint & _IN_A_LIST)
                break
            if joint & OR:
                scope.last_or = end
            elif says & (is_.VERB | is_.VALUE):
                break
            elif joint & AND:
                scope.last_and = end
            if says & is_.LEADS:
                break
            end += 1
        return scope

    def _stance_reach(self, scope: _Scope, at: int, joint: int, says: int) -> _Reach:
        if says & is_.VALUE:
            return "out"
        if says & is_.GUARDS and not joint:  # it is the end of the item before
            return scope.last
        if joint & OR and not says & (is_.PATIENT | is_.PRONOUN | is_.COMPLAINT | is_.KIN):
            return scope.last
        if scope.kind & is_.SEEKS and not (joint & BUT or says & (is_.COMPLAINT | is_.TURN)):
            return "unsure" if says & (is_.VERB | is_.LEADS) and joint else scope.last
        if says & is_.REPORT and scope.is_heading and not says & is_.VERB:
            return "unsure"
        if self.pieces[at].name.lower().startswith(("including ", "such as ")):
            return scope.last
        if scope.kind == is_.MINUS and not joint and self.pieces[at].name.startswith("which "):
            return "unsure"
        if says & is_.PLUS and not joint:  # "no cultures positive for staph"
            is_sign = self.pieces[at].written[0] in "+⊕" and self.pieces[at].written[:2] != "+ "
            return "out" if is_sign or scope.kind == is_.MINUS else "unsure"
        if joint & BUT or says & is_.LEADS & ~is_.PAST or says & _A_STATEMENT:
            return "out"
        is_asserted = says & (is_.ASSERTS | is_.LATELY)
        if at < scope.settled_until:
            is_short = scope.settled_until - at < 2 * _LONG_LIST
            return "unsure" if is_asserted and is_short and not scope.items else scope.last
        if says & is_.THEN:
            return "unsure" if scope.kind & (is_.DENIES | is_.NO) else "out"
        if joint & (COLON | DASH) and not scope.is_heading:
            return "unsure" if joint & COLON or scope.last == "unsure" else "out"
        if at < scope.last_or:
            return "unsure" if is_asserted else scope.last
        if is_asserted or (says & is_.IS_SEEN and joint & COMMA):
            is_close = (
                joint & OPEN
                or joint == AND
                or scope.is_heading
                or (says & is_.IS_SEEN and scope.items)
            )
            is_long = scope.items >= _LONG_LIST or scope.last == "unsure"
            is_long &= bool(self.joints[at + 1] & (COMMA | OPEN)) and not says & is_.LATELY
            if scope.kind & (is_.MINUS | is_.GUESSES) or (joint & LINE and says & is_.LATELY):
                return "out"
            return "unsure" if is_close or is_long else "out"
        if scope.last == "unsure":
            return "unsure"
        if scope.kind & is_.DENIAL:
            return self._denial_reach(scope, at, joint, says)
        if scope.is_firm:
            return "in"
        if joint == AND:
            return "unsure" if says & ~self.pieces[at - 1].says & is_.SYMPTOM else "in"
        if says & is_.SYMPTOM or scope.kind == is_.GUESSES:
            return "out"
        return "in" if at <= scope.last_and else "unsure"

    def _denial_reach(self, scope: _Scope, at: int, joint: int, says: int) -> _Reach:
        if scope.kind == is_.MINUS and not scope.is_heading:
            return "out"
        if scope.is_heading:
            return "in"
        if says & is_.PAST or not scope.is_firm or 0 <= scope.last_or < at:
            return "unsure"
        is_pair = scope.kind & is_.NO and not (scope.items or self.joints[at + 1] & _IN_A_LIST)
        if is_pair and joint == COMMA and self._is_unlike(self.pieces[at - 1], self.pieces[at]):
            return "unsure"
        return "unsure" if says & is_.QUALIFIED and scope.items < _LONG_LIST else "in"

    @staticmethod
    def _is_unlike(denied: Piece, other: Piece) -> bool:
        """As in "no trauma, knee effusion", which may well be no list."""
        are_symptoms = denied.says & other.says & is_.SYMPTOM
        return "/" in denied.name or (" " in other.name and not are_symptoms)

    def _leave_stance(self, scope: _Scope, joint: int, says: int) -> None:
        """An item just before a statement may belong with it, and not with the list."""
        self.stance = None
        if scope.is_heading and not self.outside:
            self.section = None if says & (_NEW_SUBJECT | is_.VERB | is_.LATELY) else self.section
        elif (
            scope.items
            and not scope.is_heading
            and scope.last_or < 0
            and scope.last == "in"
            and self.found
        ):
            is_akin = joint == AND or (scope.items == 1 and joint == COMMA)
            if is_akin and not says & (is_.LEADS | is_.VERB_FIRST | is_.VALUE):
                last = self.found[-1][2]
                self.found[-1] = last.written, "unread", last

    def _frame_reach(self, scope: _Scope, at: int, joint: int, says: int) -> _Reach:
        is_kin = scope.kind & is_.RELATIVE
        if says & is_.COMPLAINT or (says & is_.PATIENT and (is_kin or not scope.is_heading)):
            return "out" if scope.kind != is_.THEN or says & is_.COMPLAINT else "in"
        if scope.is_heading or scope.kind == is_.THEN:
            if not is_kin and says & is_.REPORT:
                return "out"
            is_current = says & is_.VALUE or (says & is_.LATELY and says & is_.SYMPTOM)
            return "unsure" if is_current and joint & COMMA else scope.last
        if says & is_.PRONOUN:
            return "unsure" if scope.kind & is_.KIN else "out"
        if says & (is_.REPORT | is_.SPEAKS):
            return "out"
        if says & is_.WHICH:
            return scope.last if is_kin or not says & (is_.VERB | is_.LATELY) else "out"
        if joint & (OR | OPEN | COLON) or (not joint and not says & is_.TURN):
            return scope.last
        if is_kin:
            return self._kin_reach(scope, at, joint, says)
        if joint & BUT or says & (is_.LATELY | is_.VERB | is_.VALUE | is_.TURN | is_.PLUS):
            if joint == AND and says & is_.LATELY and self.found and not says & is_.VERB:
                self._doubt_symptom()  # "history of fever and cough for 3 days"
            return "out"
        if says & is_.STANCE or says & is_.PAST:
            return "in" if scope.is_firm else "out"
        is_symptom = says & is_.SYMPTOM and not self.pieces[at - 1].says & is_.SYMPTOM
        if not scope.is_firm and joint & (COMMA | DASH):
            return "out" if says & (is_.SYMPTOM | is_.ASSERTS | is_.QUALIFIED) else "unsure"
        return "unsure" if is_symptom or says & is_.ASSERTS else scope.last

    def _kin_reach(self, scope: _Scope, at: int, joint: int, says: int) -> _Reach:
        is_person = scope.kind & is_.KIN
        if not joint & (COMMA | DASH) and is_person:
            return scope.last if says & is_.VERB_FIRST or not says & is_.VERB else "unsure"
        if says & is_.VERB_FIRST and is_person:
            return "unsure"
        if says & (is_.VERB | is_.LATELY | is_.VALUE | is_.HISTORY):
            return "out"
        if says & (is_.STANCE | is_.ASSERTS | is_.SYMPTOM | is_.TRAILS | is_.PLUS) or joint & BUT:
            return "unsure"
        is_listed = (scope.is_firm and not says & is_.QUALIFIED) or at <= scope.last_and
        is_deed = self.pieces[at].name.partition(" ")[0].endswith("ed")  # "fainted in class"
        return scope.last if is_listed and not is_deed else "unsure"

    def _doubt_symptom(self) -> None:
        if (last := self.found[-1][2]).says & is_.SYMPTOM:
            self.found[-1] = last.written, "unread", last

    def _mark(self, piece: Piece, stance: int, frame: int) -> None:
        name, says, written = piece
        said: Said = "present"
        is_denied = stance & is_.DENIAL or says & is_.IS_ABSENT
        if (stance & is_.DENIAL and says & is_.IS_ABSENT) or (is_denied and says & is_.VALUE):
            name, said = written, "unread"
        elif frame & is_.RELATIVE or says & is_.IS_KIN:
            name, said = f"no {name}" if is_denied else name, "relative"
        elif is_denied:
            said = "absent"
        elif stance or says & is_.IS_SOUGHT:
            said = "sought"
        elif says & (is_.IS_OVER | is_.THEN) or (frame and not self._is_complaint(says)):
            said = "past"
        head, link, tail = name.partition(" with ")
        if link and (rest := self._after_with(said, says)):
            self.found.append((head, said, piece))
            name, said = tail, rest
        self.found.append((name, said, piece))

    def _is_complaint(self, says: int) -> bool:
        """As in "history of cough for 3 days"."""
        is_own = says & is_.HISTORY and not says & is_.PREVIOUS
        if is_own and says & is_.LATELY and self.frame and not self.frame.is_heading:
            self.frame = None
            return True
        return False

    def _after_with(self, said: Said, says: int) -> Said | None:
        """What is said of the words after "with", if that may differ."""
        if says & (is_.TRAILS | is_.VALUE):
            return None
        if said == "sought":
            return "present"
        if said == "absent":
            is_firm = self.stance and self.stance.is_firm and says & is_.SYMPTOM
            return None if is_firm or (self.stance and self.stance.settled_until) else "unread"
        is_loose = said == "past" and not (self.frame and self.frame.is_heading)
        return (
            "unread"
            if is_loose and says & (is_.SYMPTOM | is_.LATELY) and not says & is_.THEN
            else None
        )

    def _mark_nameless(self, piece: Piece, frame: int) -> None:
        """A cue with nothing to act on, as in "no PMH"."""
        says, written = piece.says, piece.written
        if frame & is_.RELATIVE:
            self.found.append((written, "relative", piece))
        elif frame and says & (is_.DENIAL | is_.IS_ABSENT):
            self.found.append(("medical history", "absent", piece))
        elif written.strip("?"):
            self.found.append((written, "unread", piece))
