// @ts-check
// Numbers and times, in words.

/**
 * Reads a protobuf duration such as "1.5s".
 * @param {string | undefined} text
 * @param {number} absent
 * @returns {number}
 */
export const seconds = (text, absent = 0) => (text === undefined ? absent : parseFloat(text));

/** @type {[number, string][]} */
const units = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"], [0.001, "ms"]];

/**
 * @param {number} time in seconds
 * @returns {string}
 */
export function duration(time) {
  if (!Number.isFinite(time)) return "unknown";
  if (time <= 0) return "0 s";
  const [size, unit] = units.find(([size]) => time >= size) ?? [0.001, "ms"];
  const amount = time / size;
  return `${+amount.toFixed(amount < 10 ? 1 : 0)} ${unit}`;
}

/**
 * A setting's duration, which unlike a measured one is not rounded.
 * @param {number} time in seconds
 * @returns {string} such as "10d12h"
 */
export function exactly(time) {
  let left = Math.round(time * 1000);
  const parts = units.map(([size, unit]) => {
    const amount = Math.floor(left / (size * 1000));
    left -= amount * size * 1000;
    return amount ? `${amount}${unit === "min" ? "m" : unit}` : "";
  });
  return parts.join("") || "0s";
}

/**
 * @param {string | undefined} from
 * @param {string | undefined} to
 * @returns {number} seconds, and never negative
 */
export const between = (from, to) => Math.max(0, (Date.parse(to ?? "") - Date.parse(from ?? "")) / 1000);

const counts = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/**
 * @param {string | number | undefined} n protobuf's JSON writes 64-bit integers as strings
 * @returns {string}
 */
export const count = (n) => counts.format(Number(n ?? 0));

/**
 * @param {string | undefined} time in RFC 3339, UTC
 * @returns {string}
 */
export const instant = (time) => (time ?? "").slice(0, 19).replace("T", " ");

/**
 * Names a span of time by its start, to the last digit, and its length. The ends of all time are those of a 64-bit count of nanoseconds.
 * @param {string | undefined} start
 * @param {string | undefined} end
 * @returns {string}
 */
export function span(start = "", end = "") {
  /** @type {(time: string) => string} */
  const whole = (time) => time.replace("T", " ").replace("Z", "");
  const endless = end.startsWith("2262-04-11");
  if (start.startsWith("1677-09-21")) return endless ? "all time" : `up to ${whole(end)}`;
  if (endless) return `from ${whole(start)}`;
  return end ? `${whole(start)} +${exactly(Math.round(between(start, end)) || between(start, end) + 0.001)}` : whole(start); // The end is the last instant covered.
}
