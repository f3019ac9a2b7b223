// Which node a request goes to, and when it goes to the next.
import { setTimeout as sleep } from 'node:timers/promises';
import { CLUSTER_HEADER, Identity } from './identity.js';
import { StarlingError } from './messages.js';

export const PAUSE_MS = 50;
export const LONGEST_PAUSE_MS = 1000;
const MOST_OPEN_REQUESTS = 100;

/** A node failed a request, which may still take effect. */
export class Unanswered extends Error {}

/** Keeps to one node until it fails. A balancer counts as a node. */
export class Nodes {
  readonly identity: Identity;
  readonly patienceMs: number;
  readonly retryForMs: number;
  readonly #urls: string[];
  readonly #queued = new Set<() => void>();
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
    const { status, bytes } = await this.#exchange(url + path, headers, body, silenceMs).catch((failure: Error) => {
      this.leave(url);
      throw new Unanswered(`${url}: ${failure.cause ?? failure.message}`, { cause: failure });
    });
    if (status === 200) return bytes;
    if (status === 404 && body === undefined) return undefined;
    const message = `${url}: ${status} ${bytes.toString().trim()}`;
    if (isFinal(status)) throw new StarlingError(message);
    this.leave(url);
    throw new Unanswered(message);
  }

  async #exchange(
    url: string,
    headers: Record<string, string>,
    body: string | undefined,
    silenceMs: number,
  ): Promise<{ status: number; bytes: Buffer }> {
    const abort = new AbortController();
    const timer = setTimeout(() => abort.abort(new Error('no answer')), silenceMs);
    try {
      const method = body === undefined ? 'GET' : 'POST';
      const reply = await fetch(url, { method, body, headers, signal: abort.signal });
      this.identity.onReply(reply.headers.get(CLUSTER_HEADER));
      const parts: Uint8Array[] = [];
      for await (const part of reply.body ?? []) {
        parts.push(part);
        timer.refresh();
      }
      return { status: reply.status, bytes: Buffer.concat(parts) };
    } finally {
      clearTimeout(timer);
    }
  }
}

/** A timer can fire a little early. */
export function hasLasted(start: number, ms: number): boolean {
  return performance.now() - start >= 0.9 * ms;
}

/** Whether every node would answer the same. */
export function isFinal(status: number): boolean {
  return status < 500 && status !== 408 && status !== 429;
}
