// The page's standing queries, on one stream that it pings, judges on its own clock, and opens again when it breaks.
import { watchSocket, whyNoSocket } from './api.js';
import { repeat } from './page.js';

export const STALE_MS = 500;
const PING_MS = 100;
const SILENCE_MS = 4000;
const RETRY_MS = 300;
const GATHER_MS = 30;
const MOST_PINGS = 600;

export class Stream {
  /** Why there is no stream, or ''. */
  failure = '';

  #queries = new Map();
  #version = 0;
  #token = 0;
  /** When each unanswered ping was sent, oldest first. They outlast a stream, since the wait goes on. */
  #pings = new Map();
  #pongedAt = -Infinity;
  #slowestMs = null;
  #link = null;

  start() {
    repeat(() => this.#follow());
    setInterval(() => this.#tick(), PING_MS);
  }

  /** Starts or replaces a query. The listener gets each result line, or a line with an error. */
  watch(name, question, listener) {
    const line = { op: 'watch', query: name, version: ++this.#version, ...question };
    // The result shown is for an older query until these are answered, and is stale once one has waited too long.
    const unanswered = this.#queries.get(name)?.unanswered ?? [];
    unanswered.push({ version: line.version, at: performance.now() });
    this.#queries.set(name, { line, listener, unanswered });
    this.#send(name, line);
  }

  unwatch(name) {
    if (this.#queries.delete(name)) this.#send(name, { op: 'unwatch', query: name });
  }

  /** Whether the stream as a whole, or else the named query, may be over 500 ms behind. */
  isStale(name) {
    const now = performance.now();
    const progress = this.#link?.progress;
    if (!progress || progress.stale || now - this.#pongedAt > STALE_MS) return true;
    const held = this.#queries.get(name);
    if (!held) return false;
    return progress.except.includes(name) || held.stale === true || now - (held.unanswered[0]?.at ?? now) > STALE_MS;
  }

  /** Whether the stream or any of its queries is. */
  hasStale() {
    return this.isStale() || [...this.#queries.keys()].some((name) => this.isStale(name));
  }

  /** What the node has last given as the cause, if anything. */
  get staleBecause() {
    return this.#link?.progress?.staleBecause;
  }

  /** The longest that a ping has waited since the last call, or null if none has. */
  takeDelayMs() {
    const slowest = this.#slowestMs;
    const [oldest] = this.#pings.values();
    const waiting = oldest === undefined ? 0 : performance.now() - oldest;
    this.#slowestMs = null;
    return waiting > STALE_MS ? waiting : slowest;
  }

  async #follow() {
    const link = { socket: watchSocket(), heardAt: performance.now(), outbox: new Map() };
    this.#link = link;
    const reason = await new Promise((resolve) => {
      link.end = resolve;
      link.socket.addEventListener('message', ({ data }) => this.#onLine(link, JSON.parse(data)));
      link.socket.addEventListener('close', () => resolve(''));
    });
    link.socket.close();
    this.#link = null;
    this.failure = reason || this.failure || 'the connection ended';
    if (!reason) this.failure = await whyNoSocket();
    return link.leaving ? 0 : RETRY_MS;
  }

  #onLine(link, line) {
    link.heardAt = performance.now();
    if ('stream' in line) this.#onOpen(link);
    else if ('progress' in line) this.#onProgress(link, line);
    else if ('query' in line) this.#onResult(line);
    else {
      link.leaving = line.leaving;
      link.end(line.error ?? 'the node is leaving');
    }
  }

  #onOpen(link) {
    link.open = true;
    this.failure = '';
    for (const [name, held] of this.#queries) {
      held.unanswered = [{ version: held.line.version, at: -Infinity }];
      this.#send(name, held.line);
    }
  }

  #onProgress(link, line) {
    link.progress = line;
    for (const held of this.#queries.values()) held.stale = false;
    for (const [token, sentAt] of this.#pings) {
      if (token > (line.pong ?? -1)) break;
      this.#pings.delete(token);
      this.#pongedAt = sentAt;
      this.#slowestMs = Math.max(this.#slowestMs, link.heardAt - sentAt);
    }
  }

  #onResult(line) {
    const held = this.#queries.get(line.query);
    if (!held || line.accepted) return;
    const newest = line.version === held.line.version;
    // The node goes on with the query before a refused one, whose results must not pass for the new one's.
    if (line.error && newest) this.unwatch(line.query);
    else if (line.error) return;
    held.unanswered = held.unanswered.filter(({ version }) => version > line.version);
    held.stale = line.stale;
    // While a rider is dragged, the answers are for places a moment ago. They are better than none.
    if (newest || !held.line.changes) held.listener(line);
  }

  #tick() {
    const link = this.#link;
    if (document.hidden) this.#pings.clear();
    if (link && (document.hidden || performance.now() - link.heardAt > SILENCE_MS))
      link.end('the node does not answer');
    else if (!document.hidden) this.#ping();
  }

  #ping() {
    if (this.#pings.size >= MOST_PINGS) this.#pings.delete(this.#token);
    this.#pings.set(++this.#token, performance.now());
    this.#send(null, { op: 'ping', token: this.#token });
  }

  /** Lines leave together once a moment has passed. Until then only the newest for each name is kept. */
  #send(name, line) {
    const link = this.#link;
    if (!link?.open) return;
    if (link.outbox.size === 0) {
      setTimeout(
        () => {
          link.socket.send([...link.outbox.values()].map((each) => JSON.stringify(each)).join('\n'));
          link.outbox.clear();
        },
        name === null ? 0 : GATHER_MS,
      );
    }
    link.outbox.set(name, line);
  }
}
