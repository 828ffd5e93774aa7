import pytest

from concordance.errors import ConcordanceError
from concordance.provision.plan import HubPlan, parse_hub


@pytest.mark.parametrize(
    ("text", "addresses"),
    [
        ("h=a.org", ("a.org:7400", "https://a.org:7443", "0.0.0.0:7400", "0.0.0.0:7443")),
        (
            "h=localhost",
            ("localhost:7400", "http://localhost:7443", "localhost:7400", "localhost:7443"),
        ),
        (
            "h=[2001:db8::1]",
            ("[2001:db8::1]:7400", "https://[2001:db8::1]:7443", "[::]:7400", "[::]:7443"),
        ),
        (
            "h=a.org,link_listen=10.0.0.5:9000",
            ("a.org:9000", "https://a.org:7443", "10.0.0.5:9000", "0.0.0.0:7443"),
        ),
        (
            "h=a.org, link_address=b.org:443, url=https://c.org, http_listen=127.0.0.1:80",
            ("b.org:443", "https://c.org", "0.0.0.0:7400", "127.0.0.1:80"),
        ),
    ],
)
def test_public_and_listening_addresses(text, addresses):
    assert parse_hub(text) == HubPlan("h", *addresses)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("a.org", "NAME=HOST"),
        ("h=a.org:7400", "no port"),
        ("h=https://a.org", "no port or scheme"),
        ("../h=a.org", "not a name"),
        ("h=a.org,port=1", "not one of"),
        ("h=a.org,link_listen=0.0.0.0:70000", "HOST:PORT"),
        ("h=a.org,url=a.org", "https://HOST"),
        ("h=a.org,url=http://a.org", "in the clear"),
    ],
)
def test_a_bad_hub_is_refused_with_the_cause(text, cause):
    with pytest.raises(ConcordanceError, match=cause):
        parse_hub(text)
