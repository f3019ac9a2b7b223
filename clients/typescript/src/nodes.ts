// Sends requests, paces their attempts, and tells a node's answer from that of some other web server.
import type { IncomingHttpHeaders } from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Address } from './addresses.js';
import { Window, type Ticket } from './credit.js';
import { CLUSTER_HEADER } from './identity.js';
import { StarlingError, Unanswered, Unsent } from './messages.js';
import type { Route } from './route.js';
import type { Reply, Visit } from './visit.js';

export const PAUSE_MS = 50;
export const LONGEST_PAUSE_MS = 1000;
/**
 * A node refuses a write that took longer to reach it. That doubles with each attempt, so a slow way locks nobody out.
 * One that has found no room was in time.
 */
const FIRST_VALID_MS = 1000;
const LONGEST_VALID_MS = 64_000;
const MOST_OPEN_REQUESTS = 100;
const MOST_QUOTED_BYTES = 1000;
// A proxy may drop the header that names the cluster, so an answer is also known by how it begins.
const ANSWER = /^\{"(id|snapshot|fence|op|name|spaces|deleted)"/;
const ABSENT = '{"error":"there is no ';
const NO_SPACE = `${ABSENT}space `;

export interface Attempt {
  /** The silence after which it is given up. */
  silenceMs: number;
  validMs: number;
  /** Where it was sent. */
  visit?: Visit;
  /** When it left, if it has been answered. */
  askedAt?: number;
  /** It is stamped with no later time. */
  meantAt?: number | undefined;
  /** After this, no node takes its writes. It has none if it left before the cluster's time was known. */
  deadline?: number;
  foundNoRoom?: boolean;
}

/** A balancer counts as a node. */
export class Nodes {
  readonly #queued = new Set<() => void>();
  /** Since a request was last served: the addresses that have failed one, and those that refused it, not as nodes. */
  readonly #failed = new Set<Address>();
  readonly #refusers = new Set<Address>();
  /** By path, so that a load holds up no live write. */
  readonly #windows = new Map<string, Window>();
  #open = 0;
  #answeredAt = -Infinity;
  #hasFailed = false;

  constructor(
    readonly route: Route,
    readonly patienceMs: number,
    readonly retryForMs: number,
  ) {}

  get count(): number {
    return this.route.addresses.queue.length;
  }

  onServed(): void {
    this.#failed.clear();
    this.#refusers.clear();
  }

  leave(visit: Visit): void {
    this.#hasFailed = true;
    this.#failed.add(visit.address);
    this.route.leave(visit);
  }

  /** After writes that a node has failed. The only address keeps its connections, since it does answer. */
  tryAnother({ visit }: Attempt): void {
    if (visit && this.count > 1) this.route.leave(visit);
  }

  /** Notes a refusal, and returns whether every address would answer the same. Only a node speaks for the others. */
  isFinal(address: Address, status: number, headers: IncomingHttpHeaders): boolean {
    if (status < 400 || status >= 500 || status === 408 || status === 429) return false;
    if (this.route.identity.isOwn(headers)) return true;
    if (status === 404 || status === 405) return false; // No node is behind that address, for now.
    this.#refusers.add(address);
    return this.route.addresses.queue.every((each) => this.#hasRefused(each));
  }

  /** Servers often listen on only one of IPv4 and IPv6, which then speaks for the other. */
  #hasRefused(address: Address): boolean {
    const isTwin = ({ url, family }: Address): boolean => url === address.url && family !== address.family;
    return this.#refusers.has(address) || (this.#failed.has(address) && [...this.#refusers].some(isTwin));
  }

  /** Paces the attempts at a request for `retryForMs`. */
  async *attempts(): AsyncGenerator<Attempt> {
    let deadline: number | undefined;
    let [silenceMs, validMs] = [this.patienceMs, FIRST_VALID_MS];
    for (let pauseMs = PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      const start = performance.now();
      const attempt: Attempt = { silenceMs, validMs: Math.max(silenceMs, validMs) };
      yield attempt;
      if (hasLasted(start, silenceMs)) silenceMs *= 2; // The request may just be a large one.
      deadline ??= performance.now() + this.retryForMs; // The first may have waited long for its turn.
      if (performance.now() >= deadline) return;
      await sleep(Math.random() * pauseMs);
      if (!attempt.foundNoRoom) validMs = Math.min(2 * validMs, LONGEST_VALID_MS);
    }
  }

  /**
   * Returns the reply's body, or undefined if a GET or DELETE finds nothing.
   * It waits its turn for as long as other requests are being answered, and that wait is no node's silence.
   */
  request(
    path: string,
    body: string | undefined,
    attempt: Attempt,
    method?: string,
    writes = 0,
  ): Promise<Buffer | undefined> {
    const queuedAt = performance.now();
    const inTurn = (ticket: Ticket): Promise<Buffer | undefined> =>
      this.#inTurn(path, body, attempt, ticket, queuedAt, method);
    if (writes === 0) return inTurn({ headers: {}, creditMs: 0 });
    if (!this.#windows.has(path)) this.#windows.set(path, new Window());
    return this.#windows.get(path)!.inRoom(writes, inTurn);
  }

  async #inTurn(
    path: string,
    body: string | undefined,
    attempt: Attempt,
    ticket: Ticket,
    queuedAt: number,
    method?: string,
  ): Promise<Buffer | undefined> {
    if (this.#open++ >= MOST_OPEN_REQUESTS) await new Promise<void>((start) => this.#queued.add(start));
    try {
      const bytes = await this.#whenRoom(queuedAt, attempt, (visit) =>
        this.#send(visit, path, body, attempt, ticket, method),
      );
      this.#answeredAt = performance.now();
      this.onServed();
      return bytes;
    } finally {
      this.#open--;
      const [next] = this.#queued;
      if (next && this.#queued.delete(next)) next();
    }
  }

  /** It sends at once, before another request can take that room. */
  async #whenRoom<Answer>(
    queuedAt: number,
    attempt: Attempt,
    send: (visit: Visit) => Promise<Answer>,
  ): Promise<Answer> {
    while (performance.now() - Math.max(queuedAt, this.#answeredAt) <= this.retryForMs + attempt.silenceMs) {
      const visit = await this.route.visit();
      if (!this.#hasFailed || visit.hasRoom) return send((attempt.visit = visit));
      await visit.awaitChange();
    }
    throw new Unsent(`${this.route.addresses.urls.join(', ')}: no answer to the requests before this one`);
  }

  async #send(
    visit: Visit,
    path: string,
    body: string | undefined,
    attempt: Attempt,
    ticket: Ticket,
    method?: string,
  ): Promise<Buffer | undefined> {
    const reply = await this.#exchange(visit, path, body, attempt, ticket, method);
    attempt.askedAt = reply.askedAt;
    ticket.creditMs = Number(reply.headers['starling-credit']) || 0;
    this.route.onReply(visit.address, reply);
    const { status, headers, bytes } = reply;
    const [isOwn, start] = [this.route.identity.isOwn(headers), bytes.toString('utf8', 0, MOST_QUOTED_BYTES)];
    if (isOwn || !(CLUSTER_HEADER in headers)) {
      if (status === 200 && (isOwn || ANSWER.test(start))) return bytes;
      const isAbsent = start.startsWith(ABSENT) && (method === 'DELETE' || !start.startsWith(NO_SPACE));
      if (status === 404 && body === undefined && isAbsent) return undefined;
    }
    const message = `${visit.address}: ${status} ${start.trim()}`;
    const isFinal = this.isFinal(visit.address, status, headers);
    const isOnlyBalancer = this.route.onFailureReply(visit.address, reply) && this.count === 1;
    if (!(isFinal && isOwn) && !isOnlyBalancer) this.leave(visit);
    throw isFinal ? new StarlingError(message) : new Unanswered(message);
  }

  async #exchange(
    visit: Visit,
    path: string,
    body: string | undefined,
    attempt: Attempt,
    ticket: Ticket,
    method?: string,
  ): Promise<Reply> {
    const changesData = body !== undefined && /^\/v1\/(write|fences)/.test(path);
    const stamp = changesData ? this.route.clock.stamp(attempt.validMs, attempt.meantAt) : {};
    if ('starling-deadline' in stamp) attempt.deadline = performance.now() + attempt.validMs;
    const headers = {
      ...this.route.headers,
      'starling-dialed': visit.address.dialed,
      'starling-missing': 'true',
      ...stamp,
      ...ticket.headers,
    };
    const abort = new AbortController();
    const timer = setTimeout(() => abort.abort(), attempt.silenceMs);
    try {
      return await visit.exchange(path, headers, body, abort.signal, () => timer.refresh(), method);
    } catch (failure) {
      this.leave(visit);
      throw failure;
    } finally {
      clearTimeout(timer);
    }
  }
}

/** A timer can fire a little early. */
export function hasLasted(start: number, ms: number): boolean {
  return performance.now() - start >= 0.9 * ms;
}
