"""Moving a hub, as far as the operator's own folder goes."""

from msgspec.structs import replace

from concordance.client.profile import Profile
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from concordance.node.config import NodeConfig
from concordance.provision.authority import Authority
from concordance.provision.founding import HUB_CONFIG, PROFILE
from concordance.provision.joining import NODE_CONFIG
from concordance.provision.plan import HubPlan
from concordance.provision.storage import write_settings
from concordance.wire.addresses import Addresses


def move_hub(authority: Authority, plan: HubPlan, days: int) -> Addresses:
    """Sign the move and a certificate for the new host, and bring every kit up to date."""
    hubs = {hub.name: hub for hub in authority.consortium.hubs}
    if plan.name not in hubs:
        raise ConcordanceError(f"{plan.name} is not one of the hubs: {', '.join(hubs)}")
    for hub in hubs.values():
        if hub.name != plan.name and (hub.link_address == plan.link_address or hub.url == plan.url):
            raise ConcordanceError(f"{hub.name} has that address")
    hubs[plan.name] = replace(hubs[plan.name], link_address=plan.link_address, url=plan.url)
    consortium = replace(authority.consortium, hubs=tuple(hubs.values()))
    addresses = authority.readdress(consortium)
    authority.renew(plan.name, days)
    for path in authority.directory.glob(f"kits/*/{NODE_CONFIG}"):
        write_settings(path, replace(read_settings(path, NodeConfig), consortium=consortium))
    for path in authority.directory.glob(f"kits/*/{HUB_CONFIG}"):
        config = replace(read_settings(path, HubConfig), consortium=consortium)
        if config.name == plan.name:
            config = replace(config, link_listen=plan.link_listen, http_listen=plan.http_listen)
        write_settings(path, config)
    return addresses


def update_profile(authority: Authority) -> None:
    """Have the operator's own profile name the hubs' present URLs."""
    path, urls = authority.directory / PROFILE, [hub.url for hub in authority.consortium.hubs]
    if path.exists():
        profile = read_settings(path, Profile)
        if all(url.startswith("http:") for url in profile.hubs):  # it needed no authority so far
            needs_one = any(url.startswith("https:") for url in urls)
            ca_file = authority.certificate_path.resolve() if needs_one else profile.ca_file
            profile = replace(profile, ca_file=ca_file)
        write_settings(path, replace(profile, hubs=urls), private=True)
