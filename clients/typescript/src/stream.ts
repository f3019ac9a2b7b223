// The one WebSocket that carries a client's standing queries.
import { setTimeout as sleep } from 'node:timers/promises';
import { debuglog } from 'node:util';
import WebSocket from 'ws';
import type { Address } from './addresses.js';
import { parseBytes } from './json.js';
import type { Query, SentResult, StaleCause } from './messages.js';
import { LONGEST_PAUSE_MS, PAUSE_MS, type Nodes } from './nodes.js';
import { FRESH_MS, type OwnWrites } from './ownWrites.js';
import type { Visit } from './visit.js';
import { WatchState, type Progress, type Watch } from './watch.js';

const PING_MS = 100;
const MOST_PATIENCE_MS = 30_000;
/** A fresh stream of this age has proved itself, though some query may have no result yet. */
const PROVEN_MS = 10_000;
/** In the last line of a stream whose results did not fit into the node's memory. */
const NO_ROOM = /(its|their) limit of/;
const LEAST_TRIES_FOR_ROOM = 3;
/** In search of room for a watch, it goes round the servers once in this time. */
const SEARCH_MS = 30_000;

type ProgressLine = {
  progress: number;
  stale: boolean;
  except: string[];
  everywhere?: true;
  pong?: number;
  staleBecause?: StaleCause;
};
type QueryLine = { query: string; version?: number } & (
  SentResult | { error: string; noRoom?: true; soon?: true } | { accepted: true }
);
type Line = ProgressLine | QueryLine | { stream: string } | { leaving: true } | { error: string };

const log = debuglog('starling');

/** Pings its node, and registers everything at the next one when this one has not been fresh for too long. */
export class Stream {
  readonly #nodes: Nodes;
  readonly #own: OwnWrites;
  readonly #watches = new Map<string, WatchState>();
  readonly #pingTimes = new Map<number, number>();
  #progress: Progress = { snapshot: 0, freshUntil: -Infinity, lagging: new Set() };
  /** The watches that this connection began with, and has not answered. */
  #awaited = new Set<string>();
  #openedAt = -Infinity;
  #noRoomTimes: number[] = [];
  #searchTimes: number[] = [];
  #socket: WebSocket | undefined;
  #running = false;
  #warning = '';
  #closings = 0;
  #names = 0;
  #tokens = 0;
  #patienceMs: number;
  #pauseMs = PAUSE_MS;

  constructor(nodes: Nodes, own: OwnWrites) {
    this.#own = own;
    this.#nodes = nodes;
    this.#patienceMs = nodes.patienceMs;
  }

  watch(query: Query, moves: boolean, name = ''): Watch {
    const closings = this.#closings;
    const cause = this.#own.cause.bind(this.#own);
    const state = new WatchState(`${name && `${name}#`}${++this.#names}`, moves, cause, (changed) => {
      changed.closed ||= this.#closings > closings; // It may have been resting when the client was closed.
      this.#publish(changed);
    });
    state.replace(query);
    return state;
  }

  close(): void {
    this.#closings++;
    for (const state of this.#watches.values()) state.close();
    this.#socket?.terminate();
  }

  #publish(state: WatchState): void {
    if (!state.closed && !state.resting) {
      this.#watches.set(state.name, state);
      this.#send(state.line);
      if (!this.#running) void this.#run();
    } else if (this.#watches.delete(state.name)) {
      this.#awaited.delete(state.name);
      this.#send(JSON.stringify({ op: 'unwatch', query: state.name }));
    }
  }

  #send(line: string): void {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(line);
  }

  async #run(): Promise<void> {
    this.#running = true;
    while (this.#watches.size > 0) {
      const { route } = this.#nodes;
      const visit = await route.visit().catch((failure: Error) => this.#warn(failure.message));
      if (route.identity.conflict) this.#failAll(route.identity.conflict);
      if (visit && this.#watches.size > 0) {
        log('%s: %s', visit.address, await this.#follow(visit));
        this.#nodes.leave(visit);
      }
      for (const state of this.#watches.values()) state.onUnregistered();
      await sleep(Math.random() * this.#pauseMs);
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
    this.#running = false;
  }

  /** A watch that cannot start, as with a bad certificate, has no other way to say why. */
  #warn(cause: string): void {
    if (cause !== this.#warning) process.emitWarning(`No standing query can start yet: ${(this.#warning = cause)}`);
  }

  /** Returns why the stream ended. */
  async #follow({ address, aim }: Visit): Promise<string> {
    const { route } = this.#nodes;
    const socket = new WebSocket(`${address.url}/v1/watch?reports=true`, {
      headers: route.headers,
      maxPayload: 0,
      ...aim,
    });
    this.#socket = socket;
    this.#progress = { ...this.#progress, freshUntil: -Infinity };
    let deadline = performance.now() + this.#patienceMs;
    const putOff = (): number => (deadline = performance.now() + this.#patienceMs);
    let pinger: NodeJS.Timeout | undefined;
    let wire = { bytesRead: 0 };
    let bytesAtTick = 0;
    let hadLine = false;
    // No progress can come while a watch's first result is on its way. Only its end shows what a line is.
    let longLineUntil = 0;
    const cause = await new Promise<string>((end) => {
      pinger = setInterval(() => {
        if (!route.checkCluster()) return end(route.identity.conflict);
        if (wire.bytesRead > bytesAtTick && !hadLine && [...this.#watches.values()].some((state) => !state.answered)) {
          longLineUntil = performance.now() + this.#patienceMs;
        }
        [bytesAtTick, hadLine] = [wire.bytesRead, false];
        if (performance.now() < Math.max(deadline, longLineUntil)) return this.#ping();
        end(`not fresh for ${this.#patienceMs} ms`);
        // If the whole cluster is slow, or a result is huge, haste would only add to the work.
        this.#patienceMs = Math.min(2 * this.#patienceMs, MOST_PATIENCE_MS);
      }, PING_MS);
      socket.on('error', (failure) => end(failure.message));
      socket.on('close', () => end('the connection ended'));
      socket.on('unexpected-response', (_, { statusCode = 0, headers }) => {
        route.identity.onReply(address, headers);
        if (this.#nodes.isFinal(address, statusCode, headers)) {
          this.#failAll(`${address} rejected the stream with status ${statusCode}.`);
        }
        end(`status ${statusCode}`);
      });
      socket.on('upgrade', (reply) => (wire = reply.socket));
      socket.on('open', () => {
        this.#nodes.onServed();
        this.#openedAt = performance.now();
        this.#awaited = new Set(this.#watches.keys());
        this.#ping();
        for (const state of this.#watches.values()) this.#send(state.line);
      });
      socket.on('message', (data) => {
        hadLine = true;
        const line = this.#parse(data, address);
        if (longLineUntil > 0 && this.#isFirstResult(line)) putOff();
        longLineUntil = 0;
        if ('progress' in line) {
          if (this.#onProgress(line)) putOff();
        } else if ('noRoom' in line && this.#maySearch()) {
          socket.removeAllListeners('message');
          end(line.error);
        } else if ('query' in line) {
          if (this.#onQueryLine(line)) putOff();
        } else if ('error' in line) {
          if (NO_ROOM.test(line.error)) this.#onNoRoom(`${address}: ${line.error}`);
          end(line.error);
        } else if ('leaving' in line) end('the node is leaving');
      });
    });
    clearInterval(pinger);
    socket.removeAllListeners('message').terminate();
    return cause;
  }

  #parse(data: WebSocket.RawData, address: Address): Line {
    try {
      return parseBytes(data as Buffer);
    } catch (failure) {
      const error = `The stream from ${address} cannot be read: ${failure}`;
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

  /** Returns whether this node does as well as any could. */
  #onProgress(line: ProgressLine): boolean {
    const sentAt = line.stale ? -Infinity : (this.#pingTimes.get(line.pong ?? 0) ?? -Infinity);
    const freshUntil = this.#own.freshUntil(line.progress, sentAt);
    this.#progress = {
      snapshot: line.progress,
      freshUntil,
      lagging: new Set(line.except),
      staleBecause: line.staleBecause,
    };
    for (const state of this.#watches.values()) state.onProgress(this.#progress);
    const fresh = performance.now() < sentAt + FRESH_MS;
    if (fresh && this.#awaited.size === 0) this.#noRoomTimes = [];
    if (fresh && (this.#awaited.size === 0 || performance.now() - this.#openedAt >= PROVEN_MS)) {
      this.#patienceMs = this.#nodes.patienceMs;
      this.#pauseMs = PAUSE_MS;
    }
    return fresh || line.everywhere === true;
  }

  #isFirstResult(line: Line): boolean {
    if (!('query' in line && 'snapshot' in line)) return false;
    const state = this.#watches.get(line.query);
    return state?.answered === false && line.version === state.version;
  }

  /** Returns whether it is a result that the connection has owed since its start. */
  #onQueryLine(line: QueryLine): boolean {
    const state = this.#watches.get(line.query);
    if (!state || (line.version ?? state.version) !== state.version) return false;
    if ('soon' in line || ('noRoom' in line && state.hasRun)) this.#askAgainLater(state);
    else if ('error' in line) state.fail(line.error);
    if (!('snapshot' in line)) return false;
    state.onResult(line, this.#progress);
    return this.#awaited.delete(state.name);
  }

  /** Whether to try the next server, since this one is full. The round ends where it began. */
  #maySearch(): boolean {
    this.#searchTimes = this.#searchTimes.filter((at) => at > performance.now() - SEARCH_MS);
    if (this.#searchTimes.length >= this.#nodes.count) return false;
    this.#searchTimes.push(performance.now());
    return true;
  }

  #askAgainLater(state: WatchState): void {
    const [socket, version] = [this.#socket, state.version];
    setTimeout(() => {
      if (socket === this.#socket && version === state.version && !state.answered) this.#publish(state);
    }, LONGEST_PAUSE_MS).unref();
  }

  /** When it keeps happening, gives up the watches that are likeliest to be too large, so that the rest go on. */
  #onNoRoom(error: string): void {
    const tries = this.#noRoomTimes.push(performance.now());
    if (tries < LEAST_TRIES_FOR_ROOM || performance.now() - this.#noRoomTimes[0]! < this.#nodes.retryForMs) return;
    const watches = [...this.#watches.values()];
    const unanswered = watches.filter((state) => !state.answered);
    const largest = watches.sort((one, other) => other.size - one.size).slice(0, 1);
    const likeliest = [unanswered.filter((state) => state.isArea), unanswered, largest].find((some) => some.length > 0);
    likeliest?.forEach((state) => state.fail(error));
    this.#noRoomTimes = [];
  }
}
