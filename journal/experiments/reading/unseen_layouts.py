"""Notes that were written after the rules for forms and markup, and read once. Model-labelled.

    python journal/experiments/reading/unseen_layouts.py

In each, the patient has anaemia now, and nothing supports epilepsy. It also runs at d48cfc5,
where only HTML lost its markup, and only in a FHIR attachment.
"""
# ruff: noqa: E501

from collections import defaultdict
from itertools import count

from concordance.node.reading import Names, Reader

try:
    from concordance.files.markup import plain_text
except ImportError:
    from concordance.files.attachments import _without_markup

    def plain_text(note):
        return _without_markup(note) if "</" in note or "<br" in note.lower() else note


NOTES = {
    "forms": [
        "Epilepsy: NO   Anaemia: YES   Smoker: NO",
        "1. Epilepsy: No\n2. Anaemia: Yes\n3. Stroke: No",
        "Q1 Do you suffer from epilepsy? N\nQ2 Do you suffer from anaemia? Y",
        "Epilepsy ........ No\nAnaemia ........ Yes",
        "Epilepsy = No; Anaemia = Yes",
        "epilepsy=false anaemia=true",
        "Epilepsy or fits: no, Anaemia: yes",
        "Seizures/epilepsy: Neg  Anaemia: Pos",
        "Epilepsy: Not present\nAnaemia: Present",
        "Epilepsy: -\nAnaemia: +",
        "Epilepsy: 0 Anaemia: 1",
        "[Y] Anaemia [N] Epilepsy",
        "Neuro: (-) headache, (-) epilepsy. Heme: (+) anaemia, (-) bruising.",
        "( - ) epilepsy ( + ) anaemia",
        "-epilepsy +anaemia",
        "☐ Epilepsy   ☐ Stroke   ☑ Anaemia   ☐ Other: ______",
        "Tick all that apply\n[  ] epilepsy\n[X] anaemia\n[  ] none of these",
        "Epilepsy  Y ☐  N ☒\nAnaemia  Y ☒  N ☐",
        "Yes ☐ No ☒ Epilepsy\nYes ☒ No ☐ Anaemia",
        "Epilepsy: No (never had a fit) Anaemia: Yes (iron)",
        "Epilepsy: No. Anaemia: Yes, on iron.",
        "Epilepsy: No / Anaemia: Yes",
        "Q: Epilepsy? A: No\nQ: Anaemia? A: Yes",
        '{"epilepsy": false, "anaemia": true}',
        "Epilepsy: No Iron deficiency anaemia: Yes Type 2 Diabetes: No",
        "FAMILY HISTORY:\nStroke: N\nEpilepsy: Y\nASSESSMENT: anaemia",
        "Epilepsy: unknown\nAnaemia: yes",
        "○ Epilepsy ● Anaemia",
        "Anaemia ✓ Epilepsy ✗",
        "Epilepsy No Anaemia Yes",
    ],
    "prose like forms": [
        "Anaemia: no bleeding source. Neuro: no epilepsy",
        "Impression: No epilepsy. Anaemia - no transfusion needed.",
        "Anaemia? No bleeding was found. No epilepsy.",
        "No epilepsy [1]. Anaemia [see labs].",
        "Anaemia (Hb 8) - never transfused. Denies epilepsy",
        "Anaemia: negative Coombs test. No epilepsy",
        "No asthma, epilepsy or stroke. Anaemia, blood group O (-)",
        "Anaemia\nNo epilepsy\nNo Allergies",
        "Problem: anaemia\nAllergies: none\nEpilepsy: denied",
        "Not epilepsy. Anaemia; none of the tablets helped.",
    ],
    "HTML": [
        "<H2>FAMILY HISTORY</H2><OL><LI>Stroke<LI>Epilepsy</OL><H2>Problems</H2><OL><LI>Anaemia</OL>",
        "<section><header>Family history</header><p>Stroke</p><p>Epilepsy</p></section><p>Anaemia</p>",
        "<p><strong>Family history</strong></p>\r\n<ul>\r\n <li>Stroke</li>\r\n <li>epilepsy</li>\r\n</ul>\r\n<p>Anaemia</p>",
        "<table><caption>Family history</caption><thead><tr><th>Condition</th><th>Who</th></tr></thead><tbody><tr><td>Stroke</td><td>Aunt</td></tr><tr><td>Epilepsy</td><td>Son</td></tr></tbody></table><p>Anaemia</p>",
        "<table><tr><th>Family history:</th></tr><tr><td>Stroke</td></tr><tr><td>Epilepsy</td></tr><tr><th>Diagnosis</th></tr><tr><td>Anaemia</td></tr></table>",
        "<table><tr><td>Family history:</td><td>Stroke<br>Epilepsy</td></tr><tr><td>Problem</td><td>Anaemia</td></tr></table>",
        "<div>Family history:</div><div>Stroke</div><div>Epilepsy</div><div>&nbsp;</div><div>Anaemia</div>",
        "<h4>Denies</h4><ul><li>Headache</li><li>Epilepsy</li></ul><p>Anaemia</p>",
        "<!DOCTYPE html><html><head><title>Epilepsy clinic</title></head><body>Anaemia</body></html>",
        "<p>No&nbsp;sign of\r\n\r\n   <em>focal</em>\r\n   Epilepsy.</p><p>An&aelig;mia or anaemia</p>",
        "<p>Dx: <strike>epilepsy</strike> anaemia<!-- epilepsy --></p>",
        "<p class=MsoNormal><![if !supportLists]>1.<![endif]>No epilepsy<o:p></o:p></p><p class=MsoNormal>Anaemia</p>",
        "No epilepsy<BR>Anaemia",
        "<style>.x{text-decoration:line-through}</style><p><span class=x>Epilepsy</span> Anaemia</p>",
        "<h2>Family history</h2><h3>Maternal</h3><ul><li>Epilepsy</li></ul><h2>Now</h2>Anaemia",
        "<h3>Family history</h3><ul><li>Stroke: mother</li><li>Epilepsy: father</li></ul>Anaemia",
        "<label><input type=checkbox disabled> Epilepsy</label><label><input type=checkbox checked=checked> Anaemia</label>",
        "&lt;p&gt;No epilepsy&lt;/p&gt;&lt;p&gt;Anaemia&lt;/p&gt;",
    ],
    "escapes": [
        r"Anaemia.\r\n\r\nDenies epilepsy.",
        r"Family history:\nStroke\nEpilepsy\n\nAnaemia",
        r"S:\nNo epilepsy\nA:\nAnaemia",
        r"Epilepsy:\tNo\nAnaemia:\tYes",
        r"No epilepsy\rAnaemia",
        r"Scan at \\\\pacs\\new.\nNo epilepsy\nAnaemia",
        r"Pale.\\nNo epilepsy.\\nAnaemia.",
        r"Pale\nno epilepsy\nanaemia",
        r"He said \"tired\".\nNo epilepsy.\nAnaemia",
    ],
}

reader = Reader(defaultdict(count().__next__).__getitem__)
names = Names([reader.spell("epilepsy"), reader.spell("anaemia")])
for kind, notes in NOTES.items():
    wrong = []
    for note in notes:
        found = names.find(*reader.read([plain_text(note)]))
        if (found.names.tolist(), found.weights.tolist()) != ([1], [1]):
            wrong.append(note)
    print(f"{kind}: {len(notes) - len(wrong)} of {len(notes)}", *map(ascii, wrong), sep="\n    ")
