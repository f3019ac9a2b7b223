// Small helpers for the document. Whatever comes from the cluster goes in as text, never as HTML.

export const byId = (id) => document.getElementById(id);

/** Strings among the children become text nodes. */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function swatch(color) {
  const made = element('span', 'swatch');
  made.style.background = color;
  return made;
}

/** Shows a text in an element, or hides the element if there is none. */
export function say(target, text) {
  target.hidden = !text;
  if (target.textContent !== text) target.textContent = text;
}

export const count = (number) => Math.round(number).toLocaleString('en');

export const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

/** For what the page asks for now and then, and does not watch. The time is that of `performance.now()`. */
export const ageOf = (askedAt) => (askedAt === undefined ? '' : `${count((performance.now() - askedAt) / 1000)} s ago`);

/** A fix that is younger counts as current. */
const OLD_FIX_MS = 10_000;
const TIME_UNITS = [
  ['d', 86_400_000],
  ['h', 3_600_000],
  ['min', 60_000],
  ['s', 1000],
];

/** How old an object's fix is by now, such as "6 h", or '' if it is current. Takes when its result came. */
export function oldFixOf(object, heardAt) {
  const ms = object.ageMs + performance.now() - heardAt;
  if (ms < OLD_FIX_MS) return '';
  const [unit, unitMs] = TIME_UNITS.find(([, each]) => ms >= each);
  return `${count(Math.floor(ms / unitMs))} ${unit}`;
}

/** Its tags and marks, and the age of a fix that is old. */
export function detailsOf(object, heardAt) {
  const age = oldFixOf(object, heardAt);
  return [labelsOf(object), age && `last fix ${age} ago`].filter(Boolean).join('\n');
}

export const labelsOf = (object) => [...object.tags, ...(object.marks ?? [])].join(' ');

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Runs a step for ever, with the pause in ms that it returns. A hidden tab asks nothing of the cluster. */
export async function repeat(step) {
  for (;;) await sleep(document.hidden ? 250 : await step());
}

/** Gives a canvas the screen's resolution, and returns its cleared context, which measures in CSS pixels. */
export function freshContext(canvas, width, height) {
  const [across, down] = [Math.round(width * devicePixelRatio), Math.round(height * devicePixelRatio)];
  if (canvas.width !== across || canvas.height !== down) Object.assign(canvas, { width: across, height: down });
  const context = canvas.getContext('2d');
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, width, height);
  return context;
}
