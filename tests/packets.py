"""A Phenopacket with something private in every place where its schema allows that."""

PRIVATE = "case-7731", "1961-03-04", "2020-05-06", "Ward 9", "FBN1", "Marfan", "OMIM"
DISEASE = {"id": "OMIM:154700", "label": "Marfan syndrome"}


def feature(code, label="", **more):
    return {"type": {"id": code, "label": label}, "description": "seen on Ward 9", **more}


def packet(*features, disease=DISEASE, **more):
    gene = {"subjectOrBiosampleId": "case-7731", "gene": {"symbol": "FBN1"}}
    diagnosis = {"disease": disease, "genomicInterpretations": [gene]}
    return {
        "id": "case-7731",
        "subject": {"id": "case-7731", "dateOfBirth": "1961-03-04T00:00:00Z"},
        "phenotypicFeatures": [*features],
        "diseases": [{"term": disease, "onset": {"timestamp": "2020-05-06T00:00:00Z"}}],
        "interpretations": [{"id": "1", "progressStatus": "SOLVED", "diagnosis": diagnosis}],
        "metaData": {"createdBy": "Ward 9", "phenopacketSchemaVersion": "2.0"},
        **more,
    }
