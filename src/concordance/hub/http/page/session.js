// Signing on at a hospital's provider (an authorization code, with PKCE), and noticing idleness.

import { button, byId } from "./dom.js";

const IDLE_MS = 15 * 60_000;
const IDLE_CHECK_MS = 5_000;
const APART = "apart."; // starts the state of a sign-on in a window of its own

const issuers = JSON.parse(document.querySelector("meta[name=issuers]").content);
const SWAPPED = { "+": "-", "/": "_", "=": "", "-": "+", _: "/" };
const swap = (text) => text.replace(/[-+/=_]/g, (each) => SWAPPED[each]); // to base64url, or back
const base64url = (bytes) => swap(btoa(String.fromCharCode(...new Uint8Array(bytes))));
const claimsOf = (token) => JSON.parse(atob(swap(token.split(".")[1])));
const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));
// Each issuer has an address of its own, so that one can't have another's code sent to it.
const returnUrl = (name) => `${location.origin}${location.pathname}?issuer=${name}`;

// Leaving would lose the page's text, so while `holdsText()` the provider gets another window.
// What it replies there goes to `onReply`.
export function offerIssuers(holdsText, onReply) {
  const offer = (issuer) => {
    const begin = () => beginAt(issuer, holdsText() && open("", "_blank", "popup"), onReply);
    return button(begin, {}, `Sign in with ${issuer[0]}`);
  };
  byId("issuers").append(...issuers.map(offer));
  byId("issuers").hidden = !issuers.length;
}

// In that other window: passes the reply to the page that began the sign-on, and closes.
export function handOver(reply) {
  if (!reply.get("state")?.startsWith(APART)) return false;
  new BroadcastChannel(reply.get("state")).postMessage(reply.toString());
  close();
  return true;
}

async function beginAt([name, clientId, , authorizeUrl], apart, onReply) {
  const state = (apart ? APART : "") + random();
  const [nonce, verifier, target] = [random(), random(), new URL(authorizeUrl)];
  if (apart) {
    apart.opener = null; // the provider's pages get no hold on this one
    new BroadcastChannel(state).onmessage = ({ data }) => onReply(new URLSearchParams(data));
  }
  sessionStorage.setItem("signing-on", JSON.stringify({ name, state, nonce, verifier }));
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const query = {
    response_type: "code",
    client_id: clientId,
    redirect_uri: returnUrl(name),
    scope: "openid profile email",
    state,
    nonce,
    code_challenge: base64url(digest),
    code_challenge_method: "S256",
    prompt: "login", // on a shared computer, the provider may still know the last clinician
  };
  for (const [key, value] of Object.entries(query)) target.searchParams.set(key, value);
  (apart || window).location.assign(target);
}

// Resolves to the clinician's token, or to nothing unless this tab began that very sign-on.
export async function tokenFor(reply) {
  const began = JSON.parse(sessionStorage.getItem("signing-on"));
  sessionStorage.removeItem("signing-on");
  const [name, clientId, url, , tokenUrl] = issuers.find(([name]) => name === began?.name) ?? [];
  const isFromIt = reply.get("issuer") === name && (reply.get("iss") ?? url) === url;
  if (!isFromIt || reply.get("state") !== began.state || !reply.has("code")) return null;
  const body = new URLSearchParams({
    grant_type: "authorization_code",
    code: reply.get("code"),
    client_id: clientId,
    redirect_uri: returnUrl(name),
    code_verifier: began.verifier,
  });
  return fetch(tokenUrl, { method: "POST", body, signal: AbortSignal.timeout(10_000) })
    .then(async (response) => (await response.json()).id_token)
    .then((token) => (claimsOf(token).nonce === began.nonce ? token : null))
    .catch(() => null);
}

// It goes by the stored time of the last use, since timers stop in a sleeping or reloaded tab.
export function whenIdle(signOut) {
  const noteUse = () => sessionStorage.setItem("used", Date.now());
  const check = () => {
    if (Date.now() - (sessionStorage.getItem("used") ?? Date.now()) < IDLE_MS) return;
    noteUse();
    signOut();
  };
  const use = () => (check(), noteUse());
  for (const kind of ["pointerdown", "keydown", "input", "wheel"]) addEventListener(kind, use, true);
  addEventListener("pageshow", check);
  setInterval(check, IDLE_CHECK_MS);
  use();
}
