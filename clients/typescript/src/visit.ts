// The connections to one address. They do without fetch, which may speak HTTP/2: an abort then leaves a dead one in use.
import { once } from 'node:events';
import http, { type IncomingHttpHeaders, type IncomingMessage } from 'node:http';
import https from 'node:https';
import type { LookupFunction } from 'node:net';
import type { Address } from './addresses.js';
import { Unanswered, Unsent } from './messages.js';

/** After a failure, each request needs a new connection. Their handshakes must not keep a slow server from recovering. */
const MOST_HANDSHAKES = 2;
/** Those may have been lost, so another is tried after this. */
const HANDSHAKE_MS = 1000;

export interface Reply {
  status: number;
  headers: IncomingHttpHeaders;
  bytes: Buffer;
  /** When the request left, after any time to connect, and when the headers came, on the clock of `performance.now()`. */
  askedAt: number;
  heardAt: number;
}

/** Lasts until the client leaves the address. Behind a balancer, its idle connections may lead to the failed node. */
export class Visit {
  readonly address: Address;
  /** The options that make a connection go to this address. */
  readonly aim: { lookup?: LookupFunction } = {};
  readonly #protocol: typeof http | typeof https;
  readonly #agent: http.Agent;
  readonly #waiters = new Set<() => void>();
  #connections = 0;
  #usedAt = performance.now();
  #open = 0;
  #isLeft = false;

  constructor(address: Address) {
    const { url, ip, family } = (this.address = address);
    if (ip) {
      this.aim.lookup = (_, { all }, done) =>
        setImmediate(() => (all ? done(null, [{ address: ip, family }]) : done(null, ip, family)));
    }
    this.#protocol = url.startsWith('https:') ? https : http;
    // The process's own settings still hold, such as its authorities or its proxy.
    const { options } = this.#protocol.globalAgent as https.Agent;
    this.#agent = new this.#protocol.Agent({ ...options, keepAlive: true, ...this.aim });
  }

  /** Whether one more request would find a connection, or few others that wait for theirs. */
  get hasRoom(): boolean {
    return this.#open < this.#connections + MOST_HANDSHAKES || performance.now() - this.#usedAt >= HANDSHAKE_MS;
  }

  awaitChange(): Promise<void> {
    return new Promise((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, HANDSHAKE_MS);
      this.#waiters.add(wake);
    });
  }

  #onChange(): void {
    for (const wake of this.#waiters) wake();
  }

  /** An abort closes its connection. */
  async exchange(
    path: string,
    headers: Record<string, string>,
    body: string | undefined,
    signal: AbortSignal,
    onPart = (): unknown => undefined,
    method: string = body === undefined ? 'GET' : 'POST',
  ): Promise<Reply> {
    let askedAt = (this.#usedAt = performance.now());
    const request = this.#protocol.request(this.address.url + path, { method, signal, headers, agent: this.#agent });
    request.on('error', () => {}); // One that matters also ends the wait for the reply, or its reading.
    request.once('socket', (socket) => {
      if (!socket.connecting) return;
      socket.once('encrypted' in socket ? 'secureConnect' : 'connect', () => {
        askedAt = performance.now();
        this.#connections++;
        this.#onChange();
      });
    });
    this.#open++;
    try {
      const [reply] = (await once(request.end(body), 'response', { signal })) as [IncomingMessage];
      const [heardAt, parts] = [performance.now(), [] as Buffer[]];
      for await (const part of reply) {
        parts.push(part);
        onPart();
      }
      signal.throwIfAborted(); // A body without a length ends with its connection.
      return { status: reply.statusCode ?? 0, headers: reply.headers, bytes: Buffer.concat(parts), askedAt, heardAt };
    } catch (failure) {
      const cause = (failure instanceof AggregateError ? failure.errors[0] : failure) as NodeJS.ErrnoException;
      const Kind = cause.syscall === 'connect' || cause.syscall === 'getaddrinfo' ? Unsent : Unanswered;
      throw new Kind(`${this.address}: ${signal.aborted ? 'no answer' : cause.message}`, { cause });
    } finally {
      if (!request.writableFinished) request.destroy();
      this.#onChange();
      if (--this.#open === 0 && this.#isLeft) this.#agent.destroy();
    }
  }

  /** A GET whose reply is read piece by piece. The caller's own time between two pieces is no silence. */
  async *stream(
    path: string,
    headers: Record<string, string>,
    silenceMs: number,
  ): AsyncGenerator<{ status: number; headers: IncomingHttpHeaders; text: string }> {
    const request = this.#protocol.request(this.address.url + path, { headers, agent: this.#agent });
    request.on('error', () => {});
    const wait = (ms: number): NodeJS.Timeout => setTimeout(() => request.destroy(new Error('no answer')), ms);
    let timer = wait(2 * silenceMs);
    this.#open++;
    try {
      const [reply] = (await once(request.end(), 'response')) as [IncomingMessage];
      for await (const text of reply.setEncoding('utf8')) {
        clearTimeout(timer);
        yield { status: reply.statusCode ?? 0, headers: reply.headers, text };
        timer = wait(silenceMs);
      }
    } catch (cause) {
      throw new Unanswered(`${this.address}: ${(cause as Error).message}`, { cause });
    } finally {
      clearTimeout(timer);
      request.destroy();
      if (--this.#open === 0 && this.#isLeft) this.#agent.destroy();
    }
  }

  /** Lets the requests under way end first, since they may only be slow. */
  finish(): void {
    this.#isLeft = true;
    this.#onChange();
    if (this.#open === 0) this.#agent.destroy();
  }
}
