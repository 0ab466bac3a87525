// @ts-check
// The page's building blocks. A string only ever becomes a text node, never markup.

/** @typedef {Node | string} Content */
/** @typedef {"good" | "fair" | "warn" | "bad" | "accent" | "none" | ""} Tone */

/**
 * @param {string} tag
 * @param {string} className
 * @param {Content[]} children
 * @returns {HTMLElement}
 */
export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

/** @type {(tone: Tone, label: string) => HTMLElement} */
export const pill = (tone, label) => element("span", `pill ${tone}`, label);

/** @type {(words: string) => HTMLElement} */
export const quiet = (words) => element("span", "quiet", words);

/**
 * Text of any length, which wraps.
 * @type {(words: string | undefined) => HTMLElement}
 */
export const text = (words) => element("span", "text", words ?? "");

/** @type {(node: HTMLElement, title: string) => HTMLElement} */
export const titled = (node, title) => Object.assign(node, { title });

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 * @param {string} empty what to say when there is no row
 * @returns {HTMLElement}
 */
export function table(headings, rows, empty) {
  if (rows.length === 0) return quiet(empty);
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  return element("table", "", row("th", headings), ...rows.map((cells) => row("td", cells)));
}

/** @type {(label: string, value: string, note: string, tone: Tone) => HTMLElement} */
export const figure = (label, value, note, tone) =>
  titled(element("div", `figure ${tone}`, quiet(label), element("b", "", value), element("small", "", note)), note);

/**
 * @param {number} strain full at 1
 * @returns {HTMLElement}
 */
export function meter(strain) {
  const bar = element("i", "");
  bar.style.width = `${Math.min(1, strain) * 100}%`;
  return titled(element("span", `meter ${strain >= 1 ? "bad" : strain >= 0.5 ? "warn" : "good"}`, bar), strain.toFixed(2));
}
