// A connection apart from the writes, for words about them. Waiting must make no more work for those who are late.
import type { Address } from './addresses.js';
import { LONGEST_PAUSE_MS, PAUSE_MS } from './nodes.js';
import type { Route } from './route.js';
import { Visit } from './visit.js';

/** One is enough for a balancer that routes each request, unless that has led to a silent node. */
const WAYS_TO_THE_SPARED = 2;

/** It has one unanswered request at most, and rests ever longer while those fail. */
export class Way {
  readonly address: Address;
  isBusy = false;
  readonly #route: Route;
  #visit: Visit;
  #pauseMs = PAUSE_MS;
  #restsUntil = -Infinity;

  constructor(route: Route, address: Address) {
    this.address = address;
    this.#route = route;
    this.#visit = new Visit(address);
  }

  get isReady(): boolean {
    return !this.isBusy && performance.now() >= this.#restsUntil;
  }

  /**
   * Returns whether the answer begins as wanted.
   * If not, it connects anew, which may lead elsewhere. It keeps a balancer that has answered for itself.
   */
  async post(path: string, body: string, ms: number, wanted = ''): Promise<boolean> {
    this.isBusy = true;
    const headers = { ...this.#route.headers, ...this.#route.clock.stamp(ms) };
    const reply = await this.#visit.exchange(path, headers, body, AbortSignal.timeout(ms)).catch(() => undefined);
    this.isBusy = false;
    if (reply?.status === 200 && reply.bytes.toString().startsWith(wanted)) {
      this.#pauseMs = PAUSE_MS;
      return true;
    }
    this.#restsUntil = performance.now() + (this.#pauseMs * (1 + Math.random())) / 2;
    this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    if (!reply || !this.#route.onFailureReply(this.address, reply)) {
      this.#visit.finish();
      this.#visit = new Visit(this.address);
    }
    return false;
  }

  close(): void {
    this.#visit.finish();
  }
}

/** Where a way leads, and how many others to that address come before it. */
export interface Place {
  readonly address: Address;
  readonly copy: number;
  readonly key: string;
}

/** Each address once, and then copies of them in turn until there are so many. */
export function spread(route: Route, least: number): Place[] {
  const addresses = route.addresses.queue;
  return Array.from({ length: addresses.length && Math.max(least, addresses.length) }, (_, place) => {
    const [address, copy] = [addresses[place % addresses.length]!, Math.floor(place / addresses.length)];
    return { address, copy, key: `${address} ${copy}` };
  }).filter(({ address, copy }) => copy < WAYS_TO_THE_SPARED || !route.spares(address));
}
