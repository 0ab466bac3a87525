// @ts-check
// Asks the node for its status every second, and shows it.

import { between } from "./format.js";
import { panels } from "./panels.js";

/** @typedef {import("./panels.js").Status} Status */

const intervalMs = 1000;
const timeoutMs = 3000;

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @returns {Promise<Status>} */
async function fetchStatus() {
  const url = new URL("keelson.v1.ClusterService/GetStatus", location.origin + location.pathname);
  const response = await fetch(url, {
    method: "POST", headers: { "Content-Type": "application/json" }, body: "{}", signal: AbortSignal.timeout(timeoutMs),
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** @type {(status: Status, previous: Status | undefined) => void} */
function show(status, previous) {
  const entries = Number(status.appliedIndex ?? 0) - Number(previous?.appliedIndex ?? 0);
  const entriesPerSecond = Math.max(0, entries / between(previous?.time, status.time)); // NaN at first
  document.title = `${status.problems ? "⚠ " : ""}${status.name} · Keelson`;
  byId("node").textContent = `as ${status.name} sees it · ${[status.role, status.version].filter(Boolean).join(" · ")}`;
  for (const [id, panel] of Object.entries(panels)) {
    const fresh = document.createElement("div");
    fresh.append(...panel(status, entriesPerSecond));
    // Leaving an unchanged panel alone keeps its text selected and its tooltips open.
    if (fresh.innerHTML !== byId(id).innerHTML) byId(id).replaceChildren(...fresh.childNodes);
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
    const since = latest ? ` since ${latest.time.slice(11, 19)} UTC` : "";
    Object.assign(byId("link"), { className: "bad", textContent: `No answer${since}: ${/** @type {Error} */ (error).message}` });
  }
  setTimeout(refresh, intervalMs);
}

refresh();
