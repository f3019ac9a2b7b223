// The one WebSocket that carries a client's standing queries.
import { setTimeout as sleep } from 'node:timers/promises';
import { debuglog } from 'node:util';
import WebSocket from 'ws';
import type { Query, SentResult } from './messages.js';
import { LONGEST_PAUSE_MS, PAUSE_MS, isFinal, type Nodes } from './nodes.js';
import { WatchState, type Progress, type Watch } from './watch.js';

const FRESH_MS = 500;
const PING_MS = 100;
const MOST_PATIENCE_MS = 30_000;

type ProgressLine = { progress: number; stale: boolean; except: string[]; pong?: number };
type QueryLine = { query: string; version?: number } & (SentResult | { error: string } | { accepted: true });
type Line = ProgressLine | QueryLine | { stream: string } | { leaving: true } | { error: string };

const log = debuglog('starling');

/** Pings its node, and registers everything at the next one when this one has not been fresh for too long. */
export class Stream {
  readonly #nodes: Nodes;
  readonly #watches = new Map<string, WatchState>();
  readonly #pingTimes = new Map<number, number>();
  #progress: Progress = { snapshot: 0, freshUntil: -Infinity, lagging: new Set() };
  #socket: WebSocket | undefined;
  #running = false;
  #names = 0;
  #tokens = 0;
  #patienceMs: number;
  #pauseMs = PAUSE_MS;

  constructor(nodes: Nodes) {
    this.#nodes = nodes;
    this.#patienceMs = nodes.patienceMs;
  }

  watch(query: Query, moves: boolean): Watch {
    const state = new WatchState(String(++this.#names), moves, (changed) => this.#publish(changed));
    state.replace(query);
    if (!this.#running) void this.#run();
    return state;
  }

  close(): void {
    for (const state of this.#watches.values()) state.close();
    this.#socket?.terminate();
  }

  #publish(state: WatchState): void {
    if (!state.closed) {
      this.#watches.set(state.name, state);
      this.#send(state.line);
    } else if (this.#watches.delete(state.name)) {
      this.#send(JSON.stringify({ op: 'unwatch', query: state.name }));
    }
  }

  #send(line: string): void {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(line);
  }

  async #run(): Promise<void> {
    this.#running = true;
    while (this.#watches.size > 0) {
      const url = this.#nodes.current;
      log('%s: %s', url, await this.#follow(url));
      for (const state of this.#watches.values()) state.onUnregistered();
      this.#nodes.leave(url);
      await sleep(Math.random() * this.#pauseMs);
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
    this.#running = false;
  }

  /** Returns why the stream ended. */
  async #follow(url: string): Promise<string> {
    const socket = new WebSocket(`${url}/v1/watch`, { headers: this.#nodes.headers, maxPayload: 0 });
    this.#socket = socket;
    this.#progress = { ...this.#progress, freshUntil: -Infinity };
    let deadline = performance.now() + this.#patienceMs;
    let pinger: NodeJS.Timeout | undefined;
    const cause = await new Promise<string>((end) => {
      pinger = setInterval(() => {
        if (performance.now() < deadline) return this.#ping();
        end(`not fresh for ${this.#patienceMs} ms`);
        // If the whole cluster is slow, or a result is huge, haste would only add to the work.
        this.#patienceMs = Math.min(2 * this.#patienceMs, MOST_PATIENCE_MS);
      }, PING_MS);
      socket.on('error', (failure) => end(failure.message));
      socket.on('close', () => end('the connection ended'));
      socket.on('unexpected-response', (_, { statusCode = 0 }) => {
        if (isFinal(statusCode)) this.#failAll(`${url} rejected the stream with status ${statusCode}.`);
        end(`status ${statusCode}`);
      });
      socket.on('open', () => {
        this.#ping();
        for (const state of this.#watches.values()) this.#send(state.line);
      });
      socket.on('message', (data) => {
        const line = this.#parse(data, url);
        if ('progress' in line) {
          if (this.#onProgress(line)) deadline = performance.now() + this.#patienceMs;
        } else if ('query' in line) this.#onQueryLine(line);
        else if ('error' in line) end(line.error);
        else if ('leaving' in line) end('the node is leaving');
      });
    });
    clearInterval(pinger);
    socket.removeAllListeners('message').terminate();
    return cause;
  }

  #parse(data: WebSocket.RawData, url: string): Line {
    try {
      return JSON.parse(data.toString());
    } catch (failure) {
      const error = `The stream from ${url} cannot be read: ${failure}`;
      this.#failAll(error);
      return { error };
    }
  }

  #failAll(error: string): void {
    for (const state of this.#watches.values()) state.fail(error);
  }

  #ping(): void {
    const now = performance.now();
    for (const [token, sentAt] of this.#pingTimes) if (sentAt < now - FRESH_MS) this.#pingTimes.delete(token);
    this.#pingTimes.set(++this.#tokens, now);
    this.#send(JSON.stringify({ op: 'ping', token: this.#tokens }));
  }

  /** Returns whether the stream is fresh. */
  #onProgress(line: ProgressLine): boolean {
    const sentAt = line.stale ? -Infinity : (this.#pingTimes.get(line.pong ?? 0) ?? -Infinity);
    this.#progress = { snapshot: line.progress, freshUntil: sentAt + FRESH_MS, lagging: new Set(line.except) };
    let allAnswered = true;
    for (const state of this.#watches.values()) {
      state.onProgress(this.#progress);
      allAnswered &&= state.answered;
    }
    const fresh = performance.now() < this.#progress.freshUntil;
    if (fresh && allAnswered) {
      this.#patienceMs = this.#nodes.patienceMs;
      this.#pauseMs = PAUSE_MS;
    }
    return fresh;
  }

  #onQueryLine(line: QueryLine): void {
    const state = this.#watches.get(line.query);
    if (!state || (line.version ?? state.version) !== state.version) return;
    if ('error' in line) state.fail(line.error);
    else if ('snapshot' in line) state.onResult(line, this.#progress);
  }
}
