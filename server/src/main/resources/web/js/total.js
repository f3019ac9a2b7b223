// The number of objects in the page's space. A query gives it, since the figures in the status are not exact.
import { query } from './api.js';
import { pauseFor, polygonAround, WORLD } from './fleet.js';
import { ageOf, byId, count, repeat, say } from './page.js';
import { STALE_MS } from './stream.js';

let countedAt;

/** A large fleet is counted only every few seconds. */
export const showAgeOfTotal = () => say(byId('total-age'), ageOf(countedAt));

export function startTotal(regions) {
  const total = byId('total-objects');
  const mark = (stale) => total.parentElement.classList.toggle('stale', stale);
  repeat(async () => {
    const overdue = setTimeout(mark, STALE_MS, true);
    const askedAt = performance.now();
    try {
      const answer = await query({ within: polygonAround(WORLD), count: true });
      total.textContent = count(answer.count);
      countedAt = askedAt;
      mark(answer.stale);
    } catch {
      mark(true);
    }
    clearTimeout(overdue);
    return pauseFor(regions.objectsTouching(WORLD));
  });
}
