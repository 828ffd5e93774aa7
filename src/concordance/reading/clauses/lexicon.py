"""The words that bear on a finding's mark. The lists are model-written.

Patterns are written as in rules/cues.py. `#` is a number, `#t` a span such as "3d" or "2/52", `#y`
a year, `#a` a span of years such as "2yr", and `#k` one of `OTHER_PEOPLE`.
"""

import re
from functools import cache
from typing import NamedTuple

from concordance.reading.rules.cues import phrases_in

# What a piece says, as bits. These come from the cues that lead its name.
DENIES, NO, NOT, MINUS = 1, 2, 4, 8  # from the longest reach to the shortest
SEEKS, RULES_OUT, GUESSES = 1 << 4, 1 << 5, 1 << 6  # likewise
HISTORY, PREVIOUS, FAMILY, KIN = 1 << 7, 1 << 8, 1 << 9, 1 << 10
COMPLAINT, REPORT, PLUS, PATIENT, PRONOUN = (1 << each for each in range(11, 16))
TURN, WHICH = 1 << 16, 1 << 17  # both end a denial, and `WHICH` keeps to the same person and time
# These come from the cues that trail it.
IS_ABSENT, IS_PRESENT, IS_SEEN, IS_OVER, IS_SOUGHT, IS_KIN = (1 << each for each in range(18, 24))
# These come from its other words.
THEN, LATELY, ONSET = 1 << 24, 1 << 25, 1 << 26
VERB, PLURAL, ALL = 1 << 27, 1 << 28, 1 << 29
ASSERTS = 1 << 30  # nobody denies a thing in such words
QUALIFIED = 1 << 31  # it is more than a name, but could still be denied
SYMPTOM, STATE, LESION = 1 << 32, 1 << 33, 1 << 34
SPEAKS = 1 << 35  # a relative before it only tells of the patient
DOUBT, VALUE, NAMED, VERB_FIRST, DANGLES = (1 << each for each in range(36, 41))
ADVICE, CONDITION = 1 << 41, 1 << 42  # as in "return to us" and "if"
STATES = 1 << 43  # it says how or when something is, so it is no mere name
AWAITS = 1 << 44  # a cue that acts only on a bare name
GUARDS = 1 << 45  # it has one of `MEASURES` after a finding, as in "fever after MMR vaccine"
AROSE = 1 << 46  # its time is when it began, and it may have ended since

DENIAL, SOUGHT = DENIES | NO | NOT | MINUS, SEEKS | RULES_OUT | GUESSES
PAST, RELATIVE = HISTORY | PREVIOUS, FAMILY | KIN
STANCE, FRAME = DENIAL | SOUGHT, PAST | RELATIVE
LEADS = (1 << 18) - 1
TRAILS = IS_ABSENT | IS_PRESENT | IS_SEEN | IS_OVER | IS_SOUGHT | IS_KIN

A_VALUE = "\x04"  # stands in a text for a test's result


class Cue(NamedTuple):
    """What a phrase does before a name, after one, and as part of one."""

    leads: int = 0
    trails: int = 0
    shows: int = 0
    is_name: bool = False  # its words can be a name by themselves
    is_link: bool = False  # it ties what follows to the name before, as a preposition or a time
    stays: bool = False  # in the finding's text, though it leads or trails
    is_first_word: bool = False  # the rest of its phrase is read as usual


WORD = Cue(is_name=True)
ADJECTIVE = Cue(shows=ASSERTS | QUALIFIED, is_name=True)  # before a noun, it asserts nothing

_OTHER_PEOPLE = """
    mother father mom mum dad mommy mummy parent parents sister sisters brother brothers sibling
    siblings sib sibs son sons daughter daughters aunt aunts uncle uncles cousin cousins niece
    nephew grandmother grandfather grandparent grandparents grandma grandpa granny grandad nan
    grandson granddaughter relatives half-brother half-sister mgm mgf pgm wife husband spouse
    partner boyfriend girlfriend friend friends roommate roommates flatmate flatmates housemate
    housemates colleague colleagues coworker coworkers co-worker co-workers classmate classmates
    neighbour neighbor carer caregiver
"""
OTHER_PEOPLE = frozenset(_OTHER_PEOPLE.split())
_KIN = (
    "#k|a_relative|degree_relative|family_member|family_members|his_twin|her_twin|"
    "family|household|household_contact|household_contacts|other_children|other_kids|his_child|her_child|"
    "his_children|her_children|his_kids|her_kids|others_at_home|everyone_at_home"
)
_SIDE = "|maternal|paternal|older|younger|elder|twin|first-degree|first|#|both|several|multiple"
_SIDE += "|mother's|father's"
_WHOSE = "|a|the|his|her|their|my|patient's|the_patient's"
_HX = "history|hx|h/o|hist"
_CANNOT = "cannot|can't|can_not|couldn't|could_not|unable_to"
_PERCEIVE = "find|detect|elicit|palpate|identify|demonstrate|appreciate|feel_a|feel_any"
_OF_NOTE = "|significant|sig|known|relevant|pertinent|other"
_FOR = "|significant_for|notable_for|remarkable_for"
_NOT = "not|never|doesn't|don't|didn't|hasn't|haven't|hadn't|isn't|aren't|wasn't|weren't"
_FOUND = (
    "seen|found|identified|detected|noted|observed|appreciated|demonstrated|visualized|visualised|"
    "evident|apparent|elicited|reported|heard|visible"
)
_EXCLUDED = "ruled_out|excluded"
_SHORT_SPAN = "minute|minutes|min|mins|hour|hours|hr|hrs|h|day|days|d|night|nights"
_LONG_SPAN = "week|weeks|wk|wks|month|months|mo|mos|mth|mths|year|years|yr|yrs|y|decades"
_SPAN = f"{_SHORT_SPAN}|{_LONG_SPAN}"
_SOME = "#|a|an|few|a_few|several|many|some|a_couple_of"
_MONTH = "january|february|march|april|june|july|august|september|october|november|december"
_SYMPTOM = (
    "fever|fevers|cough|rash|pain|pains|headache|nausea|vomiting|diarrhea|diarrhoea|dyspnea|"
    "dyspnoea|wheeze|chills|rigors|edema|oedema|swelling|jaundice|tenderness"
)
MEASURES = (  # against a condition that the patient need not have
    "vaccine|vaccines|vaccination|immunization|immunisation|jab|booster|prophylaxis|"
    "precautions|screen|screening|workup|work-up|risk"
)
_BEING = "is|was|has|had|been|being|be|does|did|remains|remained|seems|appears|looks|came_back"

_CUES = {
    # Denials
    Cue(DENIES, IS_ABSENT, SPEAKS): "deny|denies|denied|denying",
    Cue(DENIES, IS_ABSENT): f"{_EXCLUDED}|negatives, pertinent negatives, negative findings",
    Cue(DENIES): f"""
        neither|nor, negative|neg|-ve|unremarkable|⊖ for, free|clear|devoid of|from,
        {_EXCLUDED} for, rules out,
        no|nil|without |any|other|clinical|obvious evidence|sign|signs|symptoms|features of|for,
        no|nil|without |any suggestion|complaints|complaint of, nothing to suggest, none of,
        {_NOT} |ever have|had|show|reveal|demonstrate|suggest|experience|experienced|noticed,
        fails|failed to show|reveal|demonstrate, {_NOT} known|found|noted to have,
        {_NOT} |been diagnosed|associated|accompanied|consistent with|by, {_NOT} suggestive of,
        {_CANNOT} {_PERCEIVE},
        {_NOT} believe|think|feel |that he|she|it|this|there|the_patient has|is|is_having""",
    Cue(NO, IS_ABSENT): "no|nil|none|zero",
    Cue(NO): "without|w/o|w/out, absence of",
    Cue(NOT): f"""
        {_NOT} |known_to_be, no longer, rather than, instead of, as opposed to, inconsistent with,
        not really|anymore, not at all, not any more""",
    Cue(MINUS, IS_ABSENT): "negative|neg|-ve|⊖",
    # Unlike reflexes or speech, a symptom is no finding by being absent.
    Cue(MINUS, is_first_word=True): f"absent {_SYMPTOM}|chest_pain",
    Cue(NO, is_first_word=True): """
        no change|changes in vision|hearing|appetite|weight|bowel|voice|smell|taste|mental""",
    Cue(trails=IS_ABSENT): f"""
        absent|free|nad|false|←⊖, {_NOT} |been {_FOUND}|present|palpable|felt|confirmed,
        {_CANNOT} be {_FOUND}|felt|palpated""",
    # What is only sought
    Cue(SEEKS): """
        differential|differentials|ddx|d/d |diagnosis|diagnoses |include|includes,
        return precautions|advice, safety netted|netting|net, safety-netted|safety-netting,
        in case of, warned|counseled|counselled|advised|educated about|on|of|re|regarding,
        watch|monitor|observe|look|looking |out for, call |also|us for, return for any""",
    Cue(shows=ADVICE, is_name=True): "return|call|reattend|seek|advised|instructed|told, come back",
    Cue(shows=CONDITION): "if|unless, should he|she|they|there|the|his|her|symptoms",
    Cue(RULES_OUT, IS_SOUGHT): "rule|ruling out, r/o|exclude",
    Cue(RULES_OUT): """
        |need|needs|sent|referred|admitted to exclude|rule_out|r/o|prevent|avoid, risk of|for,
        screen|screened|screening|evaluate|evaluated|assess|check|test|testing|tested for,
        evaluation|eval|workup|work-up|work_up|worked_up|investigated|investigation for,
        prophylaxis|vaccine|vaccination|vaccinated|immunized|immunised for|against, prevention of,
        cannot|can't|can_not|could_not|unable_to|does_not|do_not exclude|rule_out,
        consider|considering, at risk of|for, fear|afraid|scared of""",
    Cue(GUESSES, IS_SOUGHT): "?|suspected|possible|query|queried|considered",
    Cue(GUESSES): """
        possibly|perhaps|maybe|questionable|poss|suspect|whether|vs|versus, question|possibility of,
        may|might|could |this|it|he|she be|have|represent,
        concern|concerns|concerning|suspicious|suspicion|worrisome for|of,
        worried|concerned about, not_sure|unsure|unclear|uncertain|wondering if|whether,
        awaiting""",
    Cue(GUESSES, shows=AWAITS): "is this|it, does he|she have",
    Cue(trails=IS_SOUGHT): f"""
        |needs|need to be {_EXCLUDED}, should|must|will be {_EXCLUDED}, being {_EXCLUDED},
        cannot|can't|can_not|could_not be |entirely|completely {_EXCLUDED},
        {_NOT} |been|yet|yet_been|entirely|completely {_EXCLUDED},
        a possibility|concern, in|on the differential""",
    Cue(trails=IS_SOUGHT, shows=AWAITS): "pending|awaited|ordered|requested|sent|planned",
    Cue(trails=IS_SOUGHT, is_name=True, stays=True): MEASURES,
    # The past
    Cue(HISTORY): f"""
        {_OF_NOTE} |past|previous|prior|remote|personal |medical|surgical {_HX} {_FOR},
        {_OF_NOTE} pmh|pmhx|psh|pshx|phx {_FOR},
        background|b/g |{_HX} of, b/g""",
    Cue(PREVIOUS): """
        previous|prev|prior|former|formerly|remote|healed|s/p|baseline, status post,
        used to have|be|get|smoke|drink, recovered from, resolution of, |known to have had,
        once had, got over, outgrew|survived""",
    Cue(PREVIOUS, IS_OVER): "resolved|previously",
    Cue(trails=IS_OVER): """
        disappeared|vanished|abated|remitted|eradicated|outgrown,
        settled|subsided|gone|stopped|ceased|quit|cured|cleared, in remission, went away,
        cleared up, now|since resolved|settled|gone|stopped|cleared|healed""",
    Cue(shows=THEN, is_link=True): f"""
        |{_SOME} {_LONG_SPAN} ago|back|earlier|previously|prior, #a ago, #y, in #y|{_MONTH},
        in the past, in|during |his|her childhood|infancy|youth|teens|twenties, at baseline,
        as a|an child|kid|baby|infant|teenager|teen, last week|month|year|winter|summer|spring,
        at |the age |of #, when younger|young""",
    Cue(shows=THEN, is_name=True): "childhood, last admission|episode|attack|time|pregnancy",
    # The present
    Cue(shows=LATELY | STATES, is_link=True): f"""
        for|over|x |the |past|last|about|around |{_SOME} {_SPAN}, |for|x #t|#a, # {_SPAN},
        {_SOME} {_SPAN} of, |{_SOME} {_SHORT_SPAN} ago, #t ago, in the past|last |{_SOME} {_SPAN},
        today|tonight|yesterday|overnight, this morning|afternoon|evening|week, last night,
        all day|night, on and off, x #""",
    Cue(shows=LATELY | ONSET | STATES, is_link=True): "since|until",
    Cue(shows=LATELY | ONSET, is_name=True): "started|starting|began|beginning|onset",
    Cue(shows=LATELY, is_name=True): "new|worsening|worse|ongoing|sudden|increasing|new-onset",
    Cue(COMPLAINT, shows=LATELY, is_link=True, stays=True): "now|currently",
    Cue(COMPLAINT): f"""
        p/w|pw|bib|hpi|hpc|o/e, presents|presented|presenting|admitted|referred |with|for,
        comes|came|brought in, attends|attended|here|returns with|for, found to have,
        {_HX} of |the present|presenting illness|complaint, chief|presenting complaint,
        on exam|examination""",
    Cue(COMPLAINT, shows=LATELY, stays=True): f"""
        {_SOME} {_SPAN} {_HX} |of, #t|#a|recent|short|long|brief {_HX} |of""",
    Cue(REPORT, shows=SPEAKS): """
        c/o|complains|complained|complaining|reports|endorses|endorsed|admits|describes|described,
        endorse|complain|states|says|said|notes|notices|mentions|thinks|brings""",
    Cue(REPORT): "#k |is|was|are|were worried|concerned |about|that|by",
    Cue(REPORT, shows=SPEAKS, stays=True): "report",
    Cue(REPORT, shows=SPEAKS | AROSE): "noticed",
    Cue(REPORT, shows=VERB | AROSE, stays=True): "developed|develops",
    Cue(shows=VERB | AROSE, is_name=True): "became|becomes",
    Cue(shows=AROSE, is_name=True): """
        appeared|arose|emerged|erupted|commenced|recurred, came on, first noted|seen|felt|found""",
    Cue(PLUS): "⊕→|positives, positive|pos|+ve|significant|notable|remarkable for",
    Cue(PLUS, IS_PRESENT): "+|⊕|yes",
    Cue(PLUS, IS_PRESENT, stays=True): "positive|pos|+ve",
    Cue(trails=IS_PRESENT): "present|true|←⊕",
    Cue(trails=IS_PRESENT, stays=True): "persists|continues|confirmed",
    Cue(trails=IS_SEEN, stays=True): f"|can_be|could_be {_FOUND}",
    # Other people
    Cue(FAMILY): f"""
        {_OF_NOTE}|strong|positive family|fam|maternal|paternal |medical {_HX} {_FOR},
        {_OF_NOTE}|strong|positive fh|fhx|fmh|fmhx|f/h|famhx {_FOR}""",
    Cue(KIN): f"{_SIDE} {_KIN}",
    Cue(KIN, is_first_word=True): "twin with|has|had|also",
    Cue(trails=IS_KIN): f"""
        in|affects|affecting {_WHOSE} {_SIDE} {_KIN}, |run|runs in |the|his|her|their|my family,
        on both|either sides|side of the|his|her|my family,
        on {_WHOSE} mother's|father's|maternal|paternal side""",
    Cue(PATIENT, shows=VERB, stays=True): "patient|pt|i|i'm|i've",
    Cue(PRONOUN, shows=VERB, stays=True): "he|she|they|he's|she's",
    # A new clause
    Cue(TURN, stays=True): """
        however|although|though|whereas|nevertheless|despite|because|therefore|given,
        secondary|due to, in the setting of, cause|source|etiology|aetiology|explanation of|for""",
    Cue(WHICH): "except|besides |for, apart|aside from, other than",
    Cue(WHICH, stays=True): "which|who",
    # Words of a name, which show that it is not bare
    Cue(shows=VERB): f"{_BEING}|having|it's|there's|will|would|do|am|how|why|what",
    Cue(shows=VERB | PLURAL): "are|were|have",
    Cue(shows=ALL): "all|both",
    Cue(shows=VERB, is_name=True): """
        feels|felt|shows|showed|reveals|revealed|demonstrates|demonstrated|gets|got|keeps|takes|
        smokes|drinks|lives|works|uses|needs|hurts|smells|died|wakes|woke|
        can|cannot|can't|won't|unable""",
    Cue(shows=ASSERTS, is_name=True): f"""
        some|mild|mildly|slight|slightly|very|quite|really|still|just|only|markedly|terrible|awful|
        horrible|dreadful|bad|badly|nasty|minimal|trace|occasional|occasionally|otherwise|well|good|
        ok|okay|alert|afebrile|asymptomatic|unremarkable|wnl|nl|tired|unwell|known|likely|probable|
        probably|presumed|feeling|twice|↑|↓, lots|plenty of, a lot|bit|little,
        consistent with, {_SOME} episodes|episode|times, within normal limits|range,
        no|without |significant|interval|further change|changes|improvement|relief|response|better,
        not only|just|sure|certain|improved|improving|responding|responded|controlled|resolved,
        not resolving|settling|settled|stopped|gone|cleared|better, don't|do_not know, no doubt,
        without difficulty|delay,
        by|with|per|to|from {_WHOSE} {_KIN}, #k of""",
    ADJECTIVE: """
        fine|stable|supple|soft|drowsy|sleepy|sweaty|clammy|dizzy|thirsty|hungry|pale|weak|non|
        tachycardic|bradycardic|tachypneic|tachypnoeic|hypotensive|hypoxic|febrile|lethargic|
        irritable""",
    Cue(shows=QUALIFIED, is_name=True): """
        #|severe|moderate|marked|profuse|copious|heavy|constant|persistent|intermittent|progressive|
        frequent|left|right|bilateral|bilaterally|diffuse|generalized|generalised|widespread|poor|
        small|large|reduced|decreased|dry|productive|clear|brisk|hot|warm|cold|red|sore|itchy""",
    Cue(shows=QUALIFIED | STATE, is_name=True): """
        raised|elevated|high|low|increased|enlarged|distended|dilated|prolonged|stiff|swollen|
        tender|abnormal""",
    Cue(shows=ASSERTS | STATE, is_name=True): "normal|intact",
    Cue(shows=SYMPTOM, is_name=True): f"""
        {_SYMPTOM}|sob|breathlessness|breath|wheezing|confusion|fatigue|dizziness|palpitations|
        weakness|sweats|malaise|bleeding|syncope|discomfort|ache|lethargy|dysuria|sputum""",
    Cue(shows=LESION, is_name=True): "lump|mass|lesion|lesions|nodule|node|nodes|mole|ulcer|spots",
    # Words that are no name by themselves
    Cue(): "a|an|the|any|his|her|their|my|this|there|it|also|ever|that, the following |symptoms",
    Cue(is_link=True): "of|for|in|by|to|from|as|including|per|re, of note",
    Cue(shows=ASSERTS | STATES, is_link=True): "than",
    Cue(shows=QUALIFIED, is_link=True): "on|at|with|w/|after|before|over|during|when|while",
    # These keep a shorter cue within them from acting.
    WORD: """
        gram|triple|rh|rhesus|coagulase|culture|false|o|ab negative|neg|-ve|positive|pos|+ve,
        negative t|thoughts|birefringence|pressure|fluid_balance|symptoms|rods|cocci|bacilli,
        family doctor|physician|practice|planning,
        previously well|healthy|fit, prior to, as soon as possible, #k chromatid|mary,
        type|class|grade|stage #|i, possible to|that|for,
        soft tissue|palate, non hodgkin|hodgkin's, small bowel|cell, large bowel, red flags|flag,
        weight loss|gain, sore throat, high blood pressure, low back, cold intolerance|sores""",
    Cue(shows=DOUBT, is_name=True): """
        unlikely|doubt|doubtful|unsure|n/a|tbd|+/-|±|⊖?, not|less likely|suspected,
        low suspicion|concern|probability|likelihood,
        not |yet assessed|evaluated|examined|tested|checked|asked|done|recorded|documented|stated,
        not applicable|available|known, no data|information|answer, nobody, no one""",
}
# Before a colon, these end whatever section was open.
HEADINGS = frozenset(
    phrases_in(
        """cc|pc|complaint|complaints|symptoms|ros|exam|examination|pe|vitals|obs|observations|labs|
        bloods|results|investigations|imaging|findings|assessment|impression|imp|plan|diagnosis|dx|
        medications|meds|allergies|social|sh|shx|general|gen|abdomen|abdo|chest|lungs|heart|skin|
        today|ecg|ekg|cxr|subjective|objective, social history|hx, physical exam|examination,
        vital signs, review of systems, current symptoms|medications""".replace("|\n        ", "|")
    )
)
# A "history" of these kinds tells of the present.
OF_THE_PRESENT = re.compile(
    r"(?i)(?:(?:clinical|patient|presenting|brief|interval|collateral) )?history$"
    r"|(?:social|drug|medication|travel|sexual|occupational|smoking|alcohol|diet\w*|feeding) "
)
BLANKS = frozenset(("unknown", "unclear", "uncertain", "na", "nk", "declined", "0", "null"))
BLANKS |= {"don't know", "do not know", "not sure"}


class Lexicon(NamedTuple):
    """The cues by their words, and every start of one."""

    cues: dict[str, Cue]
    starts: frozenset[str]


@cache
def lexicon() -> Lexicon:
    """A later phrase replaces the same one above it."""
    cues = {
        phrase.replace("'", ""): cue
        for cue, patterns in _CUES.items()
        for phrase in phrases_in(patterns.replace("|\n        ", "|"))
    }
    split = [each.split() for each in cues]
    starts = {" ".join(words[:end]) for words in split for end in range(1, len(words))}
    return Lexicon(cues, frozenset(starts))
