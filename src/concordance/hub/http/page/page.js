// The clinician's page: signing in, asking, and keeping each set with its own question.

import { checksRequest, stillToCheck } from "./checks.js";
import {
  closeForm,
  emptyForm,
  forgetConfirmations,
  hasUnsavedText,
  readAgain,
  startConfirming,
} from "./confirm.js";
import { byId, number, show } from "./dom.js";
import { Hubs, randomId } from "./hubs.js";
import { ListField } from "./list.js";
import { haveSameMarks } from "./reading.js";
import { refusalText, showAsking, showNothing, showReply } from "./results.js";
import { handOver, offerIssuers, tokenFor, whenIdle } from "./session.js";

const LONGEST_QUESTION = 20_000;
const LONGEST_NAME = 1_000;

let hubs = null; // while signed in
let status = null; // a hub's newest, with an epoch
let owner; // whose text the page holds, as the hubs name them
// The `question` on show, any corrected `findings` that were asked in its place, its `reading` and its `reply`.
// If corrections got only leads, those stand `beside` the typed question's reply.
let turn = null;
const list = new ListField(() => (isOpen() ? showTurn() : forgetTurn()));

const isOpen = () => Boolean(status?.epoch.conditions);
const listedIn = (epoch) => epoch && (epoch.catalogue_digest ?? epoch.default_candidates.join("\n"));

// Takes up a hub's status, and its catalogue if that is new. Resolves to a refusal, or to null.
async function refresh(through) {
  const asked = through.service;
  const fresh = await through.get(through.pathOf("status"));
  if (through.service !== asked) return null;
  if (fresh.code) return fresh;
  // The status of several services holds the alerts of them all, so one must be named.
  const { services = [] } = fresh;
  const isAlone = !asked && services.join() === "default";
  if (services.length && !isAlone && !services.includes(asked)) {
    through.service = services[0];
    return refresh(through);
  }
  if (!fresh.epoch) return { code: "not_calibrated" };
  const { epoch } = fresh;
  const isNew = listedIn(epoch) !== listedIn(status?.epoch);
  let conditions = epoch.default_candidates.map((text) => ({ text }));
  const isSignedIn = () => through === hubs && through.service === asked;
  if (isNew && epoch.conditions) conditions = await through.get(through.pathOf("catalogue"), isSignedIn);
  if (conditions.code) return conditions;
  if (!isSignedIn() || epoch.number < status?.epoch.number) return null;
  if (isNew || !epoch.conditions) list.follow(epoch, conditions, isNew);
  status = fresh;
  offerServices(services, epoch.service);
  show("fewest-words", epoch.fewest_words ? `Write ${number(epoch.fewest_words)} words or more.` : "");
  return null;
}

// The one in use is the field's default, so that clearing the form keeps it.
function offerServices(names, chosen) {
  const options = names.map((name) => new Option(name, name, name === chosen, name === chosen));
  const shown = [...byId("service").options].map((each) => [each.value, each.defaultSelected]);
  if (`${shown}` !== `${names.map((name) => [name, name === chosen])}`) byId("service").replaceChildren(...options);
  byId("service-field").hidden = names.length < 2;
}

async function chooseService() {
  const through = hubs;
  through.service = byId("service").value;
  forgetTurn();
  closeForm();
  const refusal = await refresh(through);
  if (refusal?.code === "unauthorized" && through === hubs) askForToken(refusal);
}

// Signing in and out.

async function signIn(token) {
  const through = (hubs = new Hubs(token));
  show("token-problem", "");
  const refusal = await refresh(through);
  if (through !== hubs) return;
  if (refusal) {
    if (!token.includes(".")) byId("token").value = token; // a provider's token was never typed
    return askForToken(refusal);
  }
  if (!owner || owner !== status.caller) forgetText();
  owner = status.caller;
  sessionStorage.setItem("token", token);
  byId("token").value = "";
  showSignedIn(true);
  byId("question").focus();
}

// The text stays, hidden, so that a token that expires costs its owner no typing.
function askForToken(refusal) {
  hubs = status = null;
  if (!refusal || refusal.code === "unauthorized") sessionStorage.removeItem("token");
  forgetTurn();
  showSignedIn(false);
  show("token-problem", refusal ? refusalText(refusal) : "");
  byId("token").select();
  byId("token").focus();
}

function showSignedIn(isShown) {
  byId("sign-in").hidden = isShown;
  byId("asking").hidden = !isShown;
  byId("sign-out").hidden = !isShown && !holdsText();
  readAgain();
}

const holdsText = () => Boolean(byId("question").value || byId("answer-id").value) || hasUnsavedText();

function signOut() {
  forgetUser();
  askForToken(null);
}

// Leaves nothing of the clinician or their patients in this copy of the page.
function forgetUser() {
  hubs = status = owner = null;
  forgetText();
  showSignedIn(false);
}

function forgetText() {
  clear();
  forgetConfirmations();
  byId("token").value = "";
  forgetEdits();
}

// Undo and redo would bring back what was pasted. A field loses that history as it leaves the page.
function forgetEdits() {
  for (const field of document.querySelectorAll("input, textarea")) {
    field.parentNode.insertBefore(field, field.nextSibling);
  }
}

// A token lasts as long as the tab, and leaves the address bar at once.
async function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  const reply = new URLSearchParams(location.search);
  history.replaceState(null, "", location.pathname);
  forgetUser();
  if (reply.has("issuer")) {
    sessionStorage.removeItem("token");
    return handOver(reply) ? askForToken({ code: "handed_over" }) : signOn(reply);
  }
  const token = given ?? sessionStorage.getItem("token");
  if (token) signIn(token);
  else askForToken(null);
}

async function signOn(reply) {
  const token = await tokenFor(reply);
  if (token) signIn(token);
  else askForToken({ code: "sign_on_failed" });
}

// Asking.

function clear() {
  byId("form").reset();
  list.clear();
  emptyForm();
  forgetTurn();
}

// An answer that is still on its way is dropped too.
function forgetTurn() {
  turn = null;
  showNothing();
}

function showTurn() {
  if (turn?.reply) showReply(turn, status, list.entries, { askWhy, correct, askForLeads, learn });
}

const askedIn = ({ question, findings }) => (findings ? { findings } : { question });

// With every mark as it was first read, it is the typed question again.
function correct(findings, focused) {
  const { question, reading } = turn;
  const corrected = haveSameMarks(findings, reading.first) ? undefined : findings;
  const typed = turn.findings ? turn.typed : turn.reply?.answers && turn;
  const acceptsLeads = typed ? Boolean(corrected) : turn.acceptsLeads;
  const mine = { question, findings: corrected, reading: { ...reading, findings }, typed, acceptsLeads };
  take({ ...mine, id: randomId() }, focused);
}

function askForLeads() {
  take({ ...turn, reply: undefined, acceptsLeads: true }, "headline");
}

async function askWhy({ target }) {
  const mine = turn;
  if (mine.isAskingWhy) return;
  mine.isAskingWhy = true;
  target.textContent = "Asking the hospitals…";
  const request = { ...askedIn(mine), candidates: candidates() };
  const reply = await hubs.reasons(request, status.epoch.deadline_ms, () => turn === mine);
  if (turn !== mine) return;
  if (reply.code === "unauthorized") return askForToken(reply);
  mine.isAskingWhy = false;
  const own = reply.code || reply.epoch === mine.reply.epoch ? reply : { code: "newer_epoch" };
  mine.reasons = own.code ? { words: refusalText(own, status.epoch) } : own;
  showTurn();
  document.querySelector("#why p")?.focus({ preventScroll: true });
}

// What was learnt is shown only with the order that it gives. Of two calls, the later one counts.
async function learn(learned) {
  const mine = turn;
  mine.learning = learned;
  const isWanted = () => turn === mine && mine.learning === learned;
  byId("checks").inert = true; // a second click would build on what is about to be replaced
  const reply = await hubs.checks(checksRequest(mine.reply, learned), isWanted);
  if (!isWanted()) return;
  if (reply.code === "unauthorized") return askForToken(reply);
  mine.next = reply.code
    ? { ...mine.next, words: refusalText(reply, status.epoch) }
    : { learned, order: reply.order, checks: stillToCheck(mine.next, reply.checks, learned) };
  showTurn();
  document.querySelector("#checks [role=status]")?.focus({ preventScroll: true });
}

// In an open epoch the page narrows the set itself, so that it can show what a list hides.
function candidates() {
  return isOpen() || !list.entries.length ? undefined : list.entries.map(({ text }) => text);
}

function objection(question) {
  const { longest_list: longest, default_candidates: defaults } = status.epoch;
  const listed = candidates() ?? [];
  if (!question) return "Describe the findings first.";
  if ([...question].length > LONGEST_QUESTION) {
    return `The question is too long. Shorten it to ${number(LONGEST_QUESTION)} characters.`;
  }
  if (list.isUnsettled) return "Your list can be read in more than one way. Settle what is marked under it first.";
  if (!isOpen() && !listed.length && !defaults.length) return "List the conditions to weigh.";
  if (listed.length > longest) {
    return `Your list has ${number(listed.length)} conditions. Shorten it to ${number(longest)}.`;
  }
  if (listed.some((text) => [...text].length > LONGEST_NAME)) {
    return "A name in your list is too long. Put each condition on a line of its own.";
  }
  return null;
}

// Resolves to an answer, to leads, or to a refusal that has a `code` or its own `words`.
async function ask(mine, isWanted) {
  const through = hubs;
  if (through.service && through.service !== status.epoch.service) {
    const refusal = await refresh(through);
    if (refusal || !isWanted()) return refusal ?? { code: "unreachable" };
  }
  const assumed = status.epoch;
  const words = objection(mine.question);
  const request = { ...askedIn(mine), candidates: candidates(), details: true, accept_unproven: mine.acceptsLeads };
  const reply = words ? { words } : await through.ask(request, assumed.deadline_ms, isWanted, mine.id);
  if (reply.code && !["invalid_request", "not_proven", "not_found"].includes(reply.code)) return reply;
  // The status brings the hub's alerts, and shows whether a calibration changed what a list means.
  const refusal = await refresh(through);
  if (!isWanted()) return reply;
  const { epoch } = status;
  if (epoch.service !== assumed.service) {
    return { words: `The service ${assumed.service} has ended. Choose another, and ask again.` };
  }
  if (listedIn(epoch) !== listedIn(assumed) || epoch.longest_list !== assumed.longest_list) {
    return ask(mine, isWanted);
  }
  return refusal && reply.epoch > epoch.number ? refusal : reply;
}

// The button is never disabled, as that would take the focus from it.
async function submit(event) {
  event.preventDefault();
  if (turn && !turn.reply) return;
  if (turn?.findings) return correct(turn.findings);
  const [earlier, mine] = [turn, { question: byId("question").value.trim(), id: randomId() }];
  if (earlier?.beside) mine.reading = earlier.reading; // a refusal must not drop the corrections
  await take(mine);
  if (turn !== mine || !earlier?.beside) return;
  if (!mine.reply.answer_id) mine.beside = earlier.beside;
  else if (mine.reading.first.length === earlier.reading.first.length) correct(earlier.reading.findings);
}

// Corrected marks go as data, but they are still typed words. So cases that were data, such as
// charts, prove nothing for a question that got no set as it was typed.
function asLeads({ answers, ...reply }) {
  const unproven = "the question had no checked set as it was typed, and correcting its marks proves none";
  return answers ? { ...reply, leads: answers, unproven } : reply;
}

// The earlier set goes at once, and returns only under words that say which marks it was given for.
async function take(mine, focused) {
  turn = mine;
  closeForm();
  showAsking();
  const reply = await ask(mine, () => turn === mine);
  if (turn !== mine) return;
  if (reply.code === "unauthorized") return askForToken(reply);
  mine.reply = mine.findings && !mine.reading.gaveSet ? asLeads(reply) : reply;
  if (reply.reading && !mine.findings) {
    const { reading: first, unread = [], answers } = reply;
    mine.reading = { findings: first, first, unread, gaveSet: Boolean(answers) };
  }
  // A set from an earlier epoch must not come back, and that epoch's names may have changed.
  if (mine.findings && reply.leads && mine.typed && mine.typed.reply.epoch === reply.epoch) {
    turn = { ...mine.typed, isAskingWhy: false, reading: mine.reading, beside: reply };
  }
  showTurn();
  if (focused) return byId(focused)?.focus();
  // On a phone, the result is below the form.
  const isBelow = byId("result").offsetTop > byId("form").offsetTop;
  byId("result").scrollIntoView({ block: isBelow && reply.answer_id ? "start" : "nearest" });
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value.trim());
});
byId("sign-out").addEventListener("click", signOut);
byId("service").addEventListener("change", chooseService);
byId("form").addEventListener("submit", submit);
byId("question").addEventListener("input", () => (forgetTurn(), closeForm()));
byId("question").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  byId("form").requestSubmit();
});
byId("clear").addEventListener("click", () => {
  clear();
  byId("question").focus();
});
startConfirming(() => (status ? hubs : null), (query) => list.search(query), askForToken);
addEventListener("hashchange", takeToken);
offerIssuers(holdsText, signOn);
whenIdle(() => {
  const wasSignedIn = hubs;
  signOut();
  if (wasSignedIn) show("token-problem", refusalText({ code: "idle" }));
});
// A browser keeps a page that was left, and Back shows it again, though the tab may have signed out.
addEventListener("pagehide", forgetUser);
addEventListener("pageshow", ({ persisted }) => persisted && takeToken());
takeToken();
