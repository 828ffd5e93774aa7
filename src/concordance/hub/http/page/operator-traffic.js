// Rates, waits and set sizes, from the counters that each hub serves at /metrics.

const WINDOW_MS = 60_000;
const COUNTER = /^concordance_(answer_seconds_\w+|set_size_\w+|refusals_total)(?:\{\w+="(.*)"\})? (\S+)$/gm;
const SERVICE = /,service="[^"]*"|\{service="[^"]*"\}/g; // all services count together
// Those that a caller did not bring on itself.
const REFUSALS = ["too_many_missing", "overloaded", "epoch_not_ready", "not_calibrated", "not_saved", "internal_error"];

// One hub's counters, over the last minute.
export class Traffic {
  #samples = [];

  take(text) {
    const counts = {};
    for (const [, name, label, value] of text.replace(SERVICE, "").matchAll(COUNTER)) {
      const key = label ? `${name} ${label}` : name;
      counts[key] = (counts[key] ?? 0) + Number(value);
    }
    const atMs = performance.now();
    const hasRestarted = Object.entries(this.total).some(([name, count]) => counts[name] < count);
    const kept = this.#samples.filter((each) => !hasRestarted && each.atMs > atMs - WINDOW_MS);
    this.#samples = [...kept, { atMs, counts }];
  }

  // Since the hub started.
  get total() {
    return this.#samples.at(-1)?.counts ?? {};
  }

  // For each second of the window.
  get recent() {
    if (this.#samples.length < 2) return {};
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    const seconds = (last.atMs - first.atMs) / 1_000;
    const rate = ([name, count]) => [name, (count - (first.counts[name] ?? 0)) / seconds];
    return Object.fromEntries(Object.entries(last.counts).map(rate));
  }
}

// Of several hubs' counts together.
export function summarise(...counts) {
  const sum = (name) => counts.reduce((all, each) => all + (each[name] ?? 0), 0);
  const names = [...new Set(counts.flatMap(Object.keys))];
  const answers = sum("answer_seconds_count");
  // The least edge of a bucket that holds this share, or Infinity.
  const within = (histogram, share) => {
    const holds = (name) => name.startsWith(`${histogram}_bucket`) && sum(name) >= share * answers;
    return Math.min(...names.filter(holds).map((name) => Number(name.split(" ")[1])).filter(isFinite));
  };
  return {
    isKnown: names.length > 0,
    answers,
    refusals: REFUSALS.reduce((all, code) => all + sum(`refusals_total ${code}`), 0),
    halfWithinS: within("answer_seconds", 0.5),
    mostWithinS: within("answer_seconds", 0.99),
    meanSize: sum("set_size_sum") / answers,
  };
}
