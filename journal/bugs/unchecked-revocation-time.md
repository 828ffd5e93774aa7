# A revocation accepted a negative time

Found by Schemathesis, in `tests/hub/test_http_api.py`. `PUT /v1/revocations/0?before_s=-1` gave 200, since the hub checked
`before_s` only when `member` was given too. It now always checks it.
