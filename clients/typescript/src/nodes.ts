// Which node a request goes to, and when it goes to the next.
import { setTimeout as sleep } from 'node:timers/promises';
import { hasName } from './addresses.js';
import { exchange, type Reply } from './http.js';
import { CLUSTER_HEADER, Identity } from './identity.js';
import { StarlingError } from './messages.js';

export const PAUSE_MS = 50;
export const LONGEST_PAUSE_MS = 1000;
const MOST_OPEN_REQUESTS = 100;
const MOST_QUOTED_BYTES = 1000;
// Older nodes do not name their cluster in every reply, so an answer is also known by how it begins.
const ANSWER = /^\{"(id|snapshot)"/;
const ABSENT = '{"error":"there is no object ';

/** A node failed a request, which may still take effect. */
export class Unanswered extends Error {}

/** Keeps to one node until it fails. A balancer counts as a node. */
export class Nodes {
  readonly identity: Identity;
  readonly patienceMs: number;
  readonly retryForMs: number;
  readonly #urls: string[];
  readonly #queued = new Set<() => void>();
  /** For each server, the addresses that have turned a request away, not as nodes, since the last one was served. */
  readonly #refusers = new Map<string, Set<string | undefined>>();
  #open = 0;
  #answeredAt = -Infinity;
  #at: number;

  constructor(servers: readonly string[], token: string | undefined, patienceMs: number, retryForMs: number) {
    if (servers.length === 0) throw new TypeError('Give at least one server, as HOST:PORT or a URL.');
    this.#urls = servers.map((server) =>
      new URL(server.includes('://') ? server : `http://${server}`).href.replace(/\/$/, ''),
    );
    this.#at = Math.floor(Math.random() * servers.length);
    const headers = Object.fromEntries(new Headers(token ? { Authorization: `Bearer ${token}` } : {}));
    this.identity = new Identity(this.#urls, headers, patienceMs);
    this.patienceMs = patienceMs;
    this.retryForMs = retryForMs;
  }

  get count(): number {
    return this.#urls.length;
  }

  get current(): string {
    return this.#urls[this.#at]!;
  }

  leave(url: string): void {
    if (url === this.current) this.#at = (this.#at + 1) % this.#urls.length;
  }

  onServed(): void {
    this.#refusers.clear();
  }

  /** Notes a refusal, and returns whether every server would answer the same. Only a node speaks for the others. */
  isFinal(url: string, status: number, cluster: unknown, address: string | undefined): boolean {
    if (status < 400 || status >= 500 || status === 408 || status === 429) return false;
    if (this.identity.isOwn(cluster)) return true;
    if (status === 404 || status === 405) return false; // No node is behind that address, for now.
    if (!this.identity.knows(url, address)) return false;
    this.#refusers.set(url, (this.#refusers.get(url) ?? new Set<string | undefined>()).add(address));
    return this.#urls.every((each) => this.identity.areAll(each, this.#refusers.get(each)));
  }

  /** Paces the attempts at a request for `retryForMs`, and yields for each the silence after which it is given up. */
  async *attempts(): AsyncGenerator<number> {
    let deadline: number | undefined;
    let silenceMs = this.patienceMs;
    for (let pauseMs = PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      const start = performance.now();
      yield silenceMs;
      if (hasLasted(start, silenceMs)) silenceMs *= 2; // The request may just be a large one.
      deadline ??= performance.now() + this.retryForMs; // The first may have waited long for its turn.
      if (performance.now() >= deadline) return;
      await sleep(Math.random() * pauseMs);
    }
  }

  /**
   * Returns the reply's body, or undefined if a GET finds nothing.
   * It waits its turn for as long as other requests are being answered, and that wait is no node's silence.
   */
  async request(path: string, body: string | undefined, silenceMs: number): Promise<Buffer | undefined> {
    const queuedAt = performance.now();
    if (this.#open++ >= MOST_OPEN_REQUESTS) await new Promise<void>((start) => this.#queued.add(start));
    try {
      if (performance.now() - Math.max(queuedAt, this.#answeredAt) > this.retryForMs + silenceMs) {
        throw new Unanswered(`${this.current}: it has not answered the requests before this one`);
      }
      const bytes = await this.#send(path, body, silenceMs);
      this.#answeredAt = performance.now();
      this.onServed();
      return bytes;
    } finally {
      this.#open--;
      const [next] = this.#queued;
      if (next && this.#queued.delete(next)) next();
    }
  }

  async #send(path: string, body: string | undefined, silenceMs: number): Promise<Buffer | undefined> {
    const headers = await this.identity.headers();
    if (!headers) throw new Unanswered(`${this.#urls.join(', ')}: ${this.identity.trouble}`);
    const url = this.current;
    const reply = await this.#exchange(url + path, headers, body, silenceMs).catch((failure: Error) => {
      this.leave(url);
      throw new Unanswered(`${url}: ${failure.message}`, { cause: failure });
    });
    const { status, bytes } = reply;
    const [cluster, start] = [reply.headers[CLUSTER_HEADER], bytes.toString('utf8', 0, MOST_QUOTED_BYTES)];
    this.identity.onReply(cluster);
    if (status === 200 && (cluster || ANSWER.test(start))) return bytes;
    if (status === 404 && body === undefined && start.startsWith(ABSENT)) return undefined;
    const message = `${url}: ${status} ${start.trim()}`;
    const isFinal = this.isFinal(url, status, cluster, reply.address);
    if (!(isFinal && this.identity.isOwn(cluster))) {
      this.leave(url);
      if (hasName(url)) reply.hangUp(); // Only a new connection goes to its next address.
    }
    throw isFinal ? new StarlingError(message) : new Unanswered(message);
  }

  async #exchange(
    url: string,
    headers: Record<string, string>,
    body: string | undefined,
    silenceMs: number,
  ): Promise<Reply> {
    const abort = new AbortController();
    const timer = setTimeout(() => abort.abort(), silenceMs);
    try {
      return await exchange(url, headers, body, abort.signal, () => timer.refresh());
    } finally {
      clearTimeout(timer);
    }
  }
}

/** A timer can fire a little early. */
export function hasLasted(start: number, ms: number): boolean {
  return performance.now() - start >= 0.9 * ms;
}
