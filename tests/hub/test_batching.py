from concordance.hub.nodes.batching import Batching


def test_a_question_waits_for_company_only_while_the_hub_is_busy():
    gathering, now_s, waits_s = Batching(), 100.0, []
    for rate_per_s in (100, 800, 5000, 100):
        for _ in range(200):
            now_s += 1 / rate_per_s
            wait_s = gathering.wait_s(now_s)
        waits_s.append(round(wait_s, 4))
    assert waits_s == [0, 0.006, 0.021, 0]
