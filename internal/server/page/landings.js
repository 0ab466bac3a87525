// @ts-check
// Remembers the landings of the last minutes. A status has only the newest, which one busy rollup can fill.

import { between } from "./format.js";

/** @typedef {import("./panels.js").Run} Run */

/** The seconds for which a landing is remembered. */
const memory = 600;
/** The most landings that are asked for at once, or kept. */
const most = 5000;

/** @type {(work: {kind: string, table: string, into?: string}) => string} */
export const laneOf = (work) => (work.into ? `rollup into ${work.into}` : `${work.kind} of ${work.table}`);

/**
 * One landing of each lane for each second.
 * @type {Map<string, Run>}
 */
let kept = new Map();
/** No landing is missing up to this index. */
let through = 0;

/**
 * @param {import("./panels.js").Status} status
 * @param {(request: object) => Promise<Run[]>} listRuns
 * @returns {Promise<Run[]>} the landings to mark, oldest first
 */
export async function recentLandings(status, listRuns) {
  const newest = status.runs ?? [];
  if (Number(status.appliedIndex ?? 0) < through) [kept, through] = [new Map(), 0]; // a restore
  const missed = Number(newest[0]?.index ?? 0) > through ? await listRuns({ afterIndex: String(through), latest: most }).catch(() => undefined) : [];
  if (missed) through = Number(newest.at(-1)?.index ?? 0);

  const recent = [...kept.values(), ...(missed ?? [])].filter((r) => between(r.landed, status.time) <= memory);
  const ordered = [...recent, ...newest].sort((a, b) => Number(a.index ?? 0) - Number(b.index ?? 0));
  const thinned = new Map(ordered.map((r) => [`${r.landed?.slice(0, 19)} ${laneOf(r)}`, r]));
  kept = new Map([...thinned].slice(-most));
  return [...kept.values()];
}
