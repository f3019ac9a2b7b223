// Keeps each object's writes in the order of the calls, also of calls that overlap.
import type { Backlog } from './backlog.js';
import { Doubts, NO_ROOM_MS } from './doubts.js';
import { encode, faultOf, type Encoded } from './json.js';
import { Losses } from './losses.js';
import { isUnsettled, type Write, type WriteResult } from './messages.js';
import { requests } from './order.js';
import type { Wait } from './ownWrites.js';

const LIVE_PATH = '/v1/write';

interface Call {
  readonly path: string;
  openWrites: number;
  hasThrown: boolean;
  resolve(): void;
  reject(failure: unknown): void;
}

interface Entry {
  readonly call: Call;
  readonly write: Encoded;
  readonly id: string;
  isTaken: boolean;
  isSkippedForRoom?: true;
  result?: WriteResult;
  /** As it counts in the backlog, if it does. */
  wait?: Wait | undefined;
  /** The next write to its object. */
  next?: Entry;
  settle(result: WriteResult): void;
}

/** Gets the results so far, whenever an attempt has left some unsettled. */
export type BeforeRetry = (results: WriteResult[]) => void;
type Settle = (path: string, writes: Encoded[], beforeRetry: BeforeRetry, meantAt?: number) => Promise<WriteResult[]>;

/** A write waits only for those to its own object. What has waited goes together, so a backlog does not grow. */
export class Turns {
  readonly #settle: Settle;
  /** By object, the last write without an outcome. */
  readonly #last = new Map<string, Entry>();
  /** The objects whose reports find no room. The writes behind those would find none either. */
  readonly #withoutRoom = new Set<string>();
  readonly #backlog: Backlog;
  readonly #losses: Losses;
  readonly #doubts = new Doubts();

  constructor(settle: Settle, backlog: Backlog) {
    this.#backlog = backlog;
    this.#losses = new Losses(backlog);
    this.#settle = settle;
  }

  async write(writes: readonly Write[], live: boolean): Promise<WriteResult[]> {
    const [path, now] = [live ? LIVE_PATH : `${LIVE_PATH}?live=false`, performance.now()];
    const results = writes.map((write): WriteResult => {
      const fault = faultOf(write);
      const outcome = fault ? 'invalid' : 'refused';
      return { id: write.id, outcome, error: fault ?? 'an earlier write to this object failed' };
    });
    await new Promise<void>((resolve, reject) => {
      const places = [...writes.keys()].filter((place) => results[place]!.outcome !== 'invalid');
      if (places.length === 0) return resolve();
      const call = { path, openWrites: places.length, hasThrown: false, resolve, reject };
      const entries = places.map((place): Entry => {
        const write = encode(writes[place]!);
        return { call, write, id: write.id, isTaken: false, settle: (result) => (results[place] = result) };
      });
      const free = entries.filter(({ id }) => !this.#last.has(id));
      for (const entry of entries) {
        const before = this.#last.get(entry.id);
        if (before) before.next = entry;
        this.#last.set(entry.id, entry);
        this.#count(entry, now);
      }
      this.#start(free);
    });
    return results;
  }

  #start(entries: Entry[]): void {
    for (const entry of entries) entry.isTaken = true;
    for (const path of new Set(entries.map(({ call }) => call.path))) {
      void this.#sendAll(entries.filter(({ call }) => call.path === path));
    }
  }

  async #sendAfterDoubts(entries: Entry[], ids: ReadonlySet<string>): Promise<void> {
    await this.#doubts.resolve(ids, async (marks, endedAt) => {
      let soFar: WriteResult[] = [];
      const settling = this.#settle(entries[0]!.call.path, marks, (each) => (soFar = each), endedAt);
      const results = await settling.catch(() => soFar);
      for (const [index, result] of results.entries()) {
        this.#doubts.onEnded(marks[index]!, result, endedAt);
        if (result.snapshot && !isUnsettled(result)) this.#losses.onSettled(marks[index]!, result.snapshot);
      }
    });
    const stopped = entries.filter(({ write }) => this.#doubts.stops(write));
    await this.#sendAll(entries, new Map(stopped.map((entry) => [entry.id, entry])));
  }

  async #sendAll(entries: Entry[], failed = new Map<string, Entry>()): Promise<void> {
    const later = [...requests(entries.map(({ write }) => write))].map((places) => places.map((at) => entries[at]!));
    while (later.length > 0) {
      const request = later.shift()!;
      const stopped = request.filter(({ id, write }) => this.#doubts.stops(write) && !failed.has(id));
      if (stopped.length > 0) {
        const ids = new Set(stopped.map(({ id }) => id));
        const waiting = [request, ...later].flatMap((each) => takeOut(each, ids));
        void this.#sendAfterDoubts(waiting, ids);
      }
      for (const entry of request.filter(({ id }) => failed.has(id) && !laterMayFit(failed.get(id)!))) {
        entry.isSkippedForRoom = true;
        this.#count(entry, performance.now());
      }
      const due = request.filter(({ id, call }) => !failed.has(id) && !call.hasThrown);
      const writes = due.map(({ write }) => write);
      const take = (results: WriteResult[]): void =>
        due.forEach((entry, index) => entry.settle((entry.result = results[index]!)));
      const beforeRetry = (results: WriteResult[]): void => {
        take(results);
        this.#freeOthers(request, later, failed);
      };
      try {
        take(await this.#settle(entries[0]!.call.path, writes, beforeRetry));
        for (const entry of due.filter(hasFailed)) failed.set(entry.id, entry);
      } catch (failure) {
        for (const { call } of due) {
          call.hasThrown = true;
          call.reject(failure);
        }
      }
      this.#start(request.flatMap((entry) => this.#finish(entry)));
    }
  }

  /** Takes the objects that need not wait for a retry out of these requests, and lets them go on. */
  #freeOthers(request: Entry[], later: Entry[][], failed: ReadonlyMap<string, Entry>): void {
    const unsettled = request.filter(hasFailed);
    const first = new Map(unsettled.reverse().map((entry) => [entry.id, entry]));
    for (const entry of first.values()) this.#setRoom(entry, laterMayFit(entry));
    // Other failures would befall the rest of a large call too, so that keeps its pace.
    const others = unsettled.every(findsNoRoom) ? request.concat(later.flat()) : request;
    const free = new Set(others.map(({ id }) => id).filter((id) => !first.has(id) && !failed.has(id)));
    const followers = takeOut(request, free).flatMap((entry) => this.#finish(entry));
    this.#start(later.flatMap((entries) => takeOut(entries, free)).concat(followers));
  }

  /** Says it of an object, whose writes from this one on are counted anew. */
  #setRoom(first: Entry, hasRoom: boolean): void {
    if (hasRoom) this.#withoutRoom.delete(first.id);
    else this.#withoutRoom.add(first.id);
    const now = performance.now();
    for (let entry: Entry | undefined = first; entry; entry = entry.next) this.#count(entry, now);
  }

  #count(entry: Entry, now: number): void {
    const counts = entry.call.path === LIVE_PATH && !this.#withoutRoom.has(entry.id) && !findsNoRoom(entry);
    if (counts && entry.wait === undefined) {
      entry.wait = this.#backlog.add(entry.write, now);
    } else if (!counts && entry.wait !== undefined) {
      this.#backlog.remove(entry.wait);
      entry.wait = undefined;
    }
  }

  /** Returns the writes whose turn has come. */
  #finish(entry: Entry): Entry[] {
    if (this.#withoutRoom.has(entry.id)) this.#setRoom(entry, true);
    const { call, id, next, wait, result } = entry;
    const isGivenUp = result ? hasFailed(entry) : !call.hasThrown;
    if (result) this.#doubts.onEnded(entry.write, result);
    if (result?.snapshot && !isGivenUp) this.#losses.onSettled(entry.write, result.snapshot);
    if (wait !== undefined) {
      if (isGivenUp) this.#losses.add(wait);
      else this.#backlog.remove(wait, result?.snapshot);
    }
    if (--call.openWrites === 0) call.resolve();
    if (!next) this.#last.delete(id);
    const due = [];
    for (let each = next; each && !each.isTaken && each.call.path === next?.call.path; each = each.next) due.push(each);
    return due;
  }
}

function hasFailed({ result }: Entry): boolean {
  return result !== undefined && isUnsettled(result);
}

function findsNoRoom({ result, isSkippedForRoom }: Entry): boolean {
  return isSkippedForRoom ?? (result?.retryAfterMs ?? 0) >= NO_ROOM_MS;
}

function laterMayFit(entry: Entry): boolean {
  return !findsNoRoom(entry) || entry.write.op === 'mark' || entry.result?.laterMayFit === true;
}

function takeOut(entries: Entry[], ids: Set<string>): Entry[] {
  const taken: Entry[] = [];
  for (const entry of entries.splice(0)) (ids.has(entry.id) ? taken : entries).push(entry);
  return taken;
}
