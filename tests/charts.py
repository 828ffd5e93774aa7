"""FHIR charts, made up."""

from datetime import UTC, datetime, timedelta


def concept(code=None, text=None):
    return {"coding": [{"code": code}]} if code else {"text": text}


def bundle_of(*observations):
    fever = {"resourceType": "Observation", "status": "final", "code": concept(text="fever")}
    return {
        "resourceType": "Bundle",
        "entry": [{"resource": fever | each} for each in observations],
    }


def ago(hours, zone=UTC):
    return (datetime.now(zone) - timedelta(hours=hours)).isoformat()
