"""The words that synthetic notes and questions are made of."""

from itertools import product


def _list(text: str) -> list[str]:
    return [" ".join(item.split()) for item in text.split(",")]


# For each speciality: its diseases, then the complaints that bring patients to it.
SPECIALITIES = [
    (
        _list("""pericarditis, myocarditis, endocarditis, cardiomyopathy, heart failure, angina,
            atrial fibrillation, aortic stenosis, heart block, aortitis"""),
        _list("""palpitations, syncope, orthopnea, murmur, tachycardia, bradycardia, chest
            tightness, ankle edema, claudication, hypotension, cyanosis, friction rub, gallop,
            bruit, irregular pulse, diaphoresis, presyncope, cardiomegaly, thrill, heave"""),
    ),
    (
        _list("""pneumonia, asthma, bronchitis, bronchiectasis, pleurisy, emphysema, sarcoidosis,
            pulmonary fibrosis, alveolitis, pneumothorax"""),
        _list("""cough, wheeze, dyspnea, hemoptysis, sputum, crackles, stridor, clubbing,
            hypoxia, tachypnea, hoarseness, snoring, rhonchi, effusion, consolidation,
            atelectasis, hypercapnia, infiltrates, apnea, congestion"""),
    ),
    (
        _list("""hepatitis, pancreatitis, colitis, gastritis, cholangitis, esophagitis,
            cirrhosis, diverticulitis, enteritis, cholecystitis"""),
        _list("""jaundice, diarrhea, constipation, bloating, heartburn, dysphagia, melena,
            ascites, hepatomegaly, steatorrhea, tenesmus, hematemesis, dyspepsia, belching,
            regurgitation, colic, guarding, distension, early satiety, varices"""),
    ),
    (
        _list("""meningitis, encephalitis, migraine, epilepsy, neuropathy, myelitis, myasthenia,
            dystonia, parkinsonism, dementia"""),
        _list("""tremor, vertigo, diplopia, photophobia, numbness, tingling, seizures, aphasia,
            ataxia, ptosis, nystagmus, dysarthria, rigidity, clonus, amnesia, aura,
            hyperreflexia, fasciculations, spasticity, foot drop"""),
    ),
    (
        _list("""nephritis, nephrosis, cystitis, pyelonephritis, kidney failure, urethritis,
            nephrolithiasis, prostatitis, tubular acidosis, hydronephrosis"""),
        _list("""hematuria, proteinuria, dysuria, oliguria, nocturia, urgency, hesitancy,
            pyuria, incontinence, retention, anuria, casts, puffy eyelids, hypertension, uremia,
            crystalluria, frothy urine, bacteriuria, anasarca, dribbling"""),
    ),
    (
        _list("""leukemia, lymphoma, anemia, myeloma, thrombocytopenia, neutropenia,
            polycythemia, myelofibrosis, thrombosis, hemochromatosis"""),
        _list("""pallor, bruising, petechiae, purpura, splenomegaly, lymphadenopathy, epistaxis,
            bleeding gums, night sweats, blasts, schistocytes, macrocytosis, microcytosis,
            glossitis, plethora, rouleaux, menorrhagia, koilonychia, spherocytes, pica"""),
    ),
    (
        _list("""thyroiditis, diabetes, hypothyroidism, hyperthyroidism, acromegaly,
            hypopituitarism, adrenal insufficiency, hyperparathyroidism, osteoporosis,
            hypogonadism"""),
        _list("""thirst, polyuria, goiter, hirsutism, striae, galactorrhea, amenorrhea,
            flushing, heat intolerance, exophthalmos, tetany, gynecomastia, hyperpigmentation,
            salt craving, obesity, myxedema, acanthosis, polyphagia, infertility, fractures"""),
    ),
    (
        _list("""arthritis, vasculitis, lupus, gout, myositis, scleroderma, spondylitis,
            bursitis, tendinitis, polymyalgia"""),
        _list("""morning stiffness, synovitis, arthralgia, myalgia, dactylitis, tophi, crepitus,
            nodules, livedo, enthesitis, dry eyes, uveitis, sclerodactyly, limp, erosions,
            contractures, calcinosis, sacroiliitis, kyphosis, subluxation"""),
    ),
    (
        _list("""dermatitis, psoriasis, urticaria, cellulitis, pemphigus, rosacea, folliculitis,
            alopecia, panniculitis, vitiligo"""),
        _list("""pruritus, plaques, blisters, pustules, scaling, wheals, papules, erythema,
            crusting, fissures, macules, ulcers, lichenification, telangiectasia, comedones,
            nail pitting, excoriations, xerosis, vesicles, induration"""),
    ),
    (
        _list("""sinusitis, otitis, tonsillitis, laryngitis, rhinitis, mastoiditis,
            labyrinthitis, conjunctivitis, keratitis, parotitis"""),
        _list("""tinnitus, earache, otorrhea, sneezing, anosmia, sore throat, halitosis, trismus,
            deafness, rhinorrhea, polyps, drooling, lacrimation, floaters, blurred vision,
            odynophagia, exudate, dysphonia, postnasal drip, chemosis"""),
    ),
]

# What else a note may call a disease.
SYNONYMS = dict(
    pair.split(" = ")
    for pair in _list("""pericarditis = pericardial inflammation, endocarditis = valve infection,
        heart failure = CHF, atrial fibrillation = AF, aortic stenosis = AS,
        heart block = AV block, pneumonia = chest infection, asthma = reactive airway disease,
        pleurisy = pleuritis, emphysema = COPD, sarcoidosis = sarcoid,
        pulmonary fibrosis = lung scarring, pneumothorax = collapsed lung,
        hepatitis = liver inflammation, colitis = IBD, esophagitis = GERD,
        cirrhosis = liver scarring, cholecystitis = gallbladder inflammation,
        epilepsy = seizure disorder, neuropathy = nerve damage, myasthenia = MG,
        parkinsonism = Parkinson's disease, dementia = neurocognitive disorder, cystitis = UTI,
        nephrosis = nephrotic syndrome, pyelonephritis = kidney infection,
        kidney failure = renal failure, nephrolithiasis = kidney stones, tubular acidosis = RTA,
        leukemia = ALL, myeloma = plasma cell dyscrasia, thrombocytopenia = platelet deficiency,
        polycythemia = erythrocytosis, thrombosis = DVT, hemochromatosis = iron overload,
        diabetes = DM, hypothyroidism = underactive thyroid, hyperthyroidism = thyrotoxicosis,
        adrenal insufficiency = Addison's disease, osteoporosis = bone loss, lupus = SLE,
        gout = podagra, scleroderma = systemic sclerosis, tendinitis = tendonitis,
        polymyalgia = PMR, dermatitis = eczema, urticaria = hives, cellulitis = skin infection,
        alopecia = hair loss, sinusitis = sinus infection, otitis = ear infection,
        rhinitis = coryza, conjunctivitis = pink eye""")
)

FORMS = _list("""acute, chronic, recurrent, idiopathic, familial, secondary, atypical,
    drug-induced, late-onset, refractory""")

GENERAL_COMPLAINTS = _list("""fatigue, fever, nausea, headache, dizziness, malaise, insomnia,
    weight loss, chills, vomiting, weakness, anxiety, poor appetite, back pain, lethargy, cramps,
    rash, confusion, irritability, dehydration, restlessness, drowsiness, falls, rigors""")

_TESTS = _list("""ferritin, sodium, potassium, calcium, magnesium, phosphate, albumin, bilirubin,
    creatinine, urea, urate, lactate, lipase, amylase, troponin, cortisol, prolactin, renin,
    aldosterone, insulin, glucose, folate, copper, zinc, fibrinogen, haptoglobin, transferrin,
    complement, eosinophils, monocytes, basophils, reticulocytes, triglycerides, cholesterol,
    bicarbonate, chloride, ammonia, tryptase, calcitonin, gastrin, homocysteine, myoglobin,
    procalcitonin, calprotectin, ceruloplasmin, osmolality, aldolase, thiamine, selenium,
    erythropoietin""")
_SITES = _list("""calf, flank, wrist, knee, shoulder, scalp, jaw, groin, thigh, forearm, heel,
    neck, hip, elbow, shin, temple, sternum, axilla, palm, sacrum, clavicle, thumb, toe, cheek,
    tongue, lip, navel, rib, spine, scapula""")
_SIGNS = _list("tender, swollen, mottled, aching, burning, discolored")
_ANTIGENS = [
    f"anti-{letters}{number}"
    for letters, number in product(_list("Ka, Lu, Mo, Ne, Pa, Ri, Sa, Te, Vo, Zy"), range(1, 31))
]

# Findings that tell the forms of one disease apart.
CLUES = [
    *(f"{level} {test}" for test, level in product(_TESTS, ["raised", "low"])),
    *(f"{sign} {site}" for site, sign in product(_SITES, _SIGNS)),
    *(f"{antigen} antibodies" for antigen in _ANTIGENS),
]

# What else a writer may call a finding, or a word of one.
OTHER_WORDS = dict(
    pair.split(" = ")
    for pair in _list("""raised = high, low = reduced, tender = sore, swollen = puffy,
        mottled = blotchy, aching = painful, burning = stinging, discolored = stained,
        antibodies = titre, syncope = fainting, tachycardia = fast pulse, dyspnea = breathlessness,
        bradycardia = slow pulse, diaphoresis = sweating, hemoptysis = coughing blood,
        sputum = phlegm, crackles = rales, jaundice = icterus, diarrhea = loose stools,
        dysphagia = trouble swallowing, melena = black stools, dyspepsia = indigestion,
        hepatomegaly = enlarged liver, tremor = shaking, diplopia = double vision,
        seizures = convulsions, ataxia = unsteadiness, dysarthria = slurred speech,
        amnesia = forgetfulness, hematuria = bloody urine, dysuria = painful voiding,
        pallor = pale skin, bruising = ecchymoses, splenomegaly = enlarged spleen,
        epistaxis = nosebleeds, thirst = polydipsia, goiter = enlarged thyroid,
        exophthalmos = proptosis, arthralgia = joint pain, myalgia = muscle pain,
        pruritus = itching, erythema = redness, xerosis = dry skin, blisters = bullae,
        tinnitus = ringing ears, earache = otalgia, deafness = hearing loss,
        rhinorrhea = runny nose, fatigue = tiredness, fever = pyrexia, vomiting = emesis""")
)

PEOPLE = [f"{age}-year-old {sex}" for age in range(18, 92) for sex in ("woman", "man")]
DURATIONS = [f"{count} {unit}" for unit in ("days", "weeks", "months") for count in range(2, 10)]
DRUGS = [
    "".join(parts)
    for parts in product(
        _list("al, be, cor, da, el, fen, ga, hal, ib, ka, lo, me, nor, ox, pra, ri, so, ta, vel"),
        _list("ba, ce, di, fo, gu, la, mi, no, pe, ra, si, tu, va, xo, zi"),
        _list("pril, sartan, olol, statin, mycin, cillin, azole, mab, tinib, dipine, pam, sone"),
    )
]
HISTORIES = [
    f"Works as a {job}, {habit}."
    for job, habit in product(
        _list("""teacher, driver, farmer, nurse, clerk, builder, cook, cleaner, welder, baker,
            mechanic, painter, librarian, miner, tailor, beekeeper, pilot, florist"""),
        _list("""never smoked, smokes daily, drinks socially, lives alone, walks unaided, has no
            known allergies, travelled recently, keeps animals"""),
    )
]
PLANS = [
    f"{first.capitalize()}; {second}."
    for first, second in product(
        _list("""admitted to the ward for observation, discharged home with written advice,
            referred to the outpatient clinic, discussed at the team meeting, imaging was
            requested, blood samples were sent"""),
        _list("""review in a fortnight, the family was informed, letter sent to the practice,
            return if worse, results to follow, consent was recorded"""),
    )
]
