"""The ways in which a note may write a condition's name, beyond those that share its terms."""

import re

from concordance.node.reading.letters import decomposed
from concordance.node.reading.words import Shape, chunks, tokens

_ROMAN = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII", "XIII"]
_TO_ARABIC = {numeral.lower(): str(number) for number, numeral in enumerate(_ROMAN, 1)}
_OTHER_NUMERAL = _TO_ARABIC | {number: numeral for numeral, number in _TO_ARABIC.items()}
_NUMBERED = re.compile(r"\b(type|stage|grade|class|factor)[ -]([ivx]+|\d+)\b", re.IGNORECASE)
_JOINED_NUMBER = re.compile(r"(?<=[A-Za-z])-?(?=\d{1,2}\b)")
_SPACED_NUMBER = re.compile(r"(?<=[A-Za-z]) (?=\d{1,2}\b)")

# Everyday words that are also the acronyms of conditions. Any word of two letters counts as one.
_EVERYDAY_WORDS = """
    ace aces act add age aid aids aim air all alps amen and ant apt arc are arm art ash ask bad bag
    ban bar bat bed beds bee best bid big bit bold bop bow box bug bus but cab cad cage camp can
    candle cap caps car care cars case cast cat catch chaos charge child chime chip clot cloves
    coach cod cold cop cope cops cord cot crab cramp crash crest crow cup cups cut dad dam damp
    dead dear den did die dig dim dip dish doc dog doll door doors dot dress drip due ear eat egg
    end era eye face fad fall fame fan far fast fat fate fed few fig fire fires fish fit flap flash
    fog fold fop for gain gap gas gave gem get gist got gum had ham hand hands hap has hat head
    heart help hem her hers hid hide him hip his hit hog hop hope hot how hug hut ice ill imp iris
    its jam jaw job kid kids kin lab lad lady lamb lap last law led leg leopard let lid life lip
    lips log lot low mac mad mag man map maps mars mas mash mass mat may meal men mend mess met
    mets mid mild mind mire mist mix mod mode mom mood mop most mud nap net nets new nice nod not
    now oak odd off oil old one opt our out pace pad pads page pain pal pale pals pan panda pandas
    pans pap papa par part pass past pat paw pay pea peg pen pep per pet pets phase pick pie pig
    pin pins pit plan pod poem poems pop port post pot pots press prom pub pump pure put rad rag
    raid ram ran rap rat raw red rest rib rid rim rind rip rod rose rot row run sad safe sag sam
    sand sap sat save saw say scad scan scar sea see set sham she shin ship short sin sip sir sit
    six sky slap sled slip smart snap sob sod son soon sos spa spot stab star step stop stump sub
    sum sun tab tag tam tan tap taps tar tea team tee ten the tic tie tin tip tips toe ton too top
    torch toy trap traps try tub two use van vat vet wag war was wax way web wet whim who why win
    yes yet you zip
"""
_EVERYDAY = frozenset(_EVERYDAY_WORDS.split())


def spellings(name: str) -> list[str]:
    """The name, and the name with its numbers written otherwise: B12 and B 12, type 2 and II."""
    name = decomposed(name)
    renumbered = _NUMBERED.sub(
        lambda found: f"{found[1]} {_OTHER_NUMERAL.get(found[2].lower(), found[2])}", name
    )
    found = [
        spelling
        for each in dict.fromkeys([name, renumbered])
        for spelling in (each, _JOINED_NUMBER.sub(" ", each), _SPACED_NUMBER.sub("", each))
    ]
    return list(dict.fromkeys(found))


def acronyms(name: str) -> list[bool]:
    """For each word of a name, whether a note must write it in capitals to mean the same.

    That is so for ALL and AIDS, and for the letter of hepatitis A. It is not so for GERD, which
    means one thing in any case, nor for a name that is merely written in capitals throughout.
    """
    words = [token for chunk in chunks(name) for token in tokens(chunk) if token.shape & Shape.WORD]
    shouted = name.isupper() and sum(bool(shape & Shape.UPPER) for _, shape in words) > 1
    plain = shouted or any(word == "syndrome" for word, _ in words)
    found = [
        bool(shape & Shape.UPPER)
        and not plain
        and (word in _EVERYDAY or len(word) == 2 > len(words))
        for word, shape in words
    ]
    if len(words) > 1 and words[-1].shape & Shape.ARTICLE:
        found[-1] = True
    return found
