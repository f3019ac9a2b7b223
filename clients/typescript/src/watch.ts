// One standing query: its members, and whether they are fresh.
import { StarlingError, toMember } from './messages.js';
import type { Member, Query, Result, SentResult, StaleCause } from './messages.js';

const MOST_LINE_BYTES = 16 << 20;
/** A watch whose last loop has ended rests, unless it is used again within this time. */
const REST_AFTER_MS = 2000;

/** A progress line. What it covers is fresh until `freshUntil` on the clock of `performance.now()`. */
export interface Progress {
  snapshot: number;
  freshUntil: number;
  lagging: ReadonlySet<string>;
  staleBecause?: StaleCause | undefined;
}

/** Says why a snapshot is stale, given what the node has said. */
type Cause = (snapshot: number, given: StaleCause | undefined) => StaleCause;

/**
 * A standing query, which outlasts the loss of nodes until it is closed.
 * One that is dropped after a loop over it costs the cluster nothing: it rests until it is used again.
 */
export interface Watch extends AsyncIterable<Result> {
  /** The newest result, judged stale or fresh at this moment. Undefined before the first. */
  readonly result: Result | undefined;
  /** Yields after each change, and on turning stale or fresh. A slow reader gets the newest, not a backlog. */
  [Symbol.asyncIterator](): AsyncIterator<Result>;
  /** Moves or changes the query. The old result stays, as stale, until the new one comes. */
  replace(query: Query): void;
  close(): void;
}

/** What a stream has said of a query. It does no I/O, and calls `publish` when the node must be told something. */
export class WatchState implements Watch {
  readonly name: string;
  line = '';
  version = 0;
  isArea = false;
  hasRun = false;
  answered = false;
  closed = false;
  resting = false;
  readonly #moves: boolean;
  readonly #cause: Cause;
  readonly #publish: (state: WatchState) => void;
  readonly #members = new Map<string, Member>();
  readonly #waiters = new Set<() => void>();
  #objects: Member[] | undefined;
  #count: number | undefined;
  #heading: Pick<Result, 'map' | 'offRoad' | 'center'> = {};
  #snapshot = 0;
  #freshUntil = -Infinity;
  #staleBecause: StaleCause | undefined;
  #shown: Result | undefined;
  #error: string | undefined;
  #query: Query | undefined;
  #loops = 0;
  #restTimer: NodeJS.Timeout | undefined;

  constructor(name: string, moves: boolean, cause: Cause, publish: (state: WatchState) => void) {
    this.#cause = cause;
    this.name = name;
    this.#moves = moves;
    this.#publish = publish;
  }

  get result(): Result | undefined {
    if (this.#error !== undefined) throw new StarlingError(this.#error);
    clearTimeout(this.#restTimer);
    if (this.resting) this.replace(this.#query!);
    return this.#show();
  }

  get size(): number {
    return this.#members.size;
  }

  #show(): Result | undefined {
    // A new node may start from an earlier snapshot than the last one reached.
    if (this.answered && this.#snapshot >= (this.#shown?.snapshot ?? 0)) {
      const objects = (this.#objects ??= [...this.#members.values()]);
      const stale = performance.now() >= this.#freshUntil;
      const count = this.#count ?? objects.length;
      this.#shown = { snapshot: this.#snapshot, stale, objects, count, ...this.#heading };
    } else if (this.#shown) {
      this.#shown = { ...this.#shown, stale: true };
    }
    if (this.#shown?.stale) {
      this.#shown = { ...this.#shown, staleBecause: this.#cause(this.#shown.snapshot, this.#staleBecause) };
    }
    return this.#shown;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Result> {
    let told: Result | undefined;
    this.#loops++;
    try {
      for (let result = this.result; !this.closed; result = this.result) {
        if (result && (result.objects !== told?.objects || result.stale !== told.stale)) yield (told = result);
        else await this.#change(result?.stale === false);
      }
    } finally {
      if (--this.#loops === 0 && !this.closed) this.#restTimer = setTimeout(() => this.#rest(), REST_AFTER_MS).unref();
    }
  }

  #rest(): void {
    this.resting = true;
    this.onUnregistered();
    this.#publish(this);
  }

  replace(query: Query): void {
    // The node ranks a nearest result, so that comes whole. The name is first, for an error to echo it.
    const area: { nearest?: unknown; circle?: unknown; within?: unknown; count?: unknown } = { count: false, ...query };
    const changes = Boolean(area.circle ?? area.within) && !area.nearest && !area.count;
    const head = { op: 'watch', query: this.name, version: this.version + 1, moves: this.#moves, changes };
    const line = JSON.stringify({ ...head, ...query });
    const bytes = Buffer.byteLength(line);
    if (bytes >= MOST_LINE_BYTES) {
      throw new StarlingError(`The query has ${bytes} bytes, and the limit is ${MOST_LINE_BYTES}.`);
    }
    clearTimeout(this.#restTimer);
    [this.#query, this.line, this.resting] = [JSON.parse(JSON.stringify(query)), line, false];
    this.isArea = changes;
    this.version++;
    this.onUnregistered();
    this.#publish(this);
  }

  close(): void {
    this.closed = true;
    this.onUnregistered();
    this.#publish(this);
  }

  fail(error: string): void {
    this.#error = error;
    this.close();
  }

  onUnregistered(): void {
    this.#show(); // It stays, though nobody may have read it yet.
    this.answered = false;
    this.#staleBecause = undefined;
    this.#freshUntil = -Infinity;
    this.#wake();
  }

  onResult(line: SentResult, progress: Progress): void {
    this.#snapshot = line.snapshot;
    this.#count = line.count;
    const { map, offRoad, center } = line;
    this.#heading = { ...(map && { map }), ...(offRoad && { offRoad }), ...(center !== undefined && { center }) };
    this.#objects = undefined;
    if (!line.left) this.#members.clear();
    for (const id of line.left ?? []) this.#members.delete(id);
    for (const members of [line.objects, line.entered, line.moved]) {
      for (const sent of members ?? []) this.#members.set(sent.id, toMember(sent, line.snapshot));
    }
    this.#staleBecause = line.staleBecause;
    if (line.stale) this.#freshUntil = -Infinity;
    else if (!this.answered && line.snapshot >= progress.snapshot) this.#freshUntil = progress.freshUntil;
    this.answered = this.hasRun = true;
    this.#wake();
  }

  onProgress(progress: Progress): void {
    if (!this.answered) return;
    const [lags, before] = [progress.lagging.has(this.name), this.#freshUntil];
    this.#freshUntil = lags ? -Infinity : progress.freshUntil;
    this.#staleBecause = (lags ? this.#staleBecause : undefined) ?? progress.staleBecause;
    if (!lags) this.#snapshot = Math.max(this.#snapshot, progress.snapshot);
    if (this.#shown?.stale !== false || this.#freshUntil < before) this.#wake();
  }

  /** Ends with the next news, or when a fresh result's time is up. */
  #change(fresh: boolean): Promise<void> {
    return new Promise((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        resolve();
      };
      const timer = fresh ? setTimeout(wake, Math.max(1, this.#freshUntil - performance.now())) : undefined;
      this.#waiters.add(wake);
    });
  }

  #wake(): void {
    for (const wake of this.#waiters) wake();
  }
}
