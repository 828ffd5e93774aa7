// Puts an answer or a refusal into words. Nothing here may say more than the page knows.

import { checksSection, reordered } from "./checks.js";
import { invitation } from "./confirm.js";
import { button, byId, counted, element, isolated, number } from "./dom.js";
import { readingSection } from "./reading.js";
import { everyRow, rows } from "./rows.js";

const LARGE_SET = 10;
const FIRST_LEADS = 15;

const TRY_AGAIN = "Your text is kept. Try again, and tell the consortium's operator if it goes on.";
const REFUSALS = {
  too_many_missing:
    "Too many hospitals did not reply, and a set from the rest could not be relied on. " +
    `This says nothing about the patient. ${TRY_AGAIN}`,
  not_proven: "The service has not been checked on questions like this one, so it gives no set.",
  not_calibrated: "The consortium is not set up to answer yet. Tell its operator.",
  epoch_not_ready: `The service is not ready to answer just now. ${TRY_AGAIN}`,
  overloaded: `The service is too busy. ${TRY_AGAIN}`,
  not_saved: `The service can't keep its record of answers, so it gives none. ${TRY_AGAIN}`,
  provider_unavailable: `The service can't reach your hospital's sign-on. ${TRY_AGAIN}`,
  newer_epoch: "The service has changed since it gave this set. Ask the question again, and then for its reasons.",
  sign_on_failed: "Your hospital's sign-on did not finish. Try again.",
  handed_over: "Go back to the window that you came from. You can close this one.",
  idle: "You were signed out after 15 minutes without use.",
  rate_limited: "This token has asked too often. Wait a few seconds, and try again.",
  unauthorized: "This token is not valid. It may be mistyped, expired or withdrawn.",
  forbidden: "This token may not do that. One that only reads is for /operator.html.",
  unreachable: `None of the consortium's servers replied. Check your connection. ${TRY_AGAIN}`,
  too_large: "The question and the list are too long to send. Shorten them.",
  invalid_request: "The service could not take this question and list. Check both, and try again.",
};
const BARRED = "The consortium has barred this account. Ask its operator why.";
// What the hub's own alerts mean for a clinician.
const DOUBTS = {
  coverage_low: "In recent checks, sets missed the right answer more often than they should.",
  questions_unusual:
    "Many recent questions are worded unlike the cases that the service was checked on, so sets " +
    "may miss the right answer more often than they should.",
  lists_longer:
    "Recent lists are longer than those that the service was checked on, so sets may miss the " +
    "right answer more often than they should.",
};

const UNASSURED = "In the set, with support from few hospitals or none";
const FALSE_SCORES = "could all come from hospitals that give false scores.";
const PRECAUTIONS = "Kept as a precaution";
const RARE = "Too rare to exclude";

const assuredTitle = ({ unusual }) =>
  unusual ? "The hospitals' nearest matches" : "Supported by the hospitals";
// Liars alone can put a condition in the set, but can't give it any assured support.
const isAssured = (each) => !each.precaution && each.assured_support > 0;
const paragraph = (className, ...text) => element("p", { className }, ...text);
const caution = (...text) => paragraph("notice", ...text);
const percent = (share) => `${Math.floor(Number((1e6 * share).toFixed(6))) / 1e4}%`; // never rounded up

export function refusalText({ code, detail, identifiers, missing, epoch }, knownEpoch) {
  if (code === "unauthorized" && detail?.endsWith(" is barred")) return BARRED;
  if (identifiers) {
    return (
      `Your text seems to hold ${identifiers.join(" and ")}, so it was not sent to any hospital. ` +
      "Take out whatever identifies the patient, and ask again." +
      (identifiers.includes("a name") ? ' Delete any "Name" field, even a blank one.' : "")
    );
  }
  // These say how to reword it. Other details may be a decoder's words.
  if (code === "invalid_request" && detail?.startsWith("the question ")) return `T${detail.slice(1)}.`;
  const words = REFUSALS[code] ?? `Something went wrong. ${TRY_AGAIN}`;
  if (!missing) return words;
  const all = epoch === knownEpoch.number ? ` of ${number(knownEpoch.members.length)}` : "";
  return `${words} No reply from ${number(missing.length)}${all}: ${missing.join(", ")}.`;
}

function showResult(headline, ...parts) {
  byId("headline").textContent = headline;
  byId("outcome").replaceChildren(...parts.filter(Boolean));
}

export function showNothing() {
  const words = "You will get a set of conditions to consider.";
  showResult("No question asked yet", paragraph("hint", words));
}

export const showAsking = () => showResult("Asking the hospitals…");

// The question, how it was read, and whatever came of it. `actions` has `correct`, `askWhy`, `learn` and
// `askForLeads`. `listed` holds the entries of the clinician's list.
export function showReply(turn, status, listed, actions) {
  const { reply } = turn;
  const asked = [
    element("blockquote", { id: "asked", dir: "auto" }, turn.question),
    turn.reading && readingSection(turn.reading, actions.correct),
    ...(turn.beside && reply.answers ? besideTheSet(turn.beside) : []),
  ];
  const invited = reply.answer_id && invitation(turn.findings ?? turn.question, reply);
  if (reply.answers) return showAnswer(turn, status, listed, actions, asked, invited);
  if (reply.leads) return showResult("Only leads, and no checked set", ...asked, unproven(reply.unproven), leadsBox(reply), invited);
  if (reply.code === "not_proven") {
    const offer = element(
      "div",
      {},
      button(actions.askForLeads, { id: "show-leads", className: "quiet" }, "Show unchecked leads"),
      paragraph("hint", "Leads are what the hospitals' records suggest. Nobody knows how often they are wrong."),
    );
    return showResult("No set was given", ...asked, unproven(reply.detail), offer, invited);
  }
  const words = reply.words ?? refusalText(reply, status.epoch);
  const refusal = element("p", { className: "notice alarm", role: "alert" }, words);
  const read = turn.reading ? asked : []; // a correction that is refused must stay there to be undone
  showResult("No set was given", ...read, refusal);
}

// The hub's own words may name its fields, so they are shown only where they don't.
function unproven(why) {
  const cause = /^[^`_$]+$/.test(why ?? "") && ` ${why[0].toUpperCase()}${why.slice(1)}.`;
  return element("p", { id: "unproven", className: "notice", role: "alert" }, REFUSALS.not_proven, cause);
}

function besideTheSet(corrected) {
  const words =
    "The set below is for the question as it was first read, since the service has not been checked on " +
    "corrected marks. For a checked set, write the question again, with each denial in a sentence of its own.";
  const title = element("h3", {}, "With your corrections: only leads");
  return [leadsBox(corrected, title), element("p", { id: "first-read", className: "notice" }, words)];
}

// Leads claim nothing, so they are a sentence, with no rows, no bars and no promise.
function leadsBox({ leads, unusual }, title) {
  const inWords = (some) => some.flatMap(({ text }, at) => [at && "; ", isolated(text)]);
  const rest = leads.slice(FIRST_LEADS);
  const more = element("summary", {}, `And ${number(rest.length)} more`);
  return element(
    "section",
    { id: "leads" },
    title,
    leads.length
      ? element("p", {}, "The hospitals' records suggest: ", ...inWords(leads.slice(0, FIRST_LEADS)), ".")
      : element("p", {}, "The hospitals' records suggest nothing."),
    rest.length && element("details", {}, more, element("p", {}, ...inWords(rest))),
    paragraph("hint", "The right answer may often be missing here, and nothing is ruled out."),
    unusual && paragraph("hint", "The question's words are unusual too, so the records may hold nothing like it."),
  );
}

// In an open epoch, the entries of the clinician's list narrow what is shown.
function showAnswer(turn, status, listed, { askWhy, learn }, asked, invited) {
  const answer = annotated(turn);
  const isOpen = Boolean(status.epoch.conditions);
  const chosen = new Set(listed.filter(({ known }) => known && isOpen).map(({ text }) => text));
  const isShown = ({ text }) => !chosen.size || chosen.has(text);
  const kept = answer.answers.filter(isShown);
  const ordinary = kept.filter((each) => !each.must_not_miss);
  const supported = ordinary.filter(({ precaution }) => !precaution);
  const precautions = ordinary.filter(({ precaution }) => precaution);
  const everything = [...answer.answers, ...(answer.not_excluded ?? [])];
  const rare = (answer.not_excluded ?? []).filter(isShown);
  const hidden = answer.answers.filter((each) => !isShown(each));
  const hiddenRare = (answer.not_excluded ?? []).filter((each) => !isShown(each));
  const isUnchecked = !isOpen && listed.some(({ known }) => !known);
  const returned = new Set(everything.map(({ text }) => text));
  const dropped = [...chosen].filter((text) => !returned.has(text)).map((text) => ({ text }));
  showResult(
    headline(kept.length - precautions.length, precautions.length, chosen.size),
    ...asked,
    ...cautions(answer, status),
    answer.answers.length === status.epoch.conditions && caution(wholeSet(answer)),
    isOpen && narrowing(listed, chosen.size, hidden),
    gravestSection(kept.filter((each) => each.must_not_miss), kept),
    kept.length > 1 && checksSection(turn.next, learn),
    turn.next?.learned?.length ? reorderedSection(supported) : supportedSection(supported, answer, isUnchecked),
    precautionSection(precautions, answer),
    shorterList(answer, kept),
    kept.length && whySection(turn, askWhy),
    rareSection(rare),
    hiddenSection(hidden, hiddenRare, answer),
    folded("dropped", "On your list, but with too little support", dropped),
    invited,
    relianceSection(answer, status.epoch, listed.length, chosen.size),
  );
}

// A shorter list that is the whole set, or empty, marks nothing.
function annotated({ reply: answer, reasons, next }) {
  const isShorter = answer.answers.some((each) => !each.shortlisted);
  const why = new Map(reasons?.conditions?.map((each) => [each.text, each]));
  const annotate = (e) => ({ ...why.get(e.text), ...e, isMarked: isShorter && e.shortlisted });
  return { ...answer, answers: reordered(answer.answers, next?.order).map(annotate) };
}

// Its figure is for the whole of it, so it is given only where all of it is `shown`.
function shorterList({ answers, shortlist_coverage: coverage }, shown) {
  const [marked, seen] = [answers, shown].map((all) => all.filter((each) => each.isMarked).length);
  const words =
    seen === marked
      ? `The shorter list has ${number(marked)} of the set. Over many questions, at least ` +
        `${percent(coverage)} of such lists hold the right answer, on the terms below.`
      : `${seen ? "" : "None of these is on the shorter list. "}` +
        `Your list hides ${counted(marked - seen, "condition")} of the shorter list.`;
  return marked && element("p", { id: "shorter", className: "hint" }, words);
}

function whySection({ reasons }, askWhy) {
  const words = reasons?.conditions
    ? "The hospitals were asked again without each finding. One is shown only where many agree " +
      "that it doubles or halves a condition's score, so a condition may have none." +
      (reasons.unweighed.length ? ` Not weighed: ${reasons.unweighed.join("; ")}.` : "")
    : reasons?.words;
  return element(
    "div",
    { id: "why" },
    !reasons?.conditions && button(askWhy, { className: "link" }, "Why are these here?"),
    element("p", { className: "hint", role: "status", tabIndex: -1 }, words),
  );
}

function headline(supported, precautions, chosen) {
  const within = chosen ? " on your list" : "";
  const first = supported
    ? `${counted(supported, "condition")}${within} to consider`
    : `No condition${within} has enough support`;
  return precautions ? `${first}, and ${number(precautions)} kept as a precaution` : first;
}

function cautions(answer, { alerts }) {
  const doubts = Object.keys(DOUBTS).filter((kind) => alerts.some((each) => each.startsWith(kind)));
  const unusual = element(
    "p",
    { id: "unusual", className: "notice" },
    element("strong", {}, "This question is unusual, so its set may mean little. "),
    "Many of its words are rare or absent in the cases that the service was checked on, and " +
      "the hospitals' records may hold nothing like it.",
  );
  return [answer.unusual && unusual, ...doubts.map((kind) => caution(DOUBTS[kind]))];
}

function wholeSet({ missing }) {
  const why = missing.length
    ? "Hospitals that did not reply might have supported anything, so asking again may help."
    : "The hospitals' records support too little for this consortium's cases to rule any out.";
  return `This set holds every condition, and rules nothing out. ${why}`;
}

function narrowing(listed, chosen, hidden) {
  const unknown = listed.length - chosen;
  const supported = number(hidden.filter(isAssured).length);
  const marked = hidden.filter((each) => each.must_not_miss).map(({ text }) => text);
  const sentences = [
    marked.length && `Hidden by your list, and must not be missed: ${marked.join("; ")}.`,
    hidden.length &&
      `Your list hides ${number(hidden.length)} of the set, ${supported} of them with assured ` +
        "support. You can see them below.",
    unknown && `Not recognised in your list, and so not weighed: ${counted(unknown, "name")}.`,
  ].filter(Boolean);
  return sentences.length && caution(sentences.join(" "));
}

function section(id, title, explanation, ...parts) {
  const heading = element("h3", {}, title);
  return element("section", { id }, heading, paragraph("hint", explanation), ...parts);
}

// None is folded into a group, or behind "Show more".
function gravestSection(marked, kept) {
  return (
    marked.length &&
    section(
      "gravest",
      "Must not be missed",
      "These are in the set, and come first because the consortium has marked them. That makes them no likelier.",
      everyRow(marked, kept),
    )
  );
}

// The hospitals share their support out over a list, even if nothing on it is a condition.
function supportedSection(supported, answer, isUnchecked) {
  if (!answer.answers.length) {
    return caution(
      "The hospitals replied, but their records back no condition strongly enough. This rules " +
        "nothing out. More findings may help.",
    );
  }
  const large = supported.length > LARGE_SET ? " This is a large set: more findings may help." : "";
  const assured = supported.filter(isAssured);
  const unassured = supported.filter((each) => !isAssured(each));
  const meaning = isUnchecked
    ? "The hospitals only compared the names on your list with each other. Nothing checked that " +
      "these are conditions, and some name comes out ahead even if none fits."
    : "Any of these may be the answer.";
  const first = answer.guided ? "likeliest by the hospitals' shared model" : "best supported";
  const parts = [
    assured.length &&
      section(
        "assured",
        isUnchecked ? "The nearest matches on your list" : assuredTitle(answer),
        `${meaning} The ${first} come first. A bar compares support, and is not a probability.${large}`,
        rows(assured, answer.answers),
      ),
    unassured.length &&
      section(
        "unassured",
        UNASSURED,
        `Any of these may be the answer too. But the support for them ${FALSE_SCORES}`,
        rows(unassured),
      ),
  ];
  return supported.length && element("div", { id: "supported" }, ...parts);
}

// It has no bars, since the hospitals' support was for the first question. Groups would hide the order.
function reorderedSection(supported) {
  const explanation = "Nothing was added or dropped, and any of these may still be the answer.";
  const alone = supported.map((each) => ({ ...each, group: undefined, isUnassured: !isAssured(each) }));
  const warning = alone.some((each) => each.isUnassured) && caution(`Support from few hospitals or none ${FALSE_SCORES}`);
  const title = "The same set, reordered by what you learnt";
  return supported.length && section("supported", title, explanation, warning, rows(alone));
}

function precautionSection(precautions, { guided, bridged }) {
  const isShort = precautions.length <= LARGE_SET;
  return (
    precautions.length &&
    section(
      "precautions",
      PRECAUTIONS,
      bridged
        ? "The service has just been updated, so for a minute it also keeps what it kept before. " +
            "Asking again later may clear these."
        : guided
          ? "The hospitals' replies alone would not keep these. A hospital that did not reply, " +
            "or a model that they taught, might support them."
          : "Some hospitals did not reply in time. They might have supported these, " +
            "so these stay in the set. Asking again may clear them.",
      isShort ? rows(precautions) : folded("all-precautions", "Show them", precautions),
    )
  );
}

function rareSection(rare) {
  const marked = rare.filter((each) => each.must_not_miss);
  const backed = rare.filter((each) => each.backed && !each.must_not_miss);
  const unbacked = rare.filter((each) => !each.backed && !each.must_not_miss);
  return (
    rare.length &&
    section(
      "rare",
      RARE,
      "These are outside the set, but the records hold too few cases to rule them out." +
        (backed.length ? ` Those listed ${marked.length ? "next" : "first"} have some support.` : ""),
      marked.length && everyRow(marked),
      backed.length && rows(backed),
      folded("unbacked", "With little or no support", unbacked),
    )
  );
}

// In the same parts as what is shown, so that a few supported ones are not lost among precautions.
function hiddenSection(hidden, rare, answer) {
  const part = (title, conditions, compared) =>
    conditions.length &&
    element(
      "section",
      {},
      element("h3", {}, `${title} (${number(conditions.length)})`),
      rows(conditions, compared),
    );
  const count = hidden.length + rare.length;
  return (
    count &&
    element(
      "details",
      { id: "outside" },
      element("summary", {}, `Hidden by your list (${number(count)})`),
      part(assuredTitle(answer), hidden.filter(isAssured), answer.answers),
      part(UNASSURED, hidden.filter((each) => !each.precaution && !isAssured(each))),
      part(PRECAUTIONS, hidden.filter((each) => each.precaution)),
      part(RARE, [...rare].sort((a, b) => Boolean(b.backed) - Boolean(a.backed))),
    )
  );
}

// The promise is about many questions, and rests on things that the page can't check.
function relianceSection(answer, epoch, listed, chosen) {
  const liars = answer.liars_tolerated;
  const where = chosen || (listed && !epoch.conditions) ? "on your list" : "on the consortium's list";
  const conditions = [
    "the questions are like the cases that the service was checked on",
    `the right answer is ${where}`,
    !epoch.conditions &&
      listed &&
      "your list was made like the lists in those cases: one of look-alikes is missed more often",
    liars ? `at most ${counted(liars, "hospital")} gave false scores` : "no hospital gave false scores",
  ];
  const names = (label, all) => all.length && paragraph("hint", `${label}: ${all.join(", ")}`);
  const isSameEpoch = epoch.number === answer.epoch;
  const suspended = answer.suspended ?? [];
  const absent = [...new Set([...answer.missing, ...answer.muted, ...suspended])];
  const discounted = isSameEpoch ? (epoch.discounted ?? []).filter((name) => !absent.includes(name)) : [];
  const counting = epoch.members.length - absent.length - discounted.length;
  const tally = `${counting} of ${counted(epoch.members.length, "hospital")} counted`;
  return section(
    "reliance",
    "How far to rely on this",
    `Over many questions, at least ${percent(answer.coverage)} of sets hold the right answer. ` +
      "That is not the chance for this patient, and rare conditions are missed more often. " +
      "It holds only if all of these are true, which this page can't check:",
    element("ul", { className: "hint" }, ...conditions.map((c) => c && element("li", {}, c))),
    element(
      "details",
      { id: "record" },
      element(
        "summary",
        {},
        isSameEpoch ? tally + (discounted.length ? `, and ${discounted.length} discounted` : "") : "Details",
      ),
      names("Did not reply", answer.missing),
      names("Left out by the service", answer.muted),
      names("Suspended while they are offline", suspended),
      names("Discounted, so counted only for conditions that are too rare to exclude", discounted),
      paragraph("hint", `For the operator: answer ${answer.answer_id}, in epoch ${answer.epoch}`),
    ),
  );
}

function folded(id, title, conditions) {
  const summary = element("summary", {}, `${title} (${number(conditions.length)})`);
  return conditions.length && element("details", { id }, summary, rows(conditions));
}
