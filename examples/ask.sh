#!/bin/sh
# Asks one question over plain HTTP or TLS:  HUB=http://127.0.0.1:8080 TOKEN=... examples/ask.sh
# For a hub with the consortium's own certificate, also set CURL_CA_BUNDLE to its authority.
curl --silent --show-error --fail-with-body "$HUB/v1/answers" \
  --header "Authorization: Bearer $TOKEN" \
  --json '{
    "question": "45-year-old man with a gallop, irregular pulse and ankle edema for 2 weeks. What is the likely cause?",
    "candidates": ["myocarditis", "pericarditis", {"id": "J18", "text": "pneumonia"}]
  }'
