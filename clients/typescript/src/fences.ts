// Stored fences, and the streams of their events.
import { setTimeout as sleep } from 'node:timers/promises';
import { parse } from './json.js';
import { StarlingError, Unanswered, Unsent, type Counter, type Filter } from './messages.js';
import { LONGEST_PAUSE_MS, PAUSE_MS, type Attempt, type Nodes } from './nodes.js';

const OPS_IN_A_REQUEST = 1000;
const CHARS_IN_A_REQUEST = 256 << 10;
/** A node sends over ten progress lines a second. After so many with the same cursor, another may do better. */
const MOST_REPEATS = 40;
/** The pace of the cluster's time while it catches up with the voters' clocks. */
const FASTEST_CLOCK = 1.05;

export interface Fence {
  op: 'put';
  fence: string;
  version: number;
  channel: string;
  circle?: { lon: number; lat: number; meters: number };
  within?: object;
  filter?: Filter;
  leaveAfterSeconds?: number;
  dwellSeconds?: number;
  cross?: boolean;
}

export type FenceOp = Fence | { op: 'delete'; fence: string; version: number };

export interface FenceResult {
  fence: string;
  outcome: 'applied' | 'duplicate' | 'superseded' | 'invalid' | 'refused' | 'unknown';
  snapshot?: number;
  version?: number;
  error?: string;
}

export interface FenceEvent {
  cursor: string;
  snapshot: number;
  fence: string;
  id: string;
  event: 'enter' | 'leave' | 'dwell' | 'cross';
  reason: 'moved' | 'filter' | 'expired' | 'removed' | 'fence';
  epoch?: Counter;
  seq: Counter;
  lon: number;
  lat: number;
  time: number;
  entered?: number;
}

type Line = FenceEvent | { cursor: string; progress: number };

export async function change(nodes: Nodes, ops: readonly FenceOp[]): Promise<FenceResult[]> {
  const results = ops.map(({ fence }): FenceResult => ({ fence, outcome: 'refused' }));
  const encoded = ops.map((op) => JSON.stringify(op));
  for (let next = 0; next < encoded.length;) {
    const lines = new Map<number, string>();
    for (let chars = 0; next < encoded.length && lines.size < OPS_IN_A_REQUEST && chars < CHARS_IN_A_REQUEST; next++) {
      lines.set(next, encoded[next]!);
      chars += lines.get(next)!.length;
    }
    for await (const attempt of nodes.attempts()) {
      await send(nodes, lines, results, attempt);
      if (lines.size === 0) break;
      nodes.tryAnother(attempt);
    }
  }
  return results;
}

/** Notes the outcomes, and removes the lines that have a final one. */
async function send(nodes: Nodes, lines: Map<number, string>, results: FenceResult[], attempt: Attempt): Promise<void> {
  let replies: FenceResult[] = [];
  let lost: Omit<FenceResult, 'fence'> = { outcome: 'unknown', error: 'the reply was cut short' };
  try {
    const text = (await nodes.request('/v1/fences', [...lines.values()].join('\n'), attempt))!.toString();
    replies = parseLines<FenceResult>(text).filter((line) => 'outcome' in line);
  } catch (failure) {
    if (!(failure instanceof Unanswered)) throw failure;
    lost = { outcome: failure instanceof Unsent ? 'refused' : 'unknown', error: failure.message };
  }
  for (const [index, place] of [...lines.keys()].entries()) {
    const [earlier, later] = [results[place]!, replies[index] ?? lost];
    results[place] = { ...later, fence: earlier.fence };
    if (later.outcome !== 'refused' && later.outcome !== 'unknown') lines.delete(place);
    else if (earlier.outcome === 'unknown') results[place].outcome = 'unknown';
  }
}

/** Leaves out a last line that has no end. */
export function parseLines<Value>(text: string): Value[] {
  return text
    .split('\n')
    .slice(0, -1)
    .map(parse<Value>);
}

/**
 * A channel's events, each once and in order. After a failure it goes on from its cursor, at any node.
 * A failure that outlasts `retryForMs` gives a warning. It is thrown if the client has never found its cluster.
 */
export class Events implements AsyncIterable<FenceEvent> {
  /** All events up to this snapshot have been given. */
  progress = 0;
  readonly #nodes: Nodes;
  readonly #openedMs = performance.now();
  #isClosed = false;
  /** When the present failure will have lasted. */
  #tellAt: number | undefined;

  /** @param cursor the place after the last event that was given. It also moves while there are none */
  constructor(
    nodes: Nodes,
    readonly channel: string,
    public cursor: string | undefined,
  ) {
    this.#nodes = nodes;
  }

  /** Ends a loop over it, as leaving the loop does. */
  close(): void {
    this.#isClosed = true;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<FenceEvent> {
    for (let pauseMs = PAUSE_MS; !this.#isClosed;) {
      const before = this.cursor;
      try {
        yield* this.#read();
      } catch (failure) {
        if (!(failure instanceof Unanswered)) throw failure;
        this.#onFailure(failure);
        pauseMs = this.cursor === before ? Math.min(2 * pauseMs, LONGEST_PAUSE_MS) : PAUSE_MS;
        await sleep(Math.random() * pauseMs);
      }
    }
  }

  #onFailure(failure: Unanswered): void {
    this.#tellAt ??= performance.now() + this.#nodes.retryForMs;
    if (performance.now() < this.#tellAt) return;
    if (!this.#nodes.route.hasStarted) throw new StarlingError(failure.message);
    this.#tellAt = Infinity;
    process.emitWarning(`The events of ${this.channel} do not come, and their reader keeps trying: ${failure.message}`);
  }

  async *#read(): AsyncGenerator<FenceEvent> {
    const { route, patienceMs } = this.#nodes;
    const visit = await route.visit();
    const after = this.cursor;
    const query = new URLSearchParams({ channel: this.channel, ...(after && { after }) });
    let [rest, repeats] = ['', 0];
    try {
      for await (const { status, headers, text } of visit.stream(`/v1/events?${query}`, route.headers, patienceMs)) {
        const message = `${visit.address}: ${status} ${text.slice(0, 1000).trim()}`;
        if (this.#nodes.isFinal(visit.address, status, headers)) throw new StarlingError(message);
        const nowMs = Number(headers['starling-now']);
        if (nowMs > 0) {
          // To a node, 'now' is when the request arrives. So ask again, from the time of the call.
          this.cursor = `since-${nowMs - Math.ceil(FASTEST_CLOCK * (performance.now() - this.#openedMs))}`;
          return;
        }
        rest += text;
        if (!'{"cursor"'.startsWith(rest.slice(0, 9)) || repeats > MOST_REPEATS) throw new Unanswered(message);
        this.#nodes.onServed();
        this.#tellAt = undefined;
        for (const line of parseLines<Line>(rest)) {
          if (this.#isClosed) return;
          repeats = line.cursor === this.cursor ? repeats + 1 : 0;
          this.cursor = line.cursor;
          if ('event' in line) yield line;
          else this.progress = line.progress;
        }
        rest = rest.slice(rest.lastIndexOf('\n') + 1);
      }
      throw new Unanswered(`${visit.address}: the stream has ended`);
    } catch (failure) {
      if (failure instanceof Unanswered) this.#nodes.leave(visit);
      throw failure;
    }
  }
}
