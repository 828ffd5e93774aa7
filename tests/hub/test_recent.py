"""An alert on live traffic ends when its cause does."""

from types import SimpleNamespace

from concordance.hub.answering import recent
from concordance.hub.answering.set_sizes import SetSizes


def test_it_ends_with_a_few_usual_values_or_a_quiet_spell_and_does_not_come_back(monkeypatch):
    clock, record = SimpleNamespace(now_s=0), SimpleNamespace(usual_size=3)
    monkeypatch.setattr(recent, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    sizes = SetSizes()

    def serve(size, times):
        for _ in range(times):
            sizes.add(size, 50)
        return sizes.excess(record)

    assert serve(30, 500) and serve(3, 5) and not serve(3, 25)
    assert serve(30, 30)
    clock.now_s += 601
    assert not serve(3, 0) and not serve(3, 1)
    assert serve(30, 1)
