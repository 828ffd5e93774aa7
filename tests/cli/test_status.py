"""What `status` says of each hub."""

import asyncio

from concordance.cli.commands.status import status
from tests.client.scripted_hub import scripted, summary


def test_a_hub_that_votes_but_would_refuse_questions_is_shown_so(tmp_path, capsys):
    def shown(hubs):
        (profile := tmp_path / "client.toml").write_text(
            f'hubs = {[hub.url for hub in hubs]}\ntoken = "ask"\n'
        )
        status(profile=profile)
        rows = [line for line in capsys.readouterr().out.splitlines() if "voting" in line]
        return ["voting, not answering" in row for row in rows]

    async def run():
        async with scripted(count=4) as (_, hubs):
            assert await asyncio.to_thread(shown, hubs) == [False] * 4
            serving, unlinked, behind, building = (hub.status for hub in hubs)
            building.refusing = "this hub serves no epoch (it is loading one)"
            assert await asyncio.to_thread(shown, hubs[3:]) == [True]
            serving.epoch, unlinked.epoch, behind.epoch = summary(2), summary(2), summary(1)
            unlinked.refusing = "too many nodes are missing"
            assert await asyncio.to_thread(shown, hubs) == [False, True, True, True]

    asyncio.run(run())
