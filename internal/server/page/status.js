// @ts-check
// Asks the node for its status every second, and shows it.

import { element, update } from "./elements.js";
import { between } from "./format.js";
import { recentLandings } from "./landings.js";
import { outOfDate, panels } from "./panels.js";

/** @typedef {import("./panels.js").Status} Status */

const intervalMs = 1000;
const timeoutMs = 3000;

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** The node has answered, and said no. */
class Refusal extends Error {}

/** @type {(method: string, request: object) => Promise<any>} */
async function call(method, request) {
  const response = await fetch(new URL(`keelson.v1.${method}`, location.origin + location.pathname), {
    method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request), signal: AbortSignal.timeout(timeoutMs),
  });
  if (!response.ok) throw new Refusal((await response.json().catch(() => ({}))).message ?? `HTTP ${response.status}`);
  return response.json();
}

/** The most landings that a status has. */
const statusLandings = 100;
/** The landings to ask for, once the reader wants more than that. */
let landings = 0;
byId("earlier").addEventListener("click", () => { landings += 500; });

/** @type {(request: object) => Promise<import("./panels.js").Run[]>} */
const listRuns = async (request) => (await call("MaintenanceService/ListRuns", request)).runs ?? [];

/** @returns {Promise<Status>} */
async function fetchStatus() {
  const status = await call("ClusterService/GetStatus", {});
  status.marks = await recentLandings(status, listRuns);
  await addEarlier(status);
  return status;
}

/**
 * Puts the landings that the reader has asked for into a status, and offers more if there may be any.
 * @param {Status} status
 */
async function addEarlier(status) {
  const asked = landings;
  let failure = "";
  try {
    if (asked > 0) status.runs = await listRuns({ latest: asked });
  } catch (error) {
    failure = `Earlier landings could not be loaded: ${/** @type {Error} */ (error).message}`;
  }
  byId("earlier-failure").textContent = failure;
  byId("earlier").hidden = (status.runs ?? []).length < (asked || statusLandings);
}

/** @type {(status: Status, previous: Status | undefined) => void} */
function show(status, previous) {
  const entries = Number(status.appliedIndex ?? 0) - Number(previous?.appliedIndex ?? 0);
  const entriesPerSecond = Math.max(0, entries / between(previous?.time, status.time)); // NaN at first
  document.title = `${status.problems ? "⚠ " : ""}${status.name} · Keelson`;
  byId("node").textContent = `as ${status.name} sees it · ${[status.role, status.version].filter(Boolean).join(" · ")}`;
  for (const [id, panel] of Object.entries(panels)) {
    update(byId(id), element("div", "", ...panel(status, entriesPerSecond)));
  }
}

/** @type {Status | undefined} */
let latest;

async function refresh() {
  try {
    const status = await fetchStatus();
    show(status, latest);
    latest = status;
    Object.assign(byId("link"), { className: "good", textContent: "Live" });
  } catch (error) {
    const refusal = error instanceof Refusal ? error.message : undefined;
    if (latest) update(byId("verdict"), element("div", "", outOfDate(latest, refusal)));
    document.title = `⚠ ${latest?.name ?? "No answer"} · Keelson`;
    const since = latest ? ` since ${latest.time.slice(11, 19)} UTC` : "";
    Object.assign(byId("link"), { className: "bad", textContent: `${refusal ? "Refused" : "No answer"}${since}: ${/** @type {Error} */ (error).message}` });
  }
  setTimeout(refresh, intervalMs);
}

refresh();
