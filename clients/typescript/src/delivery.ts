// Tries one request's writes until each has an outcome.
import { setTimeout as sleep } from 'node:timers/promises';
import { parse, type Encoded } from './json.js';
import { isUnsettled, Unanswered, Unsent, type WriteResult } from './messages.js';
import { hasLasted, type Attempt, type Nodes } from './nodes.js';

export const LIVE_PATH = '/v1/write';
export const LOAD_PATH = '/v1/write?live=false';
const FEWEST_IN_A_REQUEST = 50;
/** A node asks for a wait this long when memory or `maxIds` leaves no room for a write. That makes nothing stale. */
const NO_ROOM_MS = 1000;
/** No attempt is on its way for longer, even if it has no deadline or a node cannot read that. */
export const COPY_MS = 90_000;
/** The cluster keeps a mark's key for ten minutes, and the last attempt needs time to arrive. */
export const REPEATABLE_MS = 480_000;

export class Delivery {
  readonly results: WriteResult[];
  /** After this, no node takes a copy of an attempt whose outcome is unknown. */
  doubtedDeadline = -Infinity;
  /** How many attempts have found no room. */
  withoutRoom = 0;
  isResting = false;
  readonly #leftOut = new Set<number>();

  /**
   * With `meantAt`, the writes are repeats, only for the space of that time, and invalid in one that was made since.
   * `firstAt` is when they were first sent.
   */
  constructor(
    private readonly nodes: Nodes,
    private readonly path: string,
    private readonly writes: Encoded[],
    private readonly meantAt?: number,
    readonly firstAt = performance.now(),
  ) {
    this.results = writes.map(({ id }) => ({ id, outcome: 'refused' }));
  }

  /** While it is resting: that write keeps the result that it has. */
  leaveOut(place: number): void {
    this.#leftOut.add(place);
  }

  /** `beforeRetry` runs whenever an attempt has left some of the results unsettled. */
  async settle(beforeRetry: () => void): Promise<void> {
    const { results } = this;
    let places = [...results.keys()];
    let most = places.length;
    pieces: while (places.length > 0) {
      for await (const attempt of this.nodes.attempts()) {
        const isTooOld = performance.now() >= this.firstAt + REPEATABLE_MS;
        places = places.filter((place) => !this.#leftOut.has(place) && !(isTooOld && this.#needsItsKey(place)));
        if (places.length === 0) return;
        const [sent, start] = [places.slice(0, most), performance.now()];
        this.isResting = false;
        try {
          const replies = await this.#attempt(
            sent.map((place) => this.writes[place]!),
            attempt,
          );
          for (const [index, place] of sent.entries()) results[place] = after(results[place]!, replies[index]!);
        } catch (failure) {
          if (!(failure instanceof Unsent)) throw failure;
          for (const place of places) results[place]!.error ??= failure.message;
        }
        const unsettled = sent.filter((place) => isUnsettled(results[place]!));
        places = [...unsettled, ...places.slice(most)];
        if (unsettled.length === 0) continue pieces;
        attempt.foundNoRoom = unsettled.every((place) => findsNoRoom(results[place]!));
        this.withoutRoom += Number(attempt.foundNoRoom);
        this.isResting = true;
        beforeRetry();
        // A node says nothing until it has the whole request, which may be too large for the link.
        if (hasLasted(start, attempt.silenceMs)) most = Math.max(Math.floor(sent.length / 4), FEWEST_IN_A_REQUEST);
        this.nodes.tryAnother(attempt);
        if (unsettled.some((place) => this.#leftOut.has(place))) continue;
        await sleep(Math.max(...unsettled.map((place) => results[place]!.retryAfterMs ?? 0)));
      }
      break;
    }
  }

  /** Whether only that keeps another attempt from applying a second time. */
  #needsItsKey(place: number): boolean {
    const mayHaveApplied = this.meantAt !== undefined || this.results[place]!.outcome === 'unknown';
    return mayHaveApplied && 'key' in JSON.parse(this.writes[place]!.line);
  }

  async #attempt(writes: Encoded[], attempt: Attempt): Promise<WriteResult[]> {
    let lines: string[] = [];
    let error = 'the reply was cut short';
    attempt.meantAt = this.meantAt;
    try {
      const body = writes.map(({ line }) => line).join('\n');
      lines = (await this.nodes.request(this.path, body, attempt, 'POST', writes.length))!
        .toString()
        .split('\n')
        .slice(0, -1);
    } catch (failure) {
      if (!(failure instanceof Unanswered) || failure instanceof Unsent) throw failure;
      error = failure.message;
    }
    const replies = lines.map((line) => parse<WriteResult>(line)).filter((line) => 'outcome' in line);
    if (this.meantAt !== undefined)
      for (const reply of replies.filter(({ olderThanSpace }) => olderThanSpace)) reply.outcome = 'invalid';
    const results = writes.map(({ id }, index): WriteResult => replies[index] ?? { id, outcome: 'unknown', error });
    if (results.some(({ outcome }) => outcome === 'unknown'))
      this.doubtedDeadline = Math.max(this.doubtedDeadline, attempt.deadline ?? performance.now() + COPY_MS);
    return results;
  }
}

export function findsNoRoom({ retryAfterMs = 0 }: WriteResult): boolean {
  return retryAfterMs >= NO_ROOM_MS;
}

/** A write's outcome after one more attempt. It has an `until` only if each attempt that may apply has one. */
function after(earlier: WriteResult, later: WriteResult): WriteResult {
  if (earlier.outcome !== 'unknown' || !isUnsettled(later)) return later;
  const limits = [earlier, later].filter(({ outcome }) => outcome === 'unknown').map(({ until = 0 }) => until);
  later.outcome = 'unknown';
  if (limits.every(Boolean)) later.until = Math.max(...limits);
  else delete later.until;
  return later;
}
