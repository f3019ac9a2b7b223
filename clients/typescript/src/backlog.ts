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
/**
 * An address may be a balancer's, and a node that is cut off answers as any other. So few addresses are each told on
 * several connections. The further ones are renewed, since the balancer may have had few nodes to choose from.
 */
const LEAST_WAYS = 9;
const WORDS_PER_CONNECTION = 40;

/** Its words have connections of their own, since among the writes they would be latest when they matter most. */
export class Backlog {
  readonly #route: Route;
  readonly #sender = randomInt(1, 2 ** 48);
  /** By when they were first tried. */
  readonly #counts = new Map<number, number>();
  readonly #visits = new Map<Address, Visit[]>();
  #ticks = 0;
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
    this.#spread(listeners, Math.max(listeners.length, Math.min(rounds * LISTENERS, LEAST_WAYS)));
    this.#ticks++;
    for (const address of new Set([...this.#told, ...listeners])) {
      for (const [copy, visit] of this.#visits.get(address)!.entries()) {
        const isLast = copy > 0 && (this.#ticks + copy) % WORDS_PER_CONNECTION === 0;
        this.#tell(visit, listeners.includes(address) ? ageMs : 0, isLast);
      }
    }
    this.#told = listeners;
    if (ageMs === -Infinity) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      for (const visit of [...this.#visits.values()].flat()) visit.finish();
      this.#visits.clear();
    }
  }

  /** Sees to it that the listeners have so many visits between them. */
  #spread(listeners: Address[], ways: number): void {
    for (const [place, address] of listeners.entries()) {
      const visits = this.#visits.get(address) ?? [];
      while (place + visits.length * listeners.length < ways) visits.push(new Visit(address));
      this.#visits.set(address, visits);
    }
  }

  /** A word that fails is not repeated, since the next is on its way. */
  #tell(visit: Visit, ageMs: number, isLast: boolean): void {
    const path = `/v1/waiting?sender=${this.#sender}&ms=${Math.ceil(ageMs)}`;
    const connection = isLast ? 'close' : 'keep-alive';
    const headers = { ...this.#route.headers, ...this.#route.clock.stamp(WORD_MS), connection };
    visit.exchange(path, headers, '', AbortSignal.timeout(WORD_MS)).catch(() => {});
  }
}
