// The live writes that have no outcome yet. The cluster is told those, or else the age of the oldest.
import { randomInt } from 'node:crypto';
import type { Address } from './addresses.js';
import type { Encoded } from './json.js';
import type { StaleCause } from './messages.js';
import { DUE_MS, Names, isNamed, type Wait } from './names.js';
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
  readonly #waits = new Map<number, Set<Wait>>();
  readonly #names: Names;
  readonly #visits = new Map<Address, Visit[]>();
  #ticks = 0;
  #told: Address[] = [];
  #lateSnapshot = 0;
  #unsureUntil = -Infinity;
  /** The pong of an earlier ping may have passed their writes, and the node's warning of them may never come. */
  #namings: { at: number; lateAt: number }[] = [];
  #timer: NodeJS.Timeout | undefined;

  constructor(route: Route) {
    this.#route = route;
    this.#names = new Names(route, (givenUp, waitedMs) => {
      const now = performance.now();
      this.#namings = this.#namings.filter(({ at }) => at > now - FRESH_MS);
      this.#namings.push({ at: now, lateAt: now - waitedMs + FRESH_MS });
      if (waitedMs >= FRESH_MS) this.#unsureUntil = now + FRESH_MS; // Pongs may have passed them.
      for (const wait of givenUp) this.remove(wait); // The node counts it from now on.
    });
  }

  /** Times must not decrease from one call to the next. */
  add(write: Encoded, triedAt: number): Wait {
    const wait = { write, triedAt, namedAt: -Infinity };
    this.#waits.set(triedAt, (this.#waits.get(triedAt) ?? new Set<Wait>()).add(wait));
    this.#names.onWrite();
    this.#timer ??= setInterval(() => this.#tick(), TELL_EVERY_MS).unref();
    return wait;
  }

  /** Takes the snapshot of its outcome, if it has one. */
  remove(wait: Wait, snapshot = 0): void {
    const [alike, now] = [this.#waits.get(wait.triedAt), performance.now()];
    if (!alike?.delete(wait)) return;
    if (alike.size === 0) this.#waits.delete(wait.triedAt);
    const wasLate = now - wait.triedAt >= FRESH_MS && !isNamed(wait, now);
    if (wasLate) this.#lateSnapshot = Math.max(this.#lateSnapshot, snapshot);
  }

  /** From then on, this snapshot may lack a write that is late. Takes the time of the ping that proves it. */
  freshUntil(snapshot: number, pingedAt = Infinity): number {
    if (snapshot < this.#lateSnapshot || performance.now() < this.#unsureUntil) return -Infinity;
    const sincePing = this.#namings.filter(({ at }) => at >= pingedAt);
    return Math.min(this.#since + FRESH_MS, ...sincePing.map(({ lateAt }) => lateAt));
  }

  /** Why this snapshot is stale, if it is. Takes what the node has said. */
  cause(snapshot: number, given: StaleCause | undefined): StaleCause {
    const { name } = this.#route;
    if (given || performance.now() < this.freshUntil(snapshot)) return given ?? { cause: 'late' };
    return name ? { cause: 'write', sender: name } : { cause: 'write' };
  }

  /** When the oldest write without a name was first tried. */
  get #since(): number {
    const now = performance.now();
    for (const [triedAt, alike] of this.#waits) {
      for (const wait of alike) if (!isNamed(wait, now)) return triedAt;
    }
    return Infinity;
  }

  #tick(): void {
    const dueAt = performance.now() - DUE_MS;
    this.#names.offer([...this.#waits].filter(([triedAt]) => triedAt <= dueAt).map(([, alike]) => alike));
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
    if (this.#waits.size === 0) {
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
