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
 * @param {string[]} keys what each row is about, if rows come and go before others
 * @returns {HTMLElement}
 */
export function table(headings, rows, empty, keys = []) {
  if (rows.length === 0) return quiet(empty);
  // On a narrow screen a row becomes a card, in which each cell shows its own heading.
  /** @type {(cell: Content, i: number) => HTMLElement} */
  const labeled = (cell, i) => {
    const node = element("td", "", cell);
    node.dataset.label = headings[i];
    return node;
  };
  const head = element("tr", "head", ...headings.map((heading) => element("th", "", heading)));
  return element("table", "", head, ...rows.map((cells, i) => keyed(element("tr", "", ...cells.map(labeled)), keys[i])));
}

/** @type {(node: HTMLElement, key: string | undefined) => HTMLElement} */
function keyed(node, key) {
  if (key !== undefined) node.dataset.key = key;
  return node;
}

/** @type {(node: Node | undefined) => string | undefined} */
const keyOf = (node) => (node instanceof HTMLElement ? node.dataset.key : undefined);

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

/**
 * Gives a node the children of another, and keeps those that it can. So nothing scrolls back, and text
 * stays selected for as long as it is true. A child with a key is matched by that, and any other by its place. It reads nothing that needs a layout, which each edit would repeat.
 * @param {Node} old
 * @param {Node} fresh
 */
export function update(old, fresh) {
  const wanted = [...fresh.childNodes];
  const keys = new Set(wanted.map(keyOf));
  for (const child of [...old.childNodes]) if (keyOf(child) !== undefined && !keys.has(keyOf(child))) child.remove();
  wanted.forEach((child, i) => {
    const kept = old.childNodes[i];
    if (!kept || keyOf(kept) !== keyOf(child)) old.insertBefore(child, kept ?? null);
    else if (kept.nodeName !== child.nodeName) kept.replaceWith(child);
    else if (kept instanceof HTMLElement && child instanceof HTMLElement) updateElement(kept, child);
    else if (kept.nodeValue !== child.nodeValue) kept.nodeValue = child.nodeValue;
  });
  while (old.childNodes.length > wanted.length) old.lastChild?.remove();
}

/** @type {(old: HTMLElement, fresh: HTMLElement) => void} */
function updateElement(old, fresh) {
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (value === old.getAttribute(name)) continue;
    if (value === null) old.removeAttribute(name);
    else if (name === "style") old.style.cssText = value; // the page's policy forbids the attribute
    else old.setAttribute(name, value);
  }
  update(old, fresh);
}
