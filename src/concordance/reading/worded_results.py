"""What a test's result says, where that is given as a word such as "Negative"."""

from enum import Enum


class Result(Enum):
    """The value of each but the last two is its sentence, around the finding's name."""

    PRESENT = "{}"
    HIGH = "High {}"
    LOW = "Low {}"
    ABNORMAL = "Abnormal {}"
    ABSENT = "No {}"
    NORMAL = "No abnormal {}"
    UNCLEAR = "unclear"  # it may say anything, so it puts an earlier result in doubt
    NONE = "none"  # it is pending or was not done, so an earlier result stands


POSITIVE = {Result.PRESENT, Result.HIGH, Result.LOW, Result.ABNORMAL}
NEGATIVE = {Result.ABSENT, Result.NORMAL}

IN_SNOMED = {
    Result.PRESENT: "52101004 10828004 260373001 373066001",
    Result.ABSENT: "2667000 260385009 260415000 373067005",
}
WORDS = {  # frozen, since Phenopackets are converted by it
    word: result
    for result, words in {
        Result.PRESENT: "present, positive, detected, reactive, yes, pos, mild, moderate, severe",
        Result.ABSENT: "absent, negative, not detected, non-reactive, nonreactive, no, none, neg",
        Result.HIGH: "high, critical high",
        Result.LOW: "low, critical low",
        Result.ABNORMAL: "abnormal, critical abnormal",
        Result.NORMAL: "normal",
        Result.NONE: "pending, not done, not performed, not examined, not tested, not assessed",
        Result.UNCLEAR: "unknown, indeterminate, equivocal, inconclusive, invalid",
    }.items()
    for word in words.split(", ")
}
