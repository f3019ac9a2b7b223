// The live writes that have no outcome yet. The cluster cannot see those, so it is told the age of the oldest.
import { randomInt } from 'node:crypto';
import type { Address } from './addresses.js';
import type { Route } from './route.js';
import { Visit } from './visit.js';

export const FRESH_MS = 500;
const WORTH_TELLING_MS = 100;
const TELL_EVERY_MS = 50;
const WORD_MS = 2000;
/** The node that the writes wait for may hear nothing, and so may its neighbours. So many more are told every 100 ms. */
const LISTENERS = 3;

/** Its words have connections of their own, since among the writes they would be latest when they matter most. */
export class Backlog {
  readonly #route: Route;
  readonly #sender = randomInt(1, 2 ** 48);
  /** By when they were first tried. */
  readonly #counts = new Map<number, number>();
  readonly #visits = new Map<Address, Visit>();
  #told: Address[] = [];
  #lateSnapshot = 0;
  #timer: NodeJS.Timeout | undefined;

  constructor(route: Route) {
    this.#route = route;
  }

  /** Times must not decrease from one call to the next. */
  add(triedAt: number): void {
    this.#counts.set(triedAt, (this.#counts.get(triedAt) ?? 0) + 1);
    this.#timer ??= setInterval(() => this.#tick(), TELL_EVERY_MS).unref();
  }

  /** Takes the snapshot of its outcome, if it has one. */
  remove(triedAt: number, snapshot = 0): void {
    const left = this.#counts.get(triedAt)! - 1;
    if (left > 0) this.#counts.set(triedAt, left);
    else this.#counts.delete(triedAt);
    if (snapshot > this.#lateSnapshot && performance.now() - triedAt >= FRESH_MS) this.#lateSnapshot = snapshot;
  }

  /** From then on, this snapshot may lack a write that is late. */
  freshUntil(snapshot: number): number {
    return snapshot < this.#lateSnapshot ? -Infinity : this.#since + FRESH_MS;
  }

  get #since(): number {
    const [oldest = Infinity] = this.#counts.keys();
    return oldest;
  }

  #tick(): void {
    const ageMs = performance.now() - this.#since;
    const isDue = ageMs >= WORTH_TELLING_MS && !this.#route.identity.conflict;
    const rounds = isDue ? Math.floor(Math.min(ageMs, FRESH_MS) / WORTH_TELLING_MS) : 0;
    const listeners = this.#route.addresses.queue.slice(0, rounds * LISTENERS);
    for (const address of new Set([...this.#told, ...listeners])) {
      this.#tell(address, listeners.includes(address) ? ageMs : 0);
    }
    this.#told = listeners;
    if (ageMs === -Infinity) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      for (const visit of this.#visits.values()) visit.finish();
      this.#visits.clear();
    }
  }

  /** A word that fails is not repeated, since the next is on its way. */
  #tell(address: Address, ageMs: number): void {
    const visit = this.#visits.get(address) ?? new Visit(address);
    this.#visits.set(address, visit);
    const path = `/v1/waiting?sender=${this.#sender}&ms=${Math.ceil(ageMs)}`;
    const headers = { ...this.#route.headers, ...this.#route.clock.stamp(WORD_MS) };
    visit.exchange(path, headers, '', AbortSignal.timeout(WORD_MS)).catch(() => {});
  }
}
