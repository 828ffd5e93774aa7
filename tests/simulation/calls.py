"""Plain HTTP to one hub of a consortium, with no retry."""

import http.client
import json


def send(consortium, hub, method, path, body=None, token=None):
    """The status and the reply, which is decoded if it is JSON. The token is the admin's."""
    cluster = consortium.cluster
    connection = http.client.HTTPConnection(cluster.urls[hub].removeprefix("http://"), timeout=120)
    try:
        headers = {"Authorization": f"Bearer {token or cluster.admin_token}"}
        data = None if body is None else json.dumps(body, ensure_ascii=False).encode()
        connection.request(method, path, data, headers)
        response = connection.getresponse()
        is_json = "json" in response.getheader("Content-Type", "")
        return response.status, (json.loads if is_json else bytes)(response.read())
    finally:
        connection.close()
