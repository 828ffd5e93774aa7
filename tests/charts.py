"""FHIR charts, made up."""

from datetime import UTC, datetime, timedelta


def concept(code=None, text=None):
    return {"coding": [{"code": code}]} if code else {"text": text}


def ago(hours, zone=UTC):
    return (datetime.now(zone) - timedelta(hours=hours)).isoformat()


def bundle_of(*observations):
    """Each is of a fever, present five hours ago, but for what it says. None takes a field out."""

    def whole(given):
        fields = {"resourceType": "Observation", "status": "final", "code": concept(text="fever")}
        if not any(key.startswith(("value", "interpretation", "component")) for key in given):
            fields["valueBoolean"] = True
        if not any(key.startswith("effective") for key in given):
            fields["effectiveDateTime"] = seen
        return {key: value for key, value in (fields | given).items() if value is not None}

    seen = ago(5)
    return {"resourceType": "Bundle", "entry": [{"resource": whole(each)} for each in observations]}
