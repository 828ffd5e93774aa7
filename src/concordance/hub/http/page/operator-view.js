// Draws the operator's screen from each hub's last reply.

import { byId, counted, element, number } from "./dom.js";
import { summarise } from "./operator-traffic.js";

const EXPIRY_WARNING_MS = 30 * 86_400_000;
const KINDS = ["missing", "noted", "well"];
const NONE = "–";

const percent = (share) => `${(100 * share).toFixed(1)}%`;
const rate = (count) => (count < 10 ? count.toFixed(1) : number(Math.round(count)));
const wait = (seconds) => (isFinite(seconds) ? `${number(1_000 * seconds)} ms` : "over 10 s");
const day = (unixS) => new Date(1_000 * unixS).toLocaleDateString("en-CA");

// The view that `concordance status` would choose: only a hub with questions sees a scorer fail.
export function bestOf(statuses) {
  const failing = (status) => status.nodes.filter((node) => node.failed_in_a_row).length;
  return statuses.toSorted(
    (a, b) =>
      (b.epoch?.number ?? 0) - (a.epoch?.number ?? 0) ||
      b.voting - a.voting ||
      failing(b) - failing(a) ||
      a.budget_in_use - b.budget_in_use,
  )[0];
}

export function drawSummary(hubs, best) {
  const { epoch } = best;
  const reached = hubs.filter((hub) => hub.status);
  const terms = epoch ? `Epoch ${epoch.number}, with ${counted(epoch.members.length, "member")}` : "No epoch is active";
  byId("epoch-line").textContent = `${terms}. As of ${new Date().toLocaleTimeString()}.`;
  byId("figures").replaceChildren(...figures(reached, best));
  byId("hub-rows").replaceChildren(...hubs.map((hub) => hubRow(hub, best)));
  const alerts = new Set(reached.flatMap(({ status }) => [...status.alerts, ...status.to_do]));
  byId("alerts").replaceChildren(...[...alerts].map((alert) => element("li", {}, alert)));
  byId("alerts").hidden = !alerts.size;
}

function figures(hubs, { epoch, budget_in_use: used, live_coverage: live }) {
  const now = summarise(...hubs.map((hub) => hub.traffic.recent));
  const ever = summarise(...hubs.map((hub) => hub.traffic.total));
  const [shown, when] = now.answers ? [now, "in the last minute"] : [ever, "since the hubs started"];
  const measured = (value, note) => (shown.answers ? [value, note] : [NONE, "No answers yet"]);
  const bound = epoch?.size_bound ? `. In this epoch, liars could make it ${epoch.size_bound.toFixed(1)}` : "";
  const spare = epoch && epoch.budget - used;
  const budget = spare < 0 ? "Questions are refused" : `${spare} more may be missing`;
  return [
    figure("Budget in use", ...(epoch ? [`${used} of ${epoch.budget}`, budget, used && spare <= 0] : [NONE])),
    figure(
      "Answers a second",
      ...(now.isKnown ? [rate(now.answers), `${rate(now.refusals)} refused`, now.refusals] : [NONE]),
    ),
    figure("99% of waits within", ...measured(wait(shown.mostWithinS), `Half within ${wait(shown.halfWithinS)}, ${when}`)),
    figure("Mean set size", ...measured(shown.meanSize.toFixed(1), `Of answers ${when}${bound}`)),
    live
      ? figure(
          "Live coverage",
          `${percent(live.low)} to ${percent(live.high)}`,
          `${number(live.confirmed)} of ${number(live.sampled)} sampled are confirmed, and ${percent(live.share)} of those covered`,
          live.high < 1 - epoch.alpha,
        )
      : figure("Live coverage", NONE, "No sampled answer is confirmed"),
  ];
}

function figure(name, value, note, isAmiss) {
  const parts = [element("dt", {}, name), element("dd", {}, value), element("dd", {}, note)];
  return element("div", { className: isAmiss ? "card amiss" : "card" }, ...parts);
}

function hubRow({ url, name, status, problem, traffic }, best) {
  const title = element("th", { scope: "row" }, name ?? url);
  if (!status) return element("tr", { className: "amiss" }, title, element("td", { colSpan: 7 }, problem));
  const apart = [...status.replicas, ...status.answering_hubs].filter((each) => !each.connected);
  const troubles = [
    !status.voting && !status.answering_only && "not voting",
    status.refusing ? `not answering: ${status.refusing}` : status.epoch?.number !== best.epoch?.number && "not answering",
    apart.length && `no link to ${apart.map((each) => each.name).join(", ")}`,
  ].filter(Boolean);
  const progress = status.calibrating && `calibrating, ${number(status.calibrating.done)} of ${number(status.calibrating.total)}`;
  const state = [status.voting && "voting", status.answering_only && "answering only", ...troubles, progress];
  const now = summarise(traffic.recent);
  const cells = [
    state.filter(Boolean).join("; "),
    String(status.epoch?.number ?? NONE),
    `${status.nodes.filter((node) => node.connected).length} of ${status.nodes.length}`,
    now.isKnown ? rate(now.answers) : NONE,
    now.answers ? wait(now.mostWithinS) : NONE,
    status.disk_free_bytes === null ? NONE : `${(status.disk_free_bytes / 2 ** 30).toFixed(1)} GiB`,
    status.version,
  ];
  const className = troubles.length ? "amiss" : "";
  return element("tr", { className }, title, ...cells.map((cell) => element("td", {}, cell)));
}

// Hospitals in the same state share one heading, so that 250 fit and the few that matter come first.
export function drawHospitals(status) {
  const sought = byId("find").value.trim().toLowerCase();
  const groups = new Map();
  for (const node of status.nodes.filter((each) => each.name.toLowerCase().includes(sought))) {
    const [kind, state] = stateOf(node, status.epoch);
    if (!groups.has(state)) groups.set(state, { kind, state, items: [] });
    groups.get(state).items.push(element("li", {}, node.name, sought && detailsOf(node)));
  }
  const sections = [...groups.values()]
    .sort((a, b) => KINDS.indexOf(a.kind) - KINDS.indexOf(b.kind) || a.state.localeCompare(b.state))
    .map(({ kind, state, items }) => {
      const heading = element("h3", {}, `${state} (${items.length})`);
      return element("section", { className: kind }, heading, element("ul", {}, ...items));
    });
  byId("hospitals-title").textContent = `${counted(status.nodes.length, "hospital")}, as ${status.hub} sees them`;
  const drawn = element("div", { id: "groups", className: sought && "detailed" }, ...sections);
  if (sought && !sections.length) drawn.append("No hospital has that name.");
  if (!drawn.isEqualNode(byId("groups"))) byId("groups").replaceWith(drawn); // a selection stays
}

function stateOf(node, epoch) {
  const isMissing = node.member && node.missing;
  const notes = [
    isMissing && `Missing: ${node.missing}`,
    node.muted && `Muted: ${node.muted}`,
    epoch?.discounted?.includes(node.name) && "Discounted: its votes count only for rare conditions",
    node.quarantined && !isMissing && "Quarantined",
    node.suspended && "Suspended until it is back",
    !node.member && !node.suspended && (node.next_member ? "Joins at the next calibration" : "Not a member"),
    !node.member && !node.connected && "Not connected",
    node.member && !node.next_member && "Leaves at the next calibration",
    node.holds_excluded && "Must index again before a calibration",
    node.certificate_expires_s &&
      1_000 * node.certificate_expires_s < Date.now() + EXPIRY_WARNING_MS &&
      "Certificate expires within 30 days",
  ].filter(Boolean);
  if (notes.length) return [isMissing ? "missing" : "noted", notes.join(". ")];
  return ["well", epoch && node.new_snapshot ? "Answering, with a new snapshot for the next calibration" : "Answering"];
}

function detailsOf(node) {
  const details = [
    node.version && `version ${node.version}`,
    node.certificate_expires_s && `certificate until ${day(node.certificate_expires_s)}`,
    node.snapshot_made_s && `snapshot of ${day(node.snapshot_made_s)}`,
  ].filter(Boolean);
  return details.length && `: ${details.join(", ")}`;
}
