// @ts-check
// Each panel turns a GetStatus answer into elements. Protobuf's JSON leaves out every zero value.

import { element, figure, meter, pill, quiet, table, text, titled } from "./elements.js";
import { between, count, duration, exactly, instant, seconds, span } from "./format.js";
import { laneOf } from "./landings.js";

/**
 * @typedef {import("./elements.js").Content} Content
 * @typedef {import("./elements.js").Tone} Tone
 * @typedef {{cpu?: number, disk?: number, bucket?: number, load?: number, sick?: string}} Health
 * @typedef {{live?: boolean, silence?: string, lag?: string, staleness?: string, health?: Health, leaving?: boolean, readsFail?: boolean, zone?: string,
 *   pointsSaved?: string, pointsRefused?: string}} Report
 * @typedef {{name: string, role: string, address: string, voter?: boolean, safeToStop?: boolean, report?: Report}} Member
 * @typedef {{term: string, leader: string, reason?: string, since: string, until?: string, gaps?: {since: string, until: string}[]}} Term
 * @typedef {{kind: string, table: string, keep?: string, into?: string, window?: string, paused?: boolean, late?: string, heldBackBy?: string, awaitsTakeBack?: boolean}} Policy
 * @typedef {{kind: string, table: string, into?: string, windowStart?: string, windowEnd?: string, index?: string, landed?: string, files?: string, rows?: string, node: string, term: string, revision?: boolean, striping?: object}} Run
 * @typedef {{kind: string, table?: string, state: string, stuckOn?: string, node?: string, since?: string}} Job
 * @typedef {{name: string, role: string, version?: string, time: string, clusterTime?: string, lost?: {name: string, role: string, since: string}[], term?: string, leader?: string,
 *   appliedIndex?: string, files?: string, level?: number, failureTolerance?: number, criticalZones?: string[], problems?: {kind: string, message: string}[],
 *   members?: Member[], terms?: Term[], policies?: Policy[], policyCount?: string, runs?: Run[], marks?: Run[], archive?: {index?: string, lag?: string},
 *   standbys?: {name: string, index?: string, lag?: string}[], work?: {jobs?: Job[], tombstones?: string}}} Status
 * @typedef {(status: Status, entriesPerSecond: number) => Content[]} Panel
 */

/**
 * The staleness classes, each with its upper limit in seconds.
 * @type {{below: number, tone: Tone, label: string}[]}
 */
const grades = [
  { below: 0.25, tone: "good", label: "under 250 ms" },
  { below: 1, tone: "fair", label: "under 1 s" },
  { below: 10, tone: "warn", label: "under 10 s" },
  { below: Infinity, tone: "bad", label: "older, silent or failing" },
];

/** @type {(m: Member) => number} */
const staleness = ({ report }) => (report?.live ? seconds(report.staleness, Infinity) : Infinity);

/** @type {(m: Member) => Tone} */
const grade = (m) => (m.report?.readsFail ? "bad" : m.report ? grades.find(({ below }) => staleness(m) < below)?.tone ?? "bad" : "none");

/** @type {(m: Member) => string} */
function news({ report }) {
  if (!report) return "no news";
  if (report.live && report.readsFail) return "cannot use the bucket";
  return report.live ? duration(seconds(report.staleness, Infinity)) : `silent for ${duration(seconds(report.silence))}`;
}

/** @type {(s: Status) => Member[]} */
const stalestFirst = (s) =>
  (s.members ?? []).filter((m) => m.role !== "writer" && m.report).sort((a, b) => staleness(b) - staleness(a) || 0);

/** @type {(s: Status) => Policy[]} */
const latestFirst = (s) => [...(s.policies ?? [])].sort((a, b) => Math.floor(seconds(b.late)) - Math.floor(seconds(a.late)));

/** @type {(p: Policy) => Tone} */
const punctuality = (p) => (!p.late ? "none" : seconds(p.late) > 300 ? "bad" : seconds(p.late) > 10 ? "warn" : seconds(p.late) >= 1 ? "fair" : "good");

/** @type {(p: Policy) => boolean} */
const isLate = (p) => ["warn", "bad"].includes(punctuality(p));

/**
 * Sets apart the commands that a message suggests, so that one click selects each.
 * @type {(message: string) => Content[]}
 */
const withCommands = (message) => message.split(/`(keelson [^`]*)`/).map((part, i) => (i % 2 ? element("code", "", part) : part));

/** @type {Panel} */
function verdict({ problems = [] }) {
  if (problems.length === 0) return [element("div", "verdict good", element("strong", "", "All is well."), " Nothing needs a person.")];
  const heading = problems.length === 1 ? "1 thing needs a person" : `${problems.length} things need a person`;
  const list = element("ul", "", ...problems.map((p) => element("li", "", ...withCommands(p.message), " ", quiet(`(${p.kind})`))));
  return [element("div", "verdict bad", element("strong", "", heading), list)];
}

/**
 * What stands in place of the verdict while the node does not answer, or refuses.
 * @param {Status} last
 * @param {string | undefined} refusal
 * @returns {HTMLElement}
 */
export function outOfDate(last, refusal) {
  const heading = element("strong", "", "This page is out of date.");
  if (refusal) return element("div", "verdict bad", heading, ` ${last.name} has refused it since ${instant(last.time)} UTC: ${refusal}`);
  const others = (last.members ?? []).filter((m) => m.name !== last.name).slice(0, 8);
  const links = others.map((m) => element("li", "", Object.assign(element("a", "", m.name), { href: `${location.protocol}//${m.address}/` }), ` at ${m.address}`));
  return element("div", "verdict bad", heading,
    ` ${last.name} has not answered since ${instant(last.time)} UTC.${links.length > 0 ? " Ask another node:" : ""}`, element("ul", "", ...links));
}

/** @type {(s: Status) => HTMLElement} */
function tolerance({ failureTolerance: spare, members = [] }) {
  const label = "Writers to spare";
  if (spare === undefined) return figure(label, "unknown", "no news of the writers", "warn");
  const voters = members.filter((m) => m.voter);
  const live = `${voters.filter((m) => m.report?.live).length} of ${voters.length} voters live`;
  return spare < 0 ? figure(label, "no majority", live, "bad") : figure(label, String(spare), live, spare === 0 ? "warn" : "");
}

/**
 * An idle cluster's archive lags by a little over 2 s, and from 15 s on the lag is a problem.
 * @type {(s: Status) => HTMLElement[]}
 */
function archive({ archive }) {
  if (!archive) return [];
  const lag = seconds(archive.lag);
  return [figure("Archive behind by", archive.index ? duration(lag) : "not begun", `up to index ${count(archive.index)}`, lag > 15 ? "bad" : lag > 5 ? "warn" : "")];
}

/**
 * From a minute on the lag is a problem.
 * @type {(s: Status) => HTMLElement[]}
 */
function standbys({ standbys = [] }) {
  if (standbys.length === 0) return [figure("Standby", "none", "no copy in a second region", "")];
  return standbys.map(({ name, index, lag }) => {
    if (index && !lag) return figure("Standby behind by", "unknown", name, "warn");
    const behind = seconds(lag);
    return figure("Standby behind by", index ? duration(behind) : "no copy yet", name, behind > 60 ? "bad" : behind > 10 || !index ? "warn" : "");
  });
}

/**
 * A write that is turned away unread has no count of points, so its sender is named instead.
 * @type {(s: Status) => HTMLElement[]}
 */
function points({ members = [], problems = [], failureTolerance }) {
  if (failureTolerance === undefined) return [figure("Points a second", "unknown", "no news of the writers", "warn")];
  const reports = members.flatMap((m) => (m.role === "writer" && m.report?.live ? m.report : []));
  const saved = reports.reduce((sum, r) => sum + Number(r.pointsSaved ?? 0), 0);
  const refused = reports.reduce((sum, r) => sum + Number(r.pointsRefused ?? 0), 0);
  const lasting = problems.some((p) => p.kind === "writes_refused");
  return [
    figure("Points a second", count(saved), `through ${reports.filter((r) => r.pointsSaved).length} of ${reports.length} live writers`, ""),
    figure("Refused a second", lasting && refused === 0 ? "whole writes" : count(refused), lasting ? "the sender is named above" : "no sender is shut out", lasting ? "bad" : refused > 0 ? "warn" : ""),
  ];
}

/** @type {Panel} */
function figures(s, entriesPerSecond) {
  const term = s.terms?.find((t) => t.term === s.term);
  const reader = stalestFirst(s).find((m) => m.role === "reader" && m.report?.live);
  const [policy] = latestFirst(s);
  return [
    figure("Leader", s.leader ?? "none", `term ${count(s.term)}` + (s.leader && term ? `, for ${duration(between(term.since, s.time))}` : ""), s.leader ? "accent" : "bad"),
    tolerance(s),
    ...points(s),
    figure("Work is late by", !policy ? "–" : isLate(policy) || s.policies?.every((p) => p.late) ? duration(seconds(policy.late)) : "unknown", policy ? `${policy.kind} of ${policy.table}` : "no policy is set",
      policy && isLate(policy) ? punctuality(policy) : ""),
    ...archive(s),
    ...standbys(s),
    figure("Stalest live reader", reader ? news(reader) : "–", reader?.name ?? "none reports", ""),
    figure("Entries a second", Number.isFinite(entriesPerSecond) ? count(entriesPerSecond) : "–", `index ${count(s.appliedIndex)}` + (s.level ? `, level ${s.level}` : ""), ""),
    figure("Live files", count(s.files), `${count(s.work?.tombstones)} more to delete`, ""),
  ];
}

/** @type {(s: Status, m: Member) => HTMLElement} */
function standing(s, m) {
  if (!m.report) return pill("none", m.name === s.leader ? "leader" : "no news");
  if (!m.voter) return pill("warn", "joining");
  if (!m.report.live) return titled(pill("bad", "down"), news(m));
  const seat = m.name === s.leader ? "leader" : "voter";
  if (m.report.leaving) return pill("warn", `${seat}, stopping`);
  const sick = m.report.health?.sick;
  return sick ? pill("warn", `${seat}, sick`) : pill(seat === "leader" ? "accent" : "good", seat);
}

/** @type {Panel} */
function writers(s) {
  const rows = (s.members ?? []).filter((m) => m.role === "writer").map((m) => {
    const health = m.report?.live ? m.report.health : undefined;
    const strains = [health?.cpu, health?.disk, health?.bucket, health?.load].map((strain) => (health ? meter(strain ?? 0) : quiet("–")));
    return [titled(text(m.name), m.address), standing(s, m), ...strains, m.report ? count(m.report.lag) : quiet("–"), m.safeToStop ? quiet("yes") : s.failureTolerance === undefined ? quiet("unknown") : pill("bad", "no")];
  });
  return [table(["Name", "Standing", "CPU", "Disk", "Bucket", "Load", "Lag", "Safe to stop"], rows, "This node has not joined yet.")];
}

/** @type {Panel} */
function zones({ members = [], criticalZones = [], failureTolerance = -1 }) {
  const names = [...new Set(members.flatMap((m) => m.report?.zone ?? []))].sort();
  // A node says its zone itself, so that of one which has been silent since this node started is unknown.
  const unplaced = members.filter((m) => m.voter && !m.report?.live && !m.report?.zone).map((m) => m.name);
  const none = unplaced.length > 0 ? "none known" : "none";
  const rows = names.map((zone) => {
    const live = members.filter((m) => m.report?.zone === zone && m.report.live);
    const voters = live.filter((m) => m.voter).map((m) => m.name);
    const needed = criticalZones.includes(zone) ? pill("warn", "yes") : quiet(failureTolerance > 0 || criticalZones.length > 0 ? "no" : "–");
    return [text(zone), voters.length > 0 ? text(voters.join(", ")) : members.some((m) => m.voter && m.report?.zone === zone) ? pill("bad", "all down") : quiet(none), count(live.length - voters.length), needed];
  });
  if (unplaced.length > 0) rows.push([pill("warn", "unknown"), text(`no news of ${unplaced.join(", ")}`), quiet("–"), quiet("–")]);
  return [table(["Zone", "Voters up", "Other nodes up", "Its loss stops saves"], rows, "No node was started with --zone.")];
}

/** @type {Panel} */
function terms(s) {
  const names = (s.members ?? []).map((m) => m.name);
  const terms = (s.terms ?? []).map((t, i, all) => {
    const next = all[i + 1]?.since ?? s.time;
    const until = t.until ?? (i === all.length - 1 && !s.leader ? s.clusterTime : undefined) ?? next;
    const gap = Math.min(between(until, next), between(t.since, next));
    return { ...t, until, length: between(t.since, next) - gap, gap };
  });
  /** @type {(className: string, label: string, title: string, length: number) => HTMLElement} */
  const segment = (className, label, title, length) => {
    const node = titled(element("span", className, label), `${title}, ${duration(length)}`);
    node.style.flexGrow = String(Math.log2(2 + length)); // so that a second still shows beside a month
    return node;
  };
  const segments = terms.slice(-8).flatMap((t) => {
    /** @type {(from: string, to: string) => HTMLElement} */
    const held = (from, to) => {
      const node = segment("", t.leader, `term ${t.term}: ${t.leader}`, between(from, to));
      node.style.setProperty("--hue", String(220 + 67 * names.indexOf(t.leader)));
      return node;
    };
    const gaps = (t.gaps ?? []).slice(-4);
    const parts = gaps.flatMap((gap, i) => [held(gaps[i - 1]?.until ?? t.since, gap.since), segment("gap", "no saves", "nothing was saved", between(gap.since, gap.until))]);
    parts.push(held(gaps.at(-1)?.until ?? t.since, t.until));
    return t.gap > 1 ? [...parts, segment("gap", "no leader", "no leader", t.gap)] : parts; // the log's clock is no finer
  });
  const rows = terms.toReversed().map((t) => [t.term, text(t.leader), text(t.reason), quiet(instant(t.since)), duration(t.length)]);
  return [element("div", "timeline", ...segments), table(["Term", "Leader", "Reason", "Since (UTC)", "Held"], rows, "No term yet.")];
}

/** @type {Panel} */
function learners(s) {
  const fleet = (s.members ?? []).filter((m) => m.role !== "writer");
  const lost = (s.lost ?? []).map((m) => [text(m.name), quiet(m.role), pill("bad", `dropped ${duration(between(m.since, s.time))} ago`)]);
  const missed = lost.length > 0 ? [table(["Fell silent", "Role", "State"], lost, "")] : [];
  if (fleet.length === 0) return [s.lost ? pill("bad", `${s.lost.length} lost, and none is left`) : quiet("None is running."), ...missed];
  const cells = fleet.map((m) => titled(element("i", `${m.role} ${grade(m)}`), `${m.name}: ${news(m)}`));
  cells.push(...(s.lost ?? []).map((m) => titled(element("i", `${m.role} bad`), `${m.name}: fell silent`)));
  const legend = [...grades, { tone: "none", label: "no news" }].flatMap(({ tone, label }) => {
    const n = fleet.filter((m) => grade(m) === tone).length;
    return n > 0 ? [element("span", tone, element("i", ""), `${n} ${label}`)] : [];
  });
  const rows = stalestFirst(s).slice(0, 3).map((m) => [text(m.name), quiet(m.role), pill(grade(m), news(m)), count(m.report?.lag)]);
  return [
    element("div", fleet.length > 100 ? "fleet dense" : "fleet", ...cells),
    element("div", "legend", ...legend, element("span", "", "compactors are round")),
    ...missed,
    table(["Stalest", "Role", "Staleness", "Lag"], rows, ""),
  ];
}

/**
 * Says how many a panel leaves out.
 * @type {(hidden: number, which: string) => HTMLElement[]}
 */
const rest = (hidden, which) => (hidden > 0 ? [element("p", "quiet rest", `And ${count(hidden)} more, ${which}.`)] : []);

/** @type {Panel} */
function policies(s) {
  const rows = latestFirst(s).map((p) => [
    text(p.table), p.kind,
    text(p.kind === "rollup" ? `every ${exactly(seconds(p.window))} into ${p.into}` : `keep ${exactly(seconds(p.keep))}`),
    pill(p.paused ? "warn" : punctuality(p), (p.paused ? "paused, " : "") + (!p.late ? "unknown here" : seconds(p.late) < 1 ? "on time" : `${duration(seconds(p.late))} late`)),
    text(p.awaitsTakeBack ? "the sweep's release" : p.heldBackBy),
  ]);
  return [table(["Table", "Kind", "Rule", "State", "Waits for"], rows, "No policy is set."), ...rest(Number(s.policyCount ?? 0) - rows.length, "none of them later")];
}

/**
 * A delete says how much it took, since its span alone would make one series look like the whole table.
 * @type {(r: Run) => Content}
 */
function kindOf(r) {
  if (r.revision) return titled(pill("fair", "revision"), "it replaced the window's rows, after a late point or a delete");
  return r.rows ? `${r.kind} of ${count(r.rows)} ${r.rows === "1" ? "row" : "rows"}` : r.kind;
}

/** @type {Panel} */
function runs(s) {
  const newestFirst = (s.runs ?? []).toReversed();
  const rows = newestFirst.map((r) => [
    kindOf(r), text(r.into ?? r.table), span(r.windowStart, r.windowEnd), count(r.files), quiet(`${r.node}, term ${count(r.term)}`), `${duration(Math.ceil(between(r.landed, s.time)))} ago`,
  ]);
  const keys = newestFirst.map((r) => JSON.stringify([r.index, laneOf(r), r.windowStart, r.striping]));
  return [table(["Kind", "Table", "Span (UTC)", "Files", "By", "Landed"], rows, "Nothing has landed yet.", keys)];
}

/** @type {Record<string, Tone>} */
const runTones = { rollup: "accent", retention: "good", delete: "warn" };
const maxLanes = 16;

/**
 * A lane for each policy and each table that has had a delete, so that a rhythm that stops shows.
 * Of many, those that are paused or late come first, then policies that land, and then deletes. Each kind goes by name, so that the same ones stay.
 * @type {Panel}
 */
function pulse(s) {
  const newestFirst = (s.marks ?? []).toReversed();
  if (newestFirst.length === 0) return [quiet("Nothing has landed yet.")];
  const axis = Math.max(60, between(newestFirst.at(-1)?.landed, s.time));
  const landings = Map.groupBy(newestFirst, laneOf);
  const troubled = latestFirst(s).filter((p) => p.paused || isLate(p));
  const running = newestFirst.filter((r) => r.kind !== "delete").map(laneOf).sort();
  const lanes = [...new Set([...troubled.map(laneOf), ...running, ...[...landings.keys()].sort(), ...(s.policies ?? []).map(laneOf).sort()])];
  const cells = lanes.slice(0, maxLanes).sort().flatMap((label) => {
    // Marks that would hide each other are drawn once.
    const places = new Map((landings.get(label) ?? []).map((r) => [Math.round((198 * between(r.landed, s.time)) / axis) / 2, r]));
    const marks = [...places].map(([place, r]) => {
      const mark = titled(element("i", runTones[r.kind] ?? "none"), `${span(r.windowStart, r.windowEnd)}, by ${r.node}`);
      mark.style.right = `${place}%`;
      return mark;
    });
    return [titled(element("span", "", label), label), element("div", "lane", ...marks)];
  });
  const unlisted = Math.max(0, Number(s.policyCount ?? 0) - (s.policies ?? []).length);
  return [
    element("div", "lanes", ...cells, quiet(""), element("div", "axis", quiet(`${duration(axis)} ago`), quiet("now"))),
    ...rest(Math.max(0, lanes.length - maxLanes) + unlisted, "which have no lane here"),
  ];
}

/** @type {Record<string, Tone>} */
const jobTones = { parked: "bad", failing: "warn", pending: "none", open: "accent" };

/** @type {Panel} */
function jobs(s) {
  const order = Object.keys(jobTones);
  const rows = [...(s.work?.jobs ?? [])].sort((a, b) => order.indexOf(a.state) - order.indexOf(b.state)).map((j) => [
    j.kind, text(j.table), pill(jobTones[j.state] ?? "none", j.state), duration(between(j.since, s.time)), text(j.stuckOn ?? (j.node && `on ${j.node}`)),
  ]);
  return [table(["Kind", "Table", "State", "For", "Detail"], rows, "None is under way or stuck.")];
}

/**
 * The panels, by the id of the element that each fills.
 * @type {Record<string, Panel>}
 */
export const panels = { verdict, figures, writers, terms, learners, zones, policies, runs, pulse, jobs };
