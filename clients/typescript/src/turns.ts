// Keeps each object's writes in the order of the calls, also of calls that overlap.
import type { Backlog } from './backlog.js';
import { Delivery, findsNoRoom, LIVE_PATH, LOAD_PATH } from './delivery.js';
import { Doubts } from './doubts.js';
import { encode, faultOf, type Encoded } from './json.js';
import { Losses } from './losses.js';
import { isUnsettled, type Write, type WriteResult } from './messages.js';
import type { Nodes } from './nodes.js';
import { requests } from './order.js';
import type { Wait } from './ownWrites.js';

/** The limit of memory rises in steps, so one refusal may be only for fast growth. */
const ATTEMPTS_BEFORE_GIVING_WAY = 2;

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
  /** That which gave the result. */
  delivery?: Delivery;
  /** While it is being delivered: ends it, and those that share its request, if they are in the way. */
  giveWay?: (() => boolean) | undefined;
  hasGivenWay?: true;
  /** One is enough once a write before it in the queue has given way, or that queue could only grow. */
  attemptsBeforeGivingWay: number;
  /** As it counts in the backlog, if it does. */
  wait?: Wait | undefined;
  /** The next write to its object. */
  next?: Entry;
  settle(result: WriteResult): void;
}

/** A write waits only for those to its own object. What has waited goes together, so a backlog does not grow. */
export class Turns {
  readonly #nodes: Nodes;
  /** By object, the last write without an outcome. */
  readonly #last = new Map<string, Entry>();
  /** The objects whose reports find no room. The writes behind those would find none either. */
  readonly #withoutRoom = new Set<string>();
  readonly #backlog: Backlog;
  readonly #losses: Losses;
  readonly #doubts: Doubts;

  constructor(nodes: Nodes, backlog: Backlog) {
    this.#backlog = backlog;
    this.#losses = new Losses(backlog);
    this.#nodes = nodes;
    this.#doubts = new Doubts(nodes, (mark, snapshot) => this.#losses.onSettled(mark, snapshot));
  }

  async write(writes: readonly Write[], live: boolean): Promise<WriteResult[]> {
    const [path, now] = [live ? LIVE_PATH : LOAD_PATH, performance.now()];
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
        return {
          call,
          write,
          id: write.id,
          isTaken: false,
          attemptsBeforeGivingWay: ATTEMPTS_BEFORE_GIVING_WAY,
          settle: (result) => (results[place] = result),
        };
      });
      const free = entries.filter(({ id }) => !this.#last.has(id));
      const heldBy = entries.flatMap(({ id }) => this.#last.get(id) ?? []);
      for (const entry of entries) {
        const before = this.#last.get(entry.id);
        if (before) before.next = entry;
        this.#last.set(entry.id, entry);
        this.#count(entry, now);
      }
      this.#start(free);
      for (const entry of heldBy) if (isInTheWay(entry)) entry.giveWay?.();
    });
    return results;
  }

  #start(entries: Entry[]): void {
    for (const entry of entries) entry.isTaken = true;
    for (const path of new Set(entries.map(({ call }) => call.path))) {
      void this.#sendAll(entries.filter(({ call }) => call.path === path));
    }
  }

  async #sendAfterDoubts(entries: Entry[], ids: ReadonlySet<string>, mayRepeat: boolean): Promise<void> {
    await (mayRepeat ? this.#doubts.repeat(ids) : this.#doubts.waitOut(ids));
    const stopped = entries.filter(({ id }) => this.#doubts.mayRepeat(id));
    await this.#sendAll(entries, new Map(stopped.map((entry) => [entry.id, entry])));
  }

  async #sendAll(entries: Entry[], failed = new Map<string, Entry>()): Promise<void> {
    const later = [...requests(entries.map(({ write }) => write))].map((places) => places.map((at) => entries[at]!));
    while (later.length > 0) {
      const request = later.shift()!;
      const stopped = request.filter(({ id, write }) => this.#doubts.stops(write) && !failed.has(id));
      for (const mayRepeat of [true, false]) {
        const ids = new Set(stopped.map(({ id }) => id).filter((id) => this.#doubts.mayRepeat(id) === mayRepeat));
        if (ids.size === 0) continue;
        const waiting = [request, ...later].flatMap((each) => takeOut(each, ids));
        void this.#sendAfterDoubts(waiting, ids, mayRepeat);
      }
      for (const entry of request.filter(({ id }) => failed.has(id) && !laterMayFit(failed.get(id)!))) {
        entry.isSkippedForRoom = true;
        this.#count(entry, performance.now());
      }
      const due = request.filter(({ id, call }) => !failed.has(id) && !call.hasThrown);
      await this.#send(due, entries[0]!.call.path, () => this.#freeOthers(request, later, failed));
      for (const entry of due.filter(holdsUp)) if (!entry.call.hasThrown) failed.set(entry.id, entry);
      this.#start(request.flatMap((entry) => this.#finish(entry)));
    }
  }

  async #send(due: Entry[], path: string, freeOthers: () => void): Promise<void> {
    const writes = due.map(({ write }) => write);
    const delivery = new Delivery(this.#nodes, path, writes);
    const takeResults = (): void =>
      due.forEach((entry, place) => {
        entry.delivery = delivery;
        entry.settle((entry.result = delivery.results[place]!));
      });
    const fewestAttempts = due.reduce((least, entry) => Math.min(least, entry.attemptsBeforeGivingWay), Infinity);
    const giveWay = (): boolean => {
      if (!delivery.isResting || delivery.withoutRoom < fewestAttempts) return false;
      for (const [place, entry] of due.entries()) {
        if (!isInTheWay(entry) || delivery.withoutRoom < entry.attemptsBeforeGivingWay) continue;
        entry.hasGivenWay = true;
        delivery.leaveOut(place);
      }
      freeOthers();
      return true;
    };
    for (const entry of due) entry.giveWay = giveWay;
    try {
      await delivery.settle(() => {
        takeResults();
        if (!giveWay()) freeOthers();
      });
      takeResults();
    } catch (failure) {
      for (const { call } of due) {
        call.hasThrown = true;
        call.reject(failure);
      }
    }
    for (const entry of due) entry.giveWay = undefined;
  }

  /** Takes the objects that need not wait for a retry out of these requests, and lets them go on. */
  #freeOthers(request: Entry[], later: Entry[][], failed: ReadonlyMap<string, Entry>): void {
    const unsettled = request.filter(holdsUp);
    const first = new Map(unsettled.reverse().map((entry) => [entry.id, entry]));
    for (const entry of first.values()) this.#setRoom(entry, laterMayFit(entry));
    // Other failures would befall the rest of a large call too, so that keeps its pace.
    const others = unsettled.every(lacksRoom) ? request.concat(later.flat()) : request;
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
    const counts = entry.call.path === LIVE_PATH && !this.#withoutRoom.has(entry.id) && !lacksRoom(entry);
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
    if (result) this.#doubts.onEnded(entry.write, result, entry.delivery!);
    if (result?.snapshot && !isGivenUp) this.#losses.onSettled(entry.write, result.snapshot);
    if (wait !== undefined) {
      if (isGivenUp) this.#losses.add(wait);
      else this.#backlog.remove(wait, result?.snapshot);
    }
    if (--call.openWrites === 0) call.resolve();
    if (next) next.attemptsBeforeGivingWay = entry.hasGivenWay ? 1 : entry.attemptsBeforeGivingWay;
    else this.#last.delete(id);
    const due = [];
    for (let each = next; each && !each.isTaken && each.call.path === next?.call.path; each = each.next) due.push(each);
    return due;
  }
}

function hasFailed({ result }: Entry): boolean {
  return result !== undefined && isUnsettled(result);
}

function holdsUp(entry: Entry): boolean {
  return hasFailed(entry) && !entry.hasGivenWay;
}

function lacksRoom({ result, isSkippedForRoom }: Entry): boolean {
  return isSkippedForRoom ?? (result !== undefined && findsNoRoom(result));
}

/** Whether it needs room that it does not find, while later writes to its object wait that may need none. */
function isInTheWay(entry: Entry): boolean {
  const { next, write, call } = entry;
  return (
    !!next && write.needsRoom && call.path === LIVE_PATH && holdsUp(entry) && lacksRoom(entry) && laterMayFit(entry)
  );
}

function laterMayFit(entry: Entry): boolean {
  return !lacksRoom(entry) || entry.write.op === 'mark' || entry.result?.laterMayFit === true;
}

function takeOut(entries: Entry[], ids: Set<string>): Entry[] {
  const taken: Entry[] = [];
  for (const entry of entries.splice(0)) (ids.has(entry.id) ? taken : entries).push(entry);
  return taken;
}
