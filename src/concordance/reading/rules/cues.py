"""The phrases and punctuation that change what a text says about the words near them.

A cue may open a scope, which gives its context to the words that follow until something closes
it. It may also give a context to the words behind it, back to a comma or a fence. Where cues
overlap, the longest wins, so "no change in" keeps "no" from acting.

A cue before a colon, or on a line of its own, is a heading. Its scope is the rest of the sentence.
If the heading ends its line, the scope is the section: up to a blank line or the next colon.
"""

import re
from collections.abc import Iterator
from enum import IntEnum
from itertools import product
from typing import NamedTuple

from concordance.reading.rules.marks import Context

# A snapshot is asked by the edition that read its notes, so it keeps its scores and fingerprint.
OLDEST_EDITION, EDITION = 3, 4
# Hubs read questions by this one. It is frozen, since every epoch's cutoffs rest on it. What it
# misreads shows in an answer's reading, where the asker can correct it.
QUESTIONS_EDITION = 5


class Trait(IntEnum):
    """Bits that `scopes.h` and `forms.h` act on. `text.h` has the same."""

    BRIEF = 1 << 0  # its scope ends at a comma, unless the list goes on to an "or"
    NEXT_WORD = 1 << 1  # its scope is one word
    IF_LAST = 1 << 2  # it acts on the words behind only if punctuation follows it
    OVER_COMMAS = 1 << 3  # it acts on a whole list behind it
    FENCE = 1 << 4  # later cues don't reach back past it
    CONTINUES = 1 << 5  # a line that ends with it was wrapped
    ALTERNATIVE = 1 << 6
    SECTION = 1 << 7  # at the start of a line, it ends the section before
    COMMA = 1 << 8
    COLON = 1 << 9
    SEMICOLON = 1 << 10
    FULL_STOP = 1 << 11
    OPEN_BRACKET = 1 << 12
    CLOSE_BRACKET = 1 << 13
    JOINS = 1 << 14  # a name may span its punctuation, as in "diabetes, type 2"
    PROMPTS = 1 << 15  # on a form, an answer may follow it
    BLANK = 1 << 16  # on a form, it may stand where no answer was given
    DETAIL = 1 << 17  # a label with it asks about a condition that is there: "cause of"
    ASKS = 1 << 18  # at a label's end, it adds nothing to the word before: "asthma status"
    WHOLE = 1 << 19  # it needs no words after it, so a closer or a comma may end it at once
    IF_FIRST = 1 << 20  # it opens its scope only at the start of a phrase
    FIRST_WORD = 1 << 21  # only its first word is the cue, and the rest are read as usual
    ATTACHES = 1 << 22  # a whole cue right before it is not whole after all
    ENDS_LIST = 1 << 23  # it ends even a denial that a heading opened
    NEXT_NAME = 1 << 24  # its scope ends at any cue or punctuation
    MAY_BE_RESULT = 1 << 25  # between a comma and its sentence's first colon, it acts only behind
    IF_PROMPTED = 1 << 26  # it is a blank only after a prompt
    BEFORE_COLON = 1 << 27  # its phrase ends with a colon, which is no part of the cue


class Cue(NamedTuple):
    """What some phrases do. `opens` and `closes` have bit c set for context c."""

    opens: int = 0
    closes: int = 0
    behind: Context = Context.PRESENT
    reach: int = 8  # how many words back `behind` applies
    traits: int = 0


_POSSIBLE, _HISTORY, _HYPOTHETICAL, _FAMILY, _NEGATED = (1 << each for each in range(1, 6))
_PRESENT = 1 << Context.PRESENT
_DOUBTS = _POSSIBLE | _HYPOTHETICAL | _NEGATED
_EVERYTHING = _DOUBTS | _HISTORY | _FAMILY

_BE = "is|are|was|were|has_been|have_been|had_been"
_NOT_BE = "isn't|aren't|wasn't|weren't"
_NOT_DO = "not|doesn't|don't|didn't|hasn't|haven't|hadn't"
_FOUND = (
    "seen|found|present|identified|detected|noted|observed|appreciated|demonstrated|visualized|"
    "visualised|evident|apparent|elicited|confirmed|palpable|reported"
)
_EXCLUDED = "ruled_out|excluded"
_RELATIVE = (
    "mother|father|mom|mum|dad|parent|parents|sister|sisters|brother|brothers|sibling|siblings|"
    "son|sons|daughter|daughters|aunt|aunts|uncle|uncles|cousin|cousins|niece|nephew|grandmother|"
    "grandfather|grandparent|grandparents|grandma|grandpa|relatives|family_member|family_members"
)
_OTHER_PERSON = "wife|husband|spouse|partner|friend|roommate"
_WHOSE = "|a|the|his|her|their|my|both|one|two|patient's|the_patient's"
_SIDE = "|maternal|paternal|older|younger|twin|first-degree"
_HAVING = "has|have|had|with|is|was|were|died|suffers|suffered|diagnosed"
_SUBJECT = "he_has|he_is|she_has|she_is|it_is|this_is|there_is|the_patient_has|the_patient_is"
_ASSESSED = (
    "assessed|evaluated|examined|tested|checked|screened|asked|answered|done|recorded|documented|"
    "stated"
)
_SPAN = "hour|hours|day|days|week|weeks|month|months"
_TEST = "test|tests|testing|workup|work_up|screen|pcr|swab|serology|antigen"

# Phrases are separated by commas. "a|b" is either word, "|a" may be left out, "_" is a space within
# one choice, and "a|," is that word or a comma.
_NEGATIONS = {
    Cue(opens=_NEGATED, traits=Trait.FENCE): f"""
        deny|denying|neither|nor, |{_TEST} |{_BE}|came_back negative|neg for, free of,
        no evidence|sign|signs|suggestion|history|hx, without evidence|sign|signs|history|any,
        {_NOT_DO} have|had|show|reveal|demonstrate|report|endorse|complain|experience|suggest,
        fails|failed to show|reveal|demonstrate, never had|has, has|have|had not {_FOUND},
        |{_BE} ruled out for, rules out, |{_BE} not found|noted|observed to have,
        |{_BE} unlikely to be|have|represent, {_NOT_DO} believe|think|feel |that |{_SUBJECT},
        pertinent negatives, unremarkable for, nothing to suggest, denies|negative_for -""",
    Cue(opens=_NEGATED, traits=Trait.BRIEF | Trait.FENCE): f"""
        {_NOT_DO}|{_NOT_BE}|never|without|w/o, rather than, instead of, as opposed to, doubt,
        clear|absence|lack of, inconsistent with, no longer,
        low suspicion|concern|probability|likelihood for|of""",
    Cue(opens=_NEGATED, traits=Trait.NEXT_WORD): "non",
    Cue(opens=_NEGATED, behind=Context.NEGATED, traits=Trait.IF_LAST | Trait.FENCE): """
        no|nil|none|denies|denied""",
    Cue(opens=_NEGATED, behind=Context.NEGATED, traits=Trait.IF_LAST | Trait.BRIEF): f"""
        {_EXCLUDED}|unlikely, not|less likely|suspected""",
    Cue(behind=Context.NEGATED, traits=Trait.FENCE): f"""
        is|was|has_been|had_been |now|effectively {_EXCLUDED}, {_EXCLUDED} by|on|with|after,
        |{_BE} not {_FOUND}, {_NOT_BE} {_FOUND}, has|have not been {_FOUND},
        {_BE}|came_back absent|denied|negative, {_BE}|seems |very|thought|felt unlikely""",
    Cue(behind=Context.NEGATED, traits=Trait.IF_LAST): "absent|refuted",
    Cue(behind=Context.NEGATED, reach=16, traits=Trait.OVER_COMMAS | Trait.FENCE): f"""
        are|were|have_been |all|both {_EXCLUDED}""",
    Cue(behind=Context.NEGATED, reach=1): f"negative|neg|free, {_TEST} |{_BE}|came_back negative",
}
_RELATIVES = {
    Cue(opens=_FAMILY, traits=Trait.FENCE): f"""
        family|fam|maternal|paternal |medical history|hx|h/o, fh|fhx|fmh|fmhx|f/h, {_RELATIVE} -,
        {_RELATIVE}|relative|{_OTHER_PERSON} |also|who|now {_HAVING}""",
    Cue(opens=_FAMILY, traits=Trait.BRIEF | Trait.FENCE): _RELATIVE,
    Cue(behind=Context.FAMILY, traits=Trait.FENCE): f"""
        in {_WHOSE} {_SIDE} {_RELATIVE}|relative, |run|runs in |the|his|her|their|my family""",
    Cue(opens=_FAMILY, behind=Context.FAMILY, traits=Trait.IF_LAST): f"( {_SIDE} {_RELATIVE}",
}
_HYPOTHESES = {
    Cue(opens=_HYPOTHETICAL, traits=Trait.FENCE): """
        to exclude, if, unless, in case of, should he|she|they|there, risk|risks of|for,
        return|watch|monitor|observe|look|looking for, warned|counseled|counselled about|on""",
    Cue(opens=_HYPOTHETICAL, traits=Trait.BRIEF | Trait.FENCE): """
        screen|screened|screening|evaluate|assess|check|test|testing|tested for,
        evaluation|workup|work_up|prophylaxis|vaccine|vaccination|vaccinated for|against,
        immunized|immunised against, to prevent|avoid, prevention of, exposure|exposed to,
        contact with""",
    Cue(opens=_HYPOTHETICAL, traits=Trait.NEXT_WORD): "pre|pseudo",
    Cue(opens=_HYPOTHETICAL, behind=Context.HYPOTHETICAL, traits=Trait.IF_LAST | Trait.FENCE): """
        rule|ruling out, r/o, ro""",
    Cue(behind=Context.HYPOTHETICAL, traits=Trait.FENCE): f"""
        to|should|must|will be {_EXCLUDED}, is|are being {_EXCLUDED}""",
    Cue(behind=Context.HYPOTHETICAL, reach=1): """
        vaccine|vaccines|vaccination|immunization|immunisation|shot|jab|booster,
        screen|screening|prophylaxis|prevention|precautions|exposure|risk""",
}
_HISTORIES = {
    Cue(opens=_HISTORY, traits=Trait.FENCE): """
        history|hx of, h/o, hx, pmh|pmhx|psh|pshx, past|previous|prior |medical|surgical history,
        medical|surgical history, history |is significant|notable|remarkable for""",
    Cue(opens=_HISTORY, traits=Trait.BRIEF | Trait.FENCE): """
        previous|previously|prior|former|remote|healed, s/p, status post, recovered from,
        resolution of""",
    Cue(opens=_HISTORY, behind=Context.HISTORY, traits=Trait.IF_LAST | Trait.BRIEF): "resolved",
    Cue(behind=Context.HISTORY, traits=Trait.FENCE): """
        years|year|yrs ago, in the past, in childhood|infancy|remission, as a child,
        has|have|had|now|since resolved""",
}
_POSSIBILITIES = {
    Cue(opens=_POSSIBLE, closes=_NEGATED, traits=Trait.BRIEF | Trait.FENCE): """
        possible|possibly|probable|probably|presumed|presumably|perhaps|questionable|poss|prob,
        suspect|query|consider|vs|versus, question of, may|might|could be|have|represent,
        concern|concerning|suspicious|suspicion|worrisome for|of,
        cannot|can't|can_not|could_not|unable_to|does_not|do_not exclude|rule_out""",
    Cue(opens=_POSSIBLE, traits=Trait.FENCE): "differential|differentials|ddx |diagnosis|diagnoses",
    Cue(opens=_POSSIBLE, behind=Context.POSSIBLE, traits=Trait.IF_LAST | Trait.BRIEF): "suspected",
    Cue(behind=Context.POSSIBLE, traits=Trait.FENCE): f"""
        cannot|can't|can_not|could_not be |entirely|completely {_EXCLUDED},
        |{_BE}|has|have not |been|yet|entirely|completely {_EXCLUDED},
        is|are|was|were|remains possible|suspected""",
}
_CLOSERS = {
    # The patient's present state is the subject again.
    Cue(closes=_EVERYTHING, traits=Trait.FENCE): f"""
        presents|presented|presenting|admitted|referred, complains|complaining|c/o,
        now|today|currently, comes|came in, here|seen for|with, patient|pt has|had|is|was,
        |{_RELATIVE} reports|states|says|notes|noticed|brought, but he|she|the_patient,
        and|, |a|the diagnosis""",
    Cue(closes=_DOUBTS | _HISTORY, traits=Trait.FENCE | Trait.SECTION): """
        assessment|impression|plan|diagnoses|dx, final|discharge|primary|working diagnosis""",
    Cue(closes=_DOUBTS | _HISTORY, traits=Trait.FENCE): "developed|develops, found to have",
    Cue(closes=_DOUBTS, traits=Trait.FENCE): """
        but|however|although|though|yet|except|whereas|while|nevertheless|nonetheless|despite,
        apart|aside from, other than, besides, which|who, because|since|so|therefore,
        positive for, significant|notable|remarkable for, diagnosed|treated|started|endorses|admits,
        confirms|confirmed|shows|showed|reveals|revealed, in the setting of, secondary|due to,
        and|, he|she|they|i|it|there|has|had|is|was|does|only|just|likely|known|consistent_with""",
    Cue(closes=_DOUBTS, traits=Trait.FENCE | Trait.DETAIL): """
        cause|causes|source|etiology|aetiology|reason|explanation of|for""",
}
_FORMS = {
    Cue(traits=Trait.BLANK): """
        n/a|na|n/k|nk|n/d|unknown|unk|unsure|uncertain|unanswered|unassessed|unrecorded|tbd|null,
        declined|refused|unable to answer|say|assess""",
    Cue(opens=_NEGATED, traits=Trait.BLANK | Trait.BRIEF | Trait.FENCE): f"""
        not |yet {_ASSESSED} |today|this_visit, not applicable|available|known, don't|do_not know,
        prefer|prefers not to say|answer""",
    Cue(opens=_NEGATED, traits=Trait.BLANK | Trait.FENCE): "no data|information|answer",
    Cue(traits=Trait.DETAIL | Trait.CONTINUES): """
        type|date|onset|duration|severity|stage|grade|site|origin|trigger of|for""",
    Cue(traits=Trait.ASKS): "status|history|diagnosis|present",
}
# These open and close nothing. Most are here to keep a shorter cue within them from acting.
_INERT = {
    Cue(traits=Trait.FENCE): f"""
        no|without |significant|interval|further change|changes|increase|improvement|relief,
        not only|just|necessarily|certain|sure|improved|improving|responding|controlled,
        with or|and without, whether or not, no doubt, without difficulty|delay, gram negative,
        {_SPAN} history|hx |of, history of |the present|presenting illness|complaint, prior to,
        as soon as possible, by|with|per|to {_WHOSE} {_RELATIVE}|{_OTHER_PERSON}, mother|father of,
        free fluid|air, with|on""",
    # They may stand between an opener and a closer that it disarms: "never been diagnosed".
    Cue(): "been|being|ever|formally|clinical|current|real|strong",
    Cue(traits=Trait.CONTINUES): "of|for|and|the|to|any",
    Cue(traits=Trait.CONTINUES | Trait.ALTERNATIVE): "or",
    Cue(traits=Trait.COMMA | Trait.JOINS): ",_type|,_stage|,_grade",
    Cue(traits=Trait.JOINS): "e . coli, c . diff|difficile, h . pylori, s . aureus",
}
_GROUPS = [_NEGATIONS, _RELATIVES, _HYPOTHESES, _HISTORIES, _POSSIBILITIES, _CLOSERS, _INERT]

_BARE_NO = "no|nil|without|w/o|denies|without_any|denies_any"
_QUALIFIER = "known|other|significant|relevant|pertinent"
_NO = f"{_BARE_NO} |{_QUALIFIER}"
_FOR = "significant_for|notable_for|remarkable_for"
_OWN_PAST = (
    "pmh|pmhx|psh|pshx|medical_history|surgical_history|past_history|previous_history|"
    "prior_history|past_medical_history|previous_medical_history|prior_medical_history|"
    "past_surgical_history|previous_surgical_history|prior_surgical_history"
)
_FAMILY_PAST = "fh|fhx|fmh|fmhx|f/h|family_history|family_hx|fam_hx|family_medical_history"
_TELL = "report|state|say|note|notice"
_EXCEPT = "except|besides|other_than|apart_from"
# A phrase here replaces the same one above.
_SINCE_EDITION_4 = {
    # Before a colon, these open their second context, if any. Otherwise they only deny.
    **{
        Cue(opens=_NEGATED | heads, traits=Trait.WHOLE | Trait.FENCE): phrases
        for heads, phrases in {
            0: f"{_BARE_NO} history|hx, {_NO} history|hx {_FOR}",
            _PRESENT: f"{_BARE_NO} {_QUALIFIER} history|hx, {_NO} history|hx of_note",
            _HISTORY: f"{_NO} {_OWN_PAST} |of_note|{_FOR}",
            _FAMILY: f"{_NO} {_FAMILY_PAST} |of_note|{_FOR}",
        }.items()
    },
    Cue(traits=Trait.CONTINUES | Trait.ATTACHES): "of",
    Cue(traits=Trait.COMMA | Trait.CONTINUES | Trait.ATTACHES): ",_including",
    Cue(closes=_DOUBTS, traits=Trait.FENCE | Trait.ATTACHES): "positive for, which suggests",
    Cue(opens=_POSSIBLE, closes=_NEGATED, traits=Trait.BRIEF | Trait.FENCE | Trait.ATTACHES): """
        concerning|suspicious|worrisome for|of""",
    Cue(opens=_HISTORY, traits=Trait.WHOLE | Trait.FENCE): _OWN_PAST,
    Cue(opens=_FAMILY, traits=Trait.WHOLE | Trait.FENCE): _FAMILY_PAST,
    Cue(opens=_HISTORY, traits=Trait.FENCE): f"{_NO} {_OWN_PAST} {_EXCEPT}",
    Cue(opens=_FAMILY, traits=Trait.FENCE): f"{_NO} {_FAMILY_PAST} {_EXCEPT}",
    Cue(opens=_NEGATED, traits=Trait.BRIEF | Trait.FENCE): "w/out",
    Cue(
        opens=_NEGATED, behind=Context.NEGATED, reach=1, traits=Trait.IF_FIRST | Trait.NEXT_WORD
    ): "negative|neg|negatives",
    # These are findings, unless "negative" is the result of the word before.
    Cue(behind=Context.NEGATED, reach=1, traits=Trait.FIRST_WORD): """
        negative symptoms|rods|cocci|bacilli, negative t wave|waves""",
    Cue(): """
        negative t|thoughts|birefringence|pressure|fluid_balance,
        schizophrenia|psychosis negative symptoms""",
    Cue(
        opens=_NEGATED, traits=Trait.IF_FIRST | Trait.COLON | Trait.PROMPTS
    ): "absent|negative_findings :",
    Cue(closes=_EVERYTHING, traits=Trait.FENCE): f"parents {_TELL}, any|or c/o|complains",
    Cue(closes=_EVERYTHING, traits=Trait.FENCE | Trait.ENDS_LIST): "p/w, c/o, presents|complains",
    Cue(closes=_EVERYTHING, traits=Trait.FENCE | Trait.ENDS_LIST | Trait.FIRST_WORD): """
        presented|presenting with""",
    Cue(opens=_FAMILY, traits=Trait.BRIEF | Trait.FENCE): f"""
        both |of |the|his|her parents {_TELL}, parents {_TELL} |that they|both|having|being""",
}
_DESCRIBES = (
    "describes|described|mentions|mentioned|reported|stated|said|noted|notices|observed|thinks|"
    "believes|tells_me|is_worried_about|is_concerned_about"
)
# Unlike reflexes or speech, these are no finding by being absent.
_SYMPTOM = (
    "fever|fevers|cough|rash|pain|chest_pain|abdominal_pain|headache|nausea|vomiting|diarrhea|"
    "diarrhoea|dyspnea|dyspnoea|wheeze|chills|rigors|edema|oedema|swelling|jaundice|tenderness"
)
_SINCE_EDITION_5 = {
    # Nobody denies a thing in such words.
    Cue(closes=_DOUBTS, traits=Trait.FENCE): """
        and|, terrible|awful|horrible|dreadful|bad|nasty|really|still|lots_of|feels|feeling""",
    Cue(closes=_EVERYTHING, traits=Trait.FENCE): f"""
        {_RELATIVE} {_DESCRIBES}, parents describe|mention|think|believe,
        parents {_TELL} |that they noticed|saw|found|observed|heard""",
    Cue(traits=Trait.CONTINUES | Trait.ALTERNATIVE): "or c/o",
    Cue(opens=_NEGATED, traits=Trait.FENCE): """
        no|nil|without|denies|denied|negative_for |any signs|sign|symptoms|evidence|complaints of,
        no|nil|without|denies|denied |any history|hx of,
        no|no_longer|denies complains|complaining of,
        denies|denied|negative_for|none_of |any_of the following |symptoms""",
    Cue(
        opens=_NEGATED,
        behind=Context.NEGATED,
        reach=1,
        traits=Trait.IF_FIRST | Trait.NEXT_NAME | Trait.MAY_BE_RESULT,
    ): "negative|neg",
    Cue(
        opens=_NEGATED,
        behind=Context.NEGATED,
        traits=Trait.IF_FIRST | Trait.IF_LAST | Trait.BEFORE_COLON | Trait.MAY_BE_RESULT,
    ): "absent|negative_findings|not_present :",
    Cue(behind=Context.NEGATED, reach=1, traits=Trait.COLON): f"{_TEST} ,_negative :",
    Cue(opens=_NEGATED, traits=Trait.NEXT_NAME | Trait.FIRST_WORD): f"absent {_SYMPTOM}",
    Cue(traits=Trait.BLANK | Trait.IF_PROMPTED): "na",  # "raised Na" is no blank
    # Unlike a note, a question seldom gives advice, and often has "worse if he lies down".
    Cue(traits=Trait.FENCE): "if|unless",
    Cue(
        opens=_HYPOTHETICAL, traits=Trait.FENCE
    ): "return|come_back|reattend|seek_care|seek_help if",
    # These are part of a finding's name, or end the one in "neg fever pos cough".
    Cue(): """
        non, exposure|exposed |to, contact with, absent cough|pain reflex|sensation|response,
        pos|positive""",
}
_PUNCTUATION = {
    Cue(traits=Trait.COMMA | Trait.CONTINUES): ",",
    Cue(traits=Trait.COLON | Trait.PROMPTS): ":",
    Cue(traits=Trait.PROMPTS): "=",
    Cue(traits=Trait.SEMICOLON): ";",
    Cue(traits=Trait.FULL_STOP): ".!\0",
    Cue(traits=Trait.FULL_STOP | Trait.PROMPTS | Trait.BLANK): "?",
    Cue(traits=Trait.OPEN_BRACKET): "(",
    Cue(traits=Trait.CLOSE_BRACKET): ")",
    Cue(closes=_DOUBTS, traits=Trait.COMMA | Trait.PROMPTS | Trait.BLANK): "-",
}


def cues(edition: int = EDITION) -> Iterator[tuple[Cue, list[str]]]:
    """Each cue, with every phrase that gives it."""
    found = [(cue, phrases_in(e)) for group in [*_GROUPS, _FORMS] for cue, e in group.items()]
    for changes in [_SINCE_EDITION_4, _SINCE_EDITION_5][: edition - OLDEST_EDITION]:
        newer = [(cue, phrases_in(each)) for cue, each in changes.items()]
        replaced = {phrase for _, phrases in newer for phrase in phrases}
        found = [(cue, [e for e in each if e not in replaced]) for cue, each in found] + newer
    yield from found
    for cue, signs in _PUNCTUATION.items():
        yield cue, list(signs)


def phrases_in(patterns: str) -> list[str]:
    """Every phrase that these patterns give."""
    return [
        " ".join(filter(None, words)).replace("_", " ")
        for pattern in re.split(r"(?<!\|),\s", patterns)
        for words in product(*(word.split("|") for word in pattern.split()))
    ]
