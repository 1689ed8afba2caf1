// Nodes may lie, so whatever they say enters the page as text, and only by way of this file.

export const $ = (selector, root = document) => root.querySelector(selector);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Leaves alone what hasn't changed, so that it can be selected and copied. */
export function write(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

export const count = (number) => number.toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const join = (...parts) => parts.filter(Boolean).join(" · ");
export const threeDigits = (number) => Number(number.toPrecision(3));

export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  return `${threeDigits(size / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(s) {
  if (s < 120) return `${s.toFixed(s < 10 ? 1 : 0)} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`;
}

// The tip follows the pointer, and keeps up with whatever lies under it.
const tips = new WeakMap();
let pointer = null;

/** `lines` is called only when they are shown. The first is the title. */
export function explain(target, lines) {
  tips.set(target, lines);
}

export function showTip() {
  const tip = $("#tip");
  const lines = pointer && tips.get(document.elementFromPoint(pointer.x, pointer.y));
  tip.hidden = !lines;
  if (!lines) return;
  tip.replaceChildren(
    ...lines()
      .filter(Boolean)
      .map((line) => element("p", "", line)),
  );
  const place = (at, size, room) => Math.max(4, at + 16 + size < room ? at + 14 : at - 10 - size);
  tip.style.left = `${place(pointer.x, tip.offsetWidth, innerWidth)}px`;
  tip.style.top = `${place(pointer.y, tip.offsetHeight, innerHeight)}px`;
}

for (const type of ["pointermove", "pointerdown", "mouseleave"]) {
  document.documentElement.addEventListener(type, (event) => {
    pointer = type === "mouseleave" ? null : event;
    showTip();
  });
}
