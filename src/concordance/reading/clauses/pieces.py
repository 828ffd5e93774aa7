"""Makes pieces of the words between two joints: leading cues, a name, and trailing cues."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from concordance.reading.clauses import lexicon as is_
from concordance.reading.clauses.lexicon import WORD, Cue, lexicon
from concordance.reading.clauses.phrases import cues_in
from concordance.reading.terms.letters import decomposed

# A name that ends so says how something is, as in "ankles puffy" or "confused".
_PREDICATE = re.compile(
    r"(?i)(?:[^e\W]ed|ous|ful|less|[^\W\d]{3}(?:ic|ive)|[a-z]([fgtd])\1y)$"
    r"(?<!colic)(?<!panic)(?<!clinic)(?<!bed)(?<!thrive)"
)
_ACTION = re.compile(r"(?i)(?!hearing|feeding|breathing|swallowing|bleeding|morning)\w{3,}ing \w")
# Whoever or whatever has the finding must be the patient, or a part of them.
_HAS = re.compile(r"(?i)(\S+) (?:also |now |recently )?ha(?:s|d|ve) (?!been|to |\w+(?:ed|en|ne)\b)")
_OF_THE_PATIENT = re.compile(
    r"(?i)he|she|they|i|we|you|it|who|which|that|and|but|pt|patient|\S*old|[mf]|y/?o|(?:wo)?man|"
    r"(?:fe)?male|lady|gentleman|boy|girl|child|kid|baby|infant|toddler|newborn|neonate|teen\w*|"
    r"skin|wound|rash|legs?|arms?|hands?|f(?:oo|ee)t|eyes?|urine|stools?|sputum|ecg|ekg|exam|"
    r"\w+ly|now|also|still|then|since|has|have|had|do|does|did|to|not|never|\w+n't|will|would|may|"
    r"\w+ing|\w+sion|\w+day|ago|night|can|could|should|why|what|how|when|where"
)
# After a relative, a verb says that they saw the patient's finding, or that it is their own.
_WITNESSES = re.compile(
    r"(?:witness(?:e[sd])?|observe[sd]?|noted|reported|describe|recall(?:s|ed)?|mentioned|stated)"
    r"(?! (?:to|as|by|with)\b)\b|(?:found|finds|saw|sees|heard|hears|brought) (?:him|them)\b"
)
_MAY_WITNESS = re.compile(
    r"(?!died|diagnosed|deceased|passed|suffered|(?:un)?affected|treated|tested|aged|infected)"
    r"(?:\w{2,}[^e\W]ed|found|finds|saw|seen|sees|heard|hears|brought|took|caught|told|thought)\b"
    r"|\w+ (?:him|them)\b"
)
_LINK = r" (?:after|following|post|since|on|at|during|from|before|with|for) "
_BEFORE_A_MEASURE = re.compile(rf"(?i)(.*\S){_LINK}(.*\b(?:{is_.MEASURES})\b.*)")
_NOT_LONG_AGO = re.compile(r"(?i)(?<![a-z])(?:weeks?|wks?|months?|mos?|mths?)\b")
_CLOSES = is_.IS_ABSENT | is_.IS_OVER | is_.IS_SOUGHT | is_.IS_KIN | is_.GUARDS
_EDGES = " \t\"'“”#_~"
_LONGEST_NAME = 3  # words, beyond which it is not bare


class Piece(NamedTuple):
    """At most one finding."""

    name: str
    says: int  # in the lexicon's bits
    written: str


class _Growing:
    """A piece while its words are read."""

    def __init__(self) -> None:
        self.words: list[str] = []
        self.written = ""
        self.says = self.named = 0  # `named` counts the words up to the last one that is a name's
        self.tail = 0  # what the words after those show

    def add(self, cue: Cue, written: str) -> None:
        says = self.says
        if self.words or cue.is_name or cue.shows & (is_.THEN | is_.LATELY) or not says & is_.LEADS:
            if cue.shows & is_.VERB and not self.words:
                says |= is_.VERB_FIRST
            if cue.shows & is_.ASSERTS and says & is_.NAMED and says & (is_.DENIES | is_.NO):
                says |= is_.DOUBT * (not self._ends_in_link())  # "no rash abdomen soft"
            elif cue.shows & is_.VERB and cue.is_name and says & is_.NAMED:
                says |= is_.DOUBT * bool(says & is_.STANCE & ~is_.NOT)  # "to rule out PE showed"
            if cue.shows & is_.SYMPTOM and says & _CLOSES:
                says |= is_.DOUBT  # "troponin negative after chest pain"
            self.words.append(written)
            says |= cue.shows
        if cue.is_name:
            says, self.tail = says | is_.NAMED, 0
        if cue.is_name or cue.shows & (is_.THEN | is_.LATELY):
            self.named = len(self.words)
        self.says, self.tail = says, self.tail | cue.shows

    def lead(self, cue: Cue, written: str, last: Cue) -> None:
        says, leads = self.says, cue.leads
        if cue.shows & is_.SPEAKS and says & is_.KIN:
            says = says & ~is_.KIN | is_.REPORT * (not leads & is_.DENIAL)
        if (leads & is_.DENIAL and says & (is_.DENIAL | is_.GUESSES)) or (
            leads & is_.COMPLAINT and says & is_.KIN
        ):
            leads = is_.DOUBT
        elif leads & (is_.COMPLAINT | is_.REPORT | is_.PLUS) and last.leads & is_.DENIAL:
            says, leads = says & ~is_.DENIAL, is_.DENIES  # "does not report"
        elif leads & is_.PLUS and says & is_.DENIAL:
            leads = is_.DOUBT
        elif leads & is_.PLUS and says & is_.FRAME:
            leads = 0  # "PMH significant for"
        elif leads & is_.HISTORY and says & is_.COMPLAINT and not says & is_.DENIAL:
            leads = 0  # "presents with a history of"
        elif leads & is_.HISTORY and says & is_.NO:
            says = says & ~is_.NO | is_.DENIES
        self.says = says | leads | cue.shows & ~is_.VERB
        if cue.stays:
            self.words.append(written)
            self.says |= cue.shows
        elif not self.says & (is_.THEN | is_.LATELY):
            self.words.clear()
            self.named = 0

    def trail(self, cue: Cue, written: str) -> None:
        if cue.stays:
            self.words.append(written)
            self.named = len(self.words)
        else:
            del self.words[self.named :]
        self.says = self.says & ~(is_.PLURAL | is_.ALL) | self.tail | cue.trails

    def _ends_in_link(self) -> bool:
        return len(self.words) > self.named or self.words[-1].strip().lower() in (
            *("other", "significant", "new", "prior", "previous"),
        )

    def piece(self, *, is_cut: bool = False) -> Piece:
        words = self.words[: self.named] if is_cut else self.words
        return _piece("".join(words), self.says, self.written.strip())


def _has_words(text: str) -> bool:
    return any(map(str.isalnum, text if text.isascii() else decomposed(text)))


def _piece(words: str, says: int, written: str) -> Piece:
    """With what the shape of its name says."""
    name = words.strip(_EDGES).rstrip(" -").removeprefix("- ").removeprefix("> ")
    if says & is_.NAMED and not _has_words(name):
        says &= ~is_.NAMED
    head, _, last = name.lower().rpartition(" ")
    shows = lexicon().cues.get(last, WORD).shows
    if (
        (_PREDICATE.search(last) and not says & is_.IS_SEEN)
        or shows & is_.ASSERTS
        or (head and shows & is_.QUALIFIED)
    ):
        says |= is_.ASSERTS | is_.STATES
    elif head and (_ACTION.match(name) or name.lower().startswith(("a ", "an "))):
        says |= is_.QUALIFIED
    if says & is_.VERB and (has := _HAS.search(name)) and not _OF_THE_PATIENT.fullmatch(has[1]):
        says |= is_.DOUBT * ("my " not in name[: has.start()].lower())  # "my knee has"
    if name.count(" ") >= _LONGEST_NAME + name.count(" of "):
        says |= is_.QUALIFIED
    if says & is_.THEN and says & is_.LATELY:
        says = says & ~is_.THEN if says & is_.ONSET else says | is_.DOUBT
    elif says & is_.THEN and says & is_.AROSE and not says & (is_.FRAME | is_.IS_OVER):
        says = says & ~is_.THEN if _NOT_LONG_AGO.search(name) else says | is_.DOUBT
    if written.lower().endswith((" of", " for", " following", " symptoms")):
        says |= is_.DANGLES
    return Piece(name, says, written)


def pieces_in(item: str) -> tuple[Piece, ...]:
    """Of the words between two joints."""
    phrases, shows, is_named = [*cues_in(item)], 0, False
    for cue, _ in phrases:
        if cue.leads or cue.trails or cue.shows & (is_.VALUE | is_.CONDITION):
            return _cut_at_cues(phrases)
        shows, is_named = shows | cue.shows, is_named or cue.is_name
    if not (shows or _has_words(item)):
        return ()
    shows |= is_.VERB_FIRST * bool(phrases[0][0].shows & is_.VERB) | is_.NAMED * is_named
    piece = _piece(item, shows, item.strip())
    return tuple(_parted(piece)) if shows & is_.THEN else (piece,)


def _cut_at_cues(phrases: list[tuple[Cue, str]]) -> tuple[Piece, ...]:
    done, own = list[Piece](), _Growing()
    signs = [bool(e.leads & (is_.PLUS | is_.MINUS)) for e, _ in phrases]
    last = WORD

    def cut() -> _Growing:
        done.append(own.piece(is_cut=True))
        return _Growing()

    for at, (cue, written) in enumerate(phrases):
        after = phrases[at + 1][0] if at + 1 < len(phrases) else None
        is_named = own.says & (is_.NAMED | is_.VALUE)
        if own.says & _CLOSES and _starts_anew(phrases[at : at + 2]):
            is_unsure = own.says & (is_.STANCE | is_.FRAME | is_.IS_KIN | is_.THEN | is_.DOUBT)
            own, last = cut(), WORD
            own.says, is_named = is_.DOUBT * bool(is_unsure), 0
            if not cue.shows & is_.LATELY:
                continue
        if own.says & is_.KIN and not is_named:
            cue = _after_relative(cue, "".join(each for _, each in phrases[at : at + 2]))
        elif cue.trails and cue.is_name and _BEFORE_A_MEASURE.match("".join(own.words) + written):
            cue = Cue(shows=is_.GUARDS, is_name=True)
        if cue.shows & is_.CONDITION:  # "worse if he coughs" is a finding
            is_advice = own.says & is_.ADVICE or (at and after and after.shows & is_.SYMPTOM)
            is_supposed = not (at or (after and after.leads & is_.PATIENT))
            cue = Cue(is_.SEEKS) if is_advice else Cue(shows=is_.DOUBT * is_supposed, is_link=True)
        goes_on = after and (after.is_name or after.shows & is_.VALUE or not any(after))
        goes_on = goes_on or (after and after.leads & is_.FRAME)
        if cue.leads & is_.NO or cue.leads & is_.KIN:
            goes_on = after is not None
        if cue.leads and cue.trails and is_named and goes_on and signs[at] and not signs[0]:
            cue = _between_names(cue, phrases[at - 1][1], written, trails=signs[-1])
        if cue.trails and not (goes_on and cue.leads) and (is_named or not cue.leads):
            if goes_on and (cue.stays or written.strip().lower() in ("absent", "free", "present")):
                cue = Cue(shows=cue.trails & (is_.IS_PRESENT | is_.IS_SEEN), is_name=True)
            elif (goes_on and cue.trails & is_.IS_OVER) or (
                not is_named and (goes_on or cue.is_name)
            ):
                cue = WORD
            else:
                own.trail(cue, written)
                own.written, last = own.written + written, cue
                continue
        is_subject = cue.leads & (is_.PATIENT | is_.PRONOUN)
        if is_subject and is_named and not own.says & (is_.STANCE | is_.FRAME | is_.TRAILS):
            cue = Cue(shows=is_.VERB)
        elif cue.leads and cue.stays and is_named and not goes_on and cue.is_link:
            cue = Cue(shows=cue.shows, is_link=True)  # "no fever now"
        elif cue.leads & is_.KIN and own.says & is_.VERB and not _is_subject(after):
            cue = WORD  # "he bit his sister"
        elif cue.leads & is_.KIN and is_named and not after:
            cue = Cue(shows=is_.DOUBT * (last.is_name and not own.words[1:]), is_name=True)
        elif cue.leads & (is_.HISTORY | is_.REPORT) and last.is_name and is_named and not after:
            cue = WORD if " " not in written.strip() and written[-1] in "yxs" else cue
        if cue.leads:
            is_denial = last.leads & is_.DENIAL
            ends_it = cue.leads & (is_.WHICH | is_.TURN) or (is_subject and not last.shows)
            ends_it = ends_it or (cue.leads & (is_.COMPLAINT | is_.REPORT) and not is_denial)
            if is_named or own.says & is_.TRAILS or (ends_it and own.says & is_.DENIAL):
                if _join_state(own, cue, phrases[at + 1 :]):
                    own.written += written + phrases[-1][1]
                    break
                is_whose = cue.leads & is_.KIN and " of " in own.written and last.is_name
                is_reported = own.says & is_.DENIAL and own.written.lower().endswith(" that")
                own = cut()
                own.says = is_.DOUBT * bool(is_reported)  # "it is not true that she has"
                own.says |= is_.DOUBT * bool(is_whose)  # "infant of a diabetic mother with"
            own.lead(cue, written, last)
        elif cue.shows & is_.VALUE:
            is_denied = own.says & is_.DENIAL and last.is_link and not own.says & is_.VALUE
            own = cut() if is_named and not is_denied else own
            own.says = own.says & ~is_.VERB | is_.VALUE
        else:
            is_history = own.says & (is_.FRAME | is_.STANCE) == is_.HISTORY
            if cue.is_name and (own.says & is_.VALUE or (last.trails and own.says & is_.TRAILS)):
                own = cut()
            elif cue.shows & is_.VERB and is_history and is_named and not (after and after.trails):
                own = cut()  # "a man with a history of asthma has a cough"
                own.says = is_.PATIENT
            own.add(cue, written)
        own.written, last = own.written + written, cue
    done.append(own.piece())
    kept = [e for e in done if e.says or _has_words(e.name)]
    return tuple(part for each in kept for part in _parted(each))


def _starts_anew(ahead: list[tuple[Cue, str]]) -> bool:
    """Whether "with" or an age comes next. A trailing cue says nothing of what follows."""
    words = [written.strip().lower() for _, written in ahead]
    return words[0] in ("with", "w/") or bool(ahead[0][0].shows & is_.LATELY and "old" in words)


def _after_relative(cue: Cue, ahead: str) -> Cue:
    """A verb that is not known to make the finding theirs or the patient's leaves it in doubt."""
    if cue.leads:
        return cue
    if _WITNESSES.match(ahead := ahead.strip().lower()):
        return Cue(is_.REPORT, shows=is_.SPEAKS)
    return Cue(shows=is_.DOUBT, is_name=True) if _MAY_WITNESS.match(ahead) else cue


def _is_subject(after: Cue | None) -> bool:
    """Whether a relative who is named before this may have what follows."""
    return bool(after and (after.leads or after.shows & (is_.VERB | is_.QUALIFIED)))


def _between_names(sign: Cue, before: str, written: str, *, trails: bool) -> Cue:
    """A sign between two names is the first one's if the last name has its own sign too."""
    if trails or (before.strip().isupper() and written.strip() != "+"):
        return sign._replace(leads=0, stays=False)
    if sign.leads & is_.MINUS:
        return Cue(shows=is_.DOUBT, is_name=True)
    if written.strip() == "+":  # it may be "and"
        return Cue(is_.PLUS)
    return Cue(shows=is_.IS_PRESENT, is_name=True) if sign.stays else sign


def _join_state(own: _Growing, cue: Cue, rest: list[tuple[Cue, str]]) -> bool:
    """Reads "liver not enlarged" as one denial. But "lump not tender" says that there is a lump."""
    is_state = cue.leads & is_.NOT and len(rest) == 1 and rest[0][0].shows & is_.STATE
    if not is_state or own.says & (is_.LESION | is_.SYMPTOM | is_.VALUE | is_.TRAILS):
        return False
    own.words = [rest[0][1], " ", "".join(own.words[: own.named]).strip()]
    own.says |= is_.NOT | is_.DOUBT * bool(own.says & is_.DENIAL)
    return True


def _parted(piece: Piece) -> Iterator[Piece]:
    """A trailing cue reaches back to "with". A denial reaches only a bare name, or its subject."""
    name, says, written = piece
    if not says & (_CLOSES | is_.THEN):
        yield piece
        return
    is_plain = not says & (is_.STANCE | is_.FRAME | is_.TRAILS & _CLOSES | is_.THEN | is_.DOUBT)
    if is_plain and (parts := _BEFORE_A_MEASURE.match(name)):
        yield Piece(parts[1], says, written)
        yield Piece(parts[2], is_.IS_SOUGHT | is_.NAMED | is_.GUARDS, parts[2])
        return
    head, link, tail = name.partition(" with ")
    if link and not says & (is_.STANCE | is_.FRAME | is_.THEN) and " with " in written:
        yield Piece(head, says & is_.LEADS | is_.NAMED, written.partition(" with ")[0])
        yield Piece(tail, says & ~is_.LEADS, written.partition(" with ")[2])
    elif says & is_.IS_ABSENT and not says & is_.VERB and len(name.split()) > 5:
        yield Piece(name, says | is_.DOUBT, written)
    else:
        yield piece
