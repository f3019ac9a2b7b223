// Keeps each object's writes in the order of the calls, also of calls that overlap.
import { encode, faultOf, type Encoded } from './json.js';
import { isUnsettled, type Write, type WriteResult } from './messages.js';
import { requests } from './order.js';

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
  /** The next write to its object. */
  next?: Entry;
  settle(result: WriteResult): void;
}

type Settle = (path: string, writes: Encoded[]) => Promise<WriteResult[]>;

/** A write waits only for those to its own object. What has waited goes together, so a backlog does not grow. */
export class Turns {
  readonly #settle: Settle;
  /** By object, the last write without an outcome. */
  readonly #last = new Map<string, Entry>();

  constructor(settle: Settle) {
    this.#settle = settle;
  }

  async write(path: string, writes: readonly Write[]): Promise<WriteResult[]> {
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

  async #sendAll(entries: Entry[]): Promise<void> {
    const failed = new Set<string>();
    for (const places of requests(entries.map(({ write }) => write))) {
      const request = places.map((place) => entries[place]!);
      const due = request.filter(({ id, call }) => !failed.has(id) && !call.hasThrown);
      const writes = due.map(({ write }) => write);
      try {
        for (const [index, result] of (await this.#settle(entries[0]!.call.path, writes)).entries()) {
          due[index]!.settle(result);
          if (isUnsettled(result)) failed.add(due[index]!.id);
        }
      } catch (failure) {
        for (const { call } of due) {
          call.hasThrown = true;
          call.reject(failure);
        }
      }
      this.#start(request.flatMap((entry) => this.#finish(entry)));
    }
  }

  /** Returns the writes whose turn has come. */
  #finish({ call, id, next }: Entry): Entry[] {
    if (--call.openWrites === 0) call.resolve();
    if (!next) this.#last.delete(id);
    const due = [];
    for (let each = next; each && !each.isTaken && each.call.path === next?.call.path; each = each.next) due.push(each);
    return due;
  }
}
