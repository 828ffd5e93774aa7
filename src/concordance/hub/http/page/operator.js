// The operator's screen: asks every hub for its status and metrics, again and again.

import { byId, show } from "./dom.js";
import { Traffic } from "./operator-traffic.js";
import { bestOf, drawHospitals, drawSummary } from "./operator-view.js";

const EVERY_MS = 3_000;
const PATIENCE_MS = 4_000;
const KEPT_AS = "operator-token";

let session; // a new one for each sign-in, with the last view that was drawn

async function read(url, token) {
  const response = await fetch(url, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    redirect: "error",
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (!response.ok) throw await response.json();
  return response;
}

async function look(hub, token) {
  try {
    const status = await (await read(`${hub.url}/v1/status`, token)).json();
    hub.traffic.take(await (await read(`${hub.url}/metrics`, token)).text());
    Object.assign(hub, { status, name: status.hub, code: undefined });
  } catch ({ code, detail }) {
    Object.assign(hub, { status: undefined, code, problem: detail ?? "No reply" });
  }
}

async function watch(token) {
  const urls = document.querySelector("meta[name=hubs]").content.split(" ");
  const hubs = urls.map((url) => ({ url: url.replace(/\/$/, ""), traffic: new Traffic() }));
  const own = (session = {});
  sessionStorage.setItem(KEPT_AS, token);
  byId("sign-in").hidden = true;
  byId("sign-out").hidden = false;
  if (!/^[!-~]+$/.test(token)) return signOut("That is not a token.");
  while (session === own) {
    await Promise.all(hubs.map((hub) => look(hub, token)));
    if (session !== own) return;
    draw(hubs);
    await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  }
}

function draw(hubs) {
  const best = bestOf(hubs.flatMap((hub) => hub.status ?? []));
  const refusing = hubs.find((hub) => hub.code === "unauthorized");
  if (!best && refusing) return signOut(`The token was refused: ${refusing.problem}`);
  const problems = [...new Set(hubs.map((hub) => hub.problem))].join("; ");
  show("trouble", best ? "" : `No hub gives its status, so anything below is out of date. ${problems}`);
  byId("screen").classList.toggle("stale", !best);
  if (!best) return;
  drawSummary(hubs, best);
  drawHospitals((session.best = best));
  byId("screen").hidden = false;
}

function signOut(cause) {
  sessionStorage.removeItem(KEPT_AS);
  stopWatching(cause);
}

function stopWatching(cause) {
  session = undefined;
  byId("screen").hidden = byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  byId("epoch-line").textContent = byId("token").value = "";
  show("trouble", cause);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  watch(byId("token").value.trim());
};
byId("sign-out").onclick = () => signOut("");
byId("find").oninput = () => drawHospitals(session.best);

// A token in the address leaves it at once.
function resume() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem(KEPT_AS);
  history.replaceState(null, "", location.pathname);
  stopWatching("");
  if (token) watch(token);
}

addEventListener("hashchange", resume);

// A browser keeps a page that was left, and Back shows it again, though the tab may have signed out.
addEventListener("pagehide", () => stopWatching(""));
addEventListener("pageshow", ({ persisted }) => persisted && resume());
resume();
