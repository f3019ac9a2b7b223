// Tells nodes how long the oldest live write without a name has waited, which makes their whole space stale.
import { randomInt } from 'node:crypto';
import { FRESH_MS } from './ownWrites.js';
import type { Route } from './route.js';
import { Way, spread } from './way.js';

const WORTH_TELLING_MS = 100;
const WORD_MS = 2000;
/** A node keeps a word for so long. */
const KEPT_MS = 1000;
/** The node that the writes wait for may hear nothing, and so may its neighbours. So many more are told every 100 ms. */
const LISTENERS = 3;
/**
 * An address may be a balancer's, and a node that is cut off answers as any other. So few addresses are each told on
 * several connections. The further ones are renewed, since the balancer may have had few nodes to choose from.
 */
const LEAST_WAYS = 9;
const WORDS_PER_CONNECTION = 40;

class Listener extends Way {
  answers = 0;
  #keptUntil = -Infinity;

  /** Whether its node has no word that is left to withdraw. */
  get isQuiet(): boolean {
    return !this.isBusy && performance.now() >= this.#keptUntil;
  }

  async tell(sender: number, ageMs: number): Promise<void> {
    const isHeard = await this.post(`/v1/waiting?sender=${sender}&ms=${Math.ceil(ageMs)}`, '', WORD_MS);
    if (isHeard) this.answers++;
    if (ageMs > 0) this.#keptUntil = performance.now() + KEPT_MS;
    else if (isHeard) this.#keptUntil = -Infinity;
  }
}

/** They have connections of their own, since among the writes they would be latest when they matter most. */
export class Words {
  readonly #route: Route;
  readonly #sender = randomInt(1, 2 ** 48);
  readonly #listeners = new Map<string, Listener>();
  /** They stay open while their nodes keep their last word, only to withdraw that. */
  readonly #replaced = new Set<Listener>();

  constructor(route: Route) {
    this.#route = route;
  }

  get areWithdrawn(): boolean {
    return this.#replaced.size === 0 && [...this.#listeners.values()].every(({ isQuiet }) => isQuiet);
  }

  /** Call it at short intervals, until no write waits and all words are withdrawn. */
  tell(ageMs: number): void {
    const isDue = ageMs >= WORTH_TELLING_MS && !this.#route.identity.conflict;
    const rounds = isDue ? Math.floor(Math.min(ageMs, FRESH_MS) / WORTH_TELLING_MS) : 0;
    const places = spread(this.#route, LEAST_WAYS);
    const due = places.slice(0, rounds * LISTENERS);
    for (const [key, each] of this.#listeners) {
      const copy = places.find((place) => place.key === key)?.copy;
      if (copy === undefined || (copy > 0 && each.answers >= WORDS_PER_CONNECTION + copy)) {
        this.#listeners.delete(key);
        this.#replaced.add(each);
      }
    }
    for (const { key, address } of due) {
      if (!this.#listeners.has(key)) this.#listeners.set(key, new Listener(this.#route, address));
    }
    // Two ways to one address may lead to one node, so none withdraws what another says.
    const told = new Set(due.map(({ address }) => `${address}`));
    for (const [key, each] of this.#listeners) {
      if (each.isReady && (!each.isQuiet || due.some((place) => place.key === key))) {
        void each.tell(this.#sender, told.has(`${each.address}`) ? ageMs : 0);
      }
    }
    for (const each of this.#replaced) {
      if (each.isQuiet) {
        this.#replaced.delete(each);
        each.close();
      } else if (each.isReady && !told.has(`${each.address}`)) void each.tell(this.#sender, 0);
    }
  }
}
