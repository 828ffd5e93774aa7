"""The tests whose values are read. Their names and ranges are model-labelled.

No laboratory or clinician has checked them. They only sort values, alike for notes and questions.
"""

import math
import re
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import NamedTuple


class Unit(NamedTuple):
    """A value in it, times `factor` and plus `offset`, is in the unit of its test's ranges."""

    is_usual: bool  # so a value with no unit may be in it
    factor: float = 1
    offset: float = 0


class Range(NamedTuple):
    """The normal values, with both ends, for patients of these ages and this sex."""

    from_years: float
    below_years: float
    sex: str  # M, F, or empty for both
    low: float
    high: float


@dataclass(frozen=True, eq=False)
class Quantity:
    """One test. Where several of its ranges apply, as for rival assays, they must agree."""

    name: str  # as it is scored
    names: tuple[str, ...]  # as it is written
    loinc: tuple[str, ...]
    units: dict[str, Unit]
    least: float  # a value outside these is a slip, or is of something else
    most: float
    ranges: tuple[Range, ...]
    is_of_blood: bool


_SAME_UNIT = [
    (re.compile(written), plain)
    for written, plain in {
        r"[\s\[\]]|\{[a-z]*\}|^(?:cells|beats|breaths)(?=/)|feu$|ddu$": "",
        r"[µμ]|mc(?=[gl])": "u",
        r"iu|units?": "u",
        r"^(?:[x×*]?10[\^*e]?[9⁹]/l|(?:[x×*]?10[\^*e]?[3³]|k)/(?:ul|mm[3³])|k|/nl)$": "10^9/l",
        r"^/(?:mm[3³]|cmm)$": "/ul",
        r"^(?:bpm|/minute|permin(?:ute)?)$": "/min",
        r"(?<=^ml/min)/\{?1[.,]73_?m\^?[2²]\}?$": "",
        r"^(?:[°º]|deg(?:rees?)?)?(?:(c)(?:el|elsius)?|(f)(?:ahrenheit)?)$": r"\1\2",
        r"^(?:[°º]|deg(?:rees?)?|ph|1|inr)$": "",  # these don't say which unit it is
        "²": "2",
    }.items()
]


@lru_cache(1024)
def plain_unit(unit: str) -> str:
    """One spelling for those that people and UCUM have."""
    unit = unit.lower()
    for written, plain in _SAME_UNIT:
        unit = written.sub(plain, unit)
    return unit


def _quantity(
    names: str, loinc: str, units: str, span: str, ranges: str, *, is_of_blood: bool = True
) -> Quantity:
    """The first name is the one that is scored, and isn't looked for if it is in brackets.

    A unit is followed by its factor and offset, and is in brackets if it must be written. Each
    part of `ranges` holds from its age in years until the next part's. A missing end is open.
    """
    first, *others = (each.strip() for each in names.split(","))
    known = {}
    for each in units.split(","):
        unit, *numbers = each.strip(" ()").split() or [""]
        known[plain_unit(unit)] = Unit("(" not in each, *map(float, numbers))
    normal = _ranges(ranges)
    written = tuple(others if "(" in first else [first, *others])
    least, most = map(float, span.split("-"))
    codes = tuple(loinc.split())
    return Quantity(first.strip("()"), written, codes, known, least, most, normal, is_of_blood)


def _ranges(ranges: str) -> tuple[Range, ...]:
    parts = [each.rpartition(":") for each in ranges.split(",")]
    ages = [*(float(age or 0) for age, _, _ in parts), math.inf]
    return tuple(
        Range(ages[at], ages[at + 1], sex, float(low or "-inf"), float(high or "inf"))
        for at, (_, _, part) in enumerate(parts)
        for sex, low, high in re.findall(r"([MF]?)([\d.]*)-([\d.]*)", part)
    )


def _sign(names: str, loinc: str, units: str, span: str, ranges: str) -> Quantity:
    return _quantity(names, loinc, units, span, ranges, is_of_blood=False)


_IONS, _ENZYME = "mmol/L, mEq/L", "U/L, (ukat/L 60)"
_CELLS, _SOME_CELLS = "10^9/L, /uL 0.001", "(10^9/L), (/uL 0.001)"  # or a bare one may be a share
_NEUTROPHILS = "0: 1.5-20, 0.08: 1-8.5, 6: 1.5-8"
_GLUCOSE = "mmol/L, mg/dL 0.0555"
_GAS = "mmHg, kPa 7.5"

# fmt: off
SYSTOLIC = _sign(
    "systolic blood pressure, systolic BP, systolic pressure, systolic, SBP", "8480-6", "mmHg",
    "30-320", "0: 60-90, 0.08: 70-105, 1: 75-112, 6: 82-120, 13: 90-130, 18: 90-139")
DIASTOLIC = _sign(
    "diastolic blood pressure, diastolic BP, diastolic pressure, diastolic, DBP", "8462-4", "mmHg",
    "10-200", "0: 30-60, 0.08: 35-65, 1: 40-72, 6: 50-80, 13: 55-85, 18: 60-89")
TEMPERATURE = _sign(
    "temperature, body temperature, temp, Tmax, T", "8310-5 8331-1",
    "C, F 0.5555555556 -17.77777778", "24-45", "35-37.95")
QUANTITIES = (
    SYSTOLIC, DIASTOLIC, TEMPERATURE,
    _sign("heart rate, pulse, pulse rate, HR, P", "8867-4", "/min", "15-320",
          "0: 100-180, 0.25: 100-160, 1: 90-150, 3: 75-130, 6: 65-115, 12: 60-100"),
    _sign("respiratory rate, resp rate, respirations, resps, RR", "9279-1", "/min", "3-120",
          "0: 30-60, 1: 22-40, 3: 20-34, 6: 16-28, 12: 12-20"),
    _sign("oxygen saturation, O2 saturation, O2 sat, O2 sats, SpO2, SaO2, sats, pulse ox",
          "2708-6 59408-5", "%", "30-100", "94-"),
    _sign("body mass index, BMI", "39156-5", "kg/m2", "8-100", "18: 18.5-24.99"),

    _quantity("sodium, Na, Na+", "2951-2 2947-0", _IONS, "90-210", "135-145"),
    _quantity("potassium, K, K+", "2823-3 6298-4", _IONS, "1-12",
              "0: 3.5-6, 0.08: 3.5-5.6, 1: 3.5-5.1"),
    _quantity("chloride, Cl", "2075-0 2069-3", _IONS, "55-160", "96-108"),
    _quantity("bicarbonate, bicarb, HCO3", "1963-8 2028-9 1960-4", _IONS, "1-65",
              "0: 17-26, 2: 20-28, 12: 22-29"),
    _quantity("anion gap", "33037-3 10466-1", _IONS, "0-60", "3-12 3-16"),
    _quantity("calcium, corrected calcium, adjusted calcium, Ca, Ca2+, Ca++", "17861-6 2000-8",
              "mmol/L, mg/dL 0.2495, (mEq/L 0.5)", "0.9-5.5",
              "0: 1.9-2.8, 0.08: 2.2-2.75, 12: 2.12-2.62"),
    _quantity("magnesium, mag, Mg", "19123-9 2601-3", "mmol/L, mg/dL 0.4114, (mEq/L 0.5)",
              "0.1-6", "0.69-1.03"),
    _quantity("phosphate, phosphorus, phos, PO4", "2777-1 14879-1", "mmol/L, mg/dL 0.3229",
              "0.1-6.5", "0: 1.3-2.7, 1: 1.1-2, 13: 0.9-1.7, 18: 0.8-1.5"),
    _quantity("urea", "22664-7 3091-6", "mmol/L, mg/dL 0.1665", "0.5-100",
              "0: 1-6, 1: 2-6.8, 18: 2.5-7.8"),
    _quantity("(urea), BUN, urea nitrogen", "3094-0 6299-2 14937-7", "mg/dL, (mmol/L 2.801)",
              "1-280", "0: 3-17, 1: 5-19, 18: 7-22"),
    _quantity("creatinine, creat, Cr, SCr", "2160-0 14682-9 38483-4", "umol/L, mg/dL 88.4",
              "10-2200", "0: 25-88, 0.08: 14-38, 2: 17-53, 8: 30-71, 13: 40-89, "
              "18: M59-115 F44-97"),
    _quantity("eGFR, GFR", "33914-3 62238-1 98979-8", "mL/min", "1-200", "2: 60-"),
    _quantity("glucose, blood sugar, gluc, glu, BG, BGL, CBG", "2345-7 2339-0 14749-6 15074-8",
              _GLUCOSE, "0.6-60", "0: 2.6-7.8, 0.08: 3.3-7.8, 12: 3.88-7.8"),
    _quantity("(glucose), fasting glucose, fasting blood glucose, fasting plasma glucose, "
              "fasting blood sugar, FBG, FPG", "1558-6 14771-0", _GLUCOSE, "0.6-45",
              "0.08: 3.3-5.55, 12: 3.88-5.55"),
    _quantity("HbA1c, A1c, hemoglobin A1c, haemoglobin A1c, Hb A1c, Hgb A1c", "4548-4 59261-8",
              "%, mmol/mol 0.09148 2.152", "3.6-20", "-5.69"),
    _quantity("lactate, lactic acid", "2524-7 32693-4", "mmol/L, (mg/dL 0.111)", "0.1-35", "-2.2"),
    _quantity("urate, uric acid", "3084-1 14933-6", "umol/L, mg/dL 59.48, mmol/L 1000", "40-1800",
              "0: 100-350, 13: M200-430 F140-360"),
    _quantity("ammonia, NH3", "16362-6", "umol/L, ug/dL 0.587", "3-3000", "0: -100, 0.08: -50"),
    _quantity("osmolality", "2692-2", "mOsm/kg, mmol/kg", "200-450", "275-295"),
    _quantity("pH", "2744-1 11558-4", "", "6.6-7.9", "7.35-7.45"),
    _quantity("pCO2, PaCO2", "2019-8", _GAS, "10-150", "35-45"),
    _quantity("PaO2", "2703-7", _GAS, "20-650", "0.08: 75-"),

    _quantity("albumin, alb", "1751-7", "g/L, g/dL 10", "8-65", "0: 28-48, 1: 35-52"),
    _quantity("bilirubin, total bilirubin, bili, tbili, t bili", "1975-2 14631-6",
              "umol/L, mg/dL 17.1", "1.5-900", "0.08: -21"),
    _quantity("ALT, SGPT, alanine aminotransferase", "1742-6", _ENZYME, "2-30000", "M-50 F-35"),
    _quantity("AST, SGOT, aspartate aminotransferase", "1920-8", _ENZYME, "2-30000",
              "0: -80, 1: -55, 12: -40"),
    _quantity("alkaline phosphatase, alk phos, ALP", "6768-6", _ENZYME, "5-6000",
              "0: 80-470, 1: 100-400, 13: M70-470 F50-260, 18: 30-130"),
    _quantity("GGT, gamma GT", "2324-2", _ENZYME, "2-5000", "0: -200, 0.5: -35, 18: M-65 F-40"),
    _quantity("lipase", "3040-3", _ENZYME, "2-50000", "-60 -160"),
    _quantity("amylase", "1798-8", _ENZYME, "5-20000", "-110"),
    _quantity("LDH, lactate dehydrogenase", "2532-0 14804-9", _ENZYME, "30-30000",
              "0: -600, 1: -350, 13: -250"),
    _quantity("creatine kinase, CK, CPK", "2157-6", _ENZYME, "21-500000", "0.08: M-320 F-200"),
    _quantity("troponin, troponin I, troponin T, hs-troponin, trop, TnI, TnT, cTnI, cTnT, hs-TnI, "
              "hs-TnT, hs-cTnI, hs-cTnT", "10839-9 6598-7 67151-1 89579-7",
              "ng/L, pg/mL, ng/mL 1000, ug/L 1000", "1-200000", "1: -14 -40"),
    _quantity("BNP", "30934-4", "pg/mL, ng/L", "1-50000", "1: -100"),
    _quantity("(BNP), NT-proBNP, NTproBNP, NT-pro-BNP, proBNP", "33762-6", "pg/mL, ng/L",
              "1-100000", "1: -300, 18: -125, 75: -450"),
    _quantity("cholesterol, total cholesterol", "2093-3 14647-2", "mmol/L, mg/dL 0.02586",
              "0.8-28", "-5.17"),
    _quantity("LDL cholesterol, LDL, LDL-C", "13457-7 18262-6 2089-1", "mmol/L, mg/dL 0.02586",
              "0.4-15", "-3.36"),
    _quantity("HDL cholesterol, HDL, HDL-C", "2085-9", "mmol/L, mg/dL 0.02586", "0.13-4", "1.03-"),
    _quantity("triglycerides, triglyceride, trigs", "2571-8 14927-8", "mmol/L, mg/dL 0.01129",
              "0.3-45", "-1.69"),

    _quantity("hemoglobin, haemoglobin, Hb, Hgb", "718-7", "g/dL, g/L 0.1, (mmol/L 1.611)",
              "2-25", "0: 13.5-22, 0.08: 9.5-14, 0.5: 10.5-14, 5: 11.5-15.5, 15: M13-17.5 F12-16"),
    _quantity("hematocrit, haematocrit, Hct", "4544-3 20570-8", "%, L/L 100", "6-80",
              "0: 42-66, 0.08: 28-42, 0.5: 32-42, 5: 34-46, 15: M39-52 F36-47"),
    _quantity("MCV, mean corpuscular volume", "787-2", "fL", "40-150",
              "0: 90-120, 0.08: 74-108, 0.5: 70-87, 6: 76-95, 13: 80-100"),
    _quantity("white cell count, white blood cell count, white blood cells, white cells, "
              "white count, leukocytes, leucocytes, WBC, WCC", "6690-2 26464-8", _CELLS,
              "0.1-500", "0: 7-30, 0.08: 6-17.5, 2: 5-15, 6: 4.5-13.5, 13: 4-11"),
    _quantity("neutrophils, neutrophil, neuts", "751-8", _SOME_CELLS, "0-100", _NEUTROPHILS),
    _quantity("(neutrophils), absolute neutrophil count, ANC", "", _CELLS, "0.01-60", _NEUTROPHILS),
    _quantity("lymphocytes, lymphocyte", "731-0", _SOME_CELLS, "0-400",
              "0: 2.5-11, 2: 1.5-7, 12: 1-4.5"),
    _quantity("eosinophils, eosinophil", "711-2", _SOME_CELLS, "0-100", "0: -1, 12: -0.5"),
    _quantity("platelets, platelet, PLT, plts", "777-3 26515-7", _CELLS, "1-2500", "150-450"),
    _quantity("INR", "6301-6 34714-6", "", "0.5-20", "0: -1.6, 0.08: -1.2"),
    _quantity("aPTT, PTT", "14979-9 3173-2", "s, sec, secs, seconds", "12-250", "0.5: -38"),
    _quantity("fibrinogen", "3255-7", "g/L, mg/dL 0.01", "0.2-15", "1.8-4.2"),
    _quantity("D-dimer, D dimer, ddimer", "48065-7 48066-5",
              "ng/mL, ug/L, mg/L 1000, ug/mL 1000", "50-100000", "-250 -500"),
    _quantity("ferritin", "2276-4", "ug/L, ng/mL", "1-200000",
              "0: 25-600, 0.5: 12-150, 15: M30-400 F15-200"),
    _quantity("vitamin B12, vit B12, B12", "2132-9", "pg/mL, ng/L, pmol/L 1.355", "30-3000",
              "200-950"),
    _quantity("CRP, C-reactive protein, C reactive protein", "1988-5", "mg/L, mg/dL 10",
              "0.1-700", "-10"),
    _quantity("ESR, sed rate, erythrocyte sedimentation rate", "4537-7 30341-2", "mm/h, mm/hr",
              "0-180", "0: -15, 18: M-15 F-20, 50: M-20 F-30"),
    _quantity("procalcitonin", "33959-8", "ng/mL, ug/L", "0-1000", "0.02: -0.25"),
    _quantity("TSH, thyrotropin", "3016-3", "mU/L, uU/mL", "0-1000",
              "0.02: 0.7-10, 0.25: 0.6-6, 12: 0.4-4.5"),
    _quantity("free thyroxine, free T4, FT4", "3024-7 14920-3",
              "pmol/L, ng/dL 12.87", "1.5-120", "0.08: 10-24"),
)
# fmt: on

_BY_NAME = {each.name: each for each in QUANTITIES}
# The first reader keeps the ranges above, which take a month-old baby's blood count for high.
REVISED = {
    _BY_NAME[name]: replace(_BY_NAME[name], ranges=_ranges(ranges))
    for name, ranges in {
        "hemoglobin": "0: 13.5-22, 0.08: 10.7-17.1, 0.16: 9.5-14, 0.5: 10.5-14, 5: 11.5-15.5, "
        "15: M13-17.5 F12-16",
        "hematocrit": "0: 42-66, 0.08: 33-55, 0.16: 28-42, 0.5: 32-42, 5: 34-46, 15: M39-52 F36-47",
    }.items()
}
# Where a text speaks of a venous gas, the sample may be of either kind.
OF_ANY_VESSEL = {
    _BY_NAME[name]: replace(_BY_NAME[name], ranges=_ranges(ranges))
    for name, ranges in {"pH": "7.35-7.45 7.31-7.41", "pCO2": "35-45 41-51"}.items()
}
