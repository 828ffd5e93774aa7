"""Notes that are filled-in forms. They and their labels are model-written."""

import pytest

from tests.reading.notes import weights


@pytest.mark.parametrize(
    "note",
    [
        "Asthma: No Gout: Yes",
        "Gout: Yes Asthma: No",
        "asthma: no gout: yes",
        "ASTHMA: NO CHRONIC GOUT: YES",
        "Asthma: No Gout: left toe",
        "Asthma: N Gout: Y",
        "Asthma: 0 Gout: 1",
        "Asthma: 0\nGout: 0 flares this year",
        "asthma=0; gout=1",
        "Gout stage: 0. Asthma: 0.",
        "Gout: 0,5 cm tophus. Asthma: 0",
        "□ Asthma ■ Gout",
        "Asthma □ Gout ■",
        "Asthma: N\nGout: Y",
        "Asthma:N, Gout:Y",
        "Asthma\tN\nGout\tY",
        "Asthma: false; gout: true",
        "Asthma: Negative Gout: Positive",
        "Asthma: Denies Gout: Present",
        "asthma=false gout=true",
        "Asthma ...... No\nGout ...... Yes",
        "[Y] Gout [N] Asthma",
        "Asthma - No Gout - Yes",
        "Asthma? No\nGout? Yes",
        "Asthma? No Gout? Yes",
        "Asthma?\nNo\nGout?\nYes",
        "Asthma:\nNo\nGout:\nYes",
        "Asthma\nNo\nGout\nYes",
        "Have you had asthma, hay fever or any trouble with breathing? No, never. Gout? Yes.",
        "Asthma (Y/N): N\nGout (Y/N): Y",
        "| Asthma | No |\n| Gout | Yes |",
        "History of asthma: No Gout: Yes",
        "Family history: None Gout: Yes Asthma: No",
        "(-) asthma (+) gout",
        "ROS: (+) gout (-) asthma",
        "Patient is (-)asthma, (+)gout",
        "Denies asthma, (+) gout",
        "Asthma (-) gout (+)",
        "Gout (+ve) asthma (-ve)",
        "Asthma: (-) Gout: (+)",
        "Gout, asthma (-).",
        "[ ] Asthma\n[x] Gout",
        "- [X] Gout\n- [ ] Asthma",
        "[] Asthma [*] Gout",
        "[ ] Hay fever, asthma [ x ] Gout",
        "( ) Asthma (x) Gout",
        "Conditions: ☐ Asthma ☒ Gout",
        "☑Gout □Asthma",
        "Asthma [ ] Gout [x]",
        "Gout [✓]\nAsthma [_]",
        "Asthma: [ ] Yes [x] No Gout: [x] Yes [ ] No",
        "Asthma Yes ☐ No ☒\nGout Yes ☒ No ☐",
        "Asthma? ☐ Yes ☐ No\nGout? ☒ Yes",
        "[x] No asthma [x] Gout",
        "Family history:\nDiabetes: Yes\nAsthma: Yes\n\nGout",
        "Family history: [ ] Diabetes [x] Asthma\nGout",
        "FH (+) asthma. Gout",
        "Denies: ☒ asthma. Gout",
        "Family history: Yes, asthma. Gout",
    ],
)
def test_a_form_supports_only_what_is_ticked_or_answered_yes(note: str) -> None:
    assert weights(note, "asthma", "gout") == [0, 1]


@pytest.mark.parametrize(
    "note",
    [
        "Gout: no asthma",
        "Gout: No asthma Smoker: Yes",
        "Gout: no asthma - good",
        "Gout: N/V, no asthma",
        "Gout with N, V. No asthma",
        "Gout (n=2). Impression: No asthma: lungs clear",
        "Gout? No sign of asthma",
        "Dx: gout, asthma: no",
        "Gout (asthma: no)",
        "No asthma.... Gout",
        "Gout joint culture: negative",
        "Urate (%) in gout. No\nFever",
        "Family history:\nAsthma\nExam: No fever, but gout",
    ],
)
def test_what_only_looks_like_a_form_is_read_as_prose(note: str) -> None:
    assert weights(note, "asthma", "gout") == [0, 1]
