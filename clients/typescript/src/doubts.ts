// The marks that have ended as unknown and may still apply. An object's next mark or removal must not overtake one.
import { setTimeout as sleep } from 'node:timers/promises';
import type { Encoded } from './json.js';
import { isUnsettled, type WriteResult } from './messages.js';

/** A node asks for a wait this long when memory or `maxIds` leaves no room for a write. That makes nothing stale. */
export const NO_ROOM_MS = 1000;
/** A mark's `until` is about two seconds away at most. */
const UNTIL_MS = 3000;
/** Longer than any attempt is valid, and may then wait in a node. */
const COPY_MS = 90_000;

interface Doubt {
  readonly mark: Encoded;
  /** When its last call ended, in whole milliseconds. A repeat is stamped so, and a space that was made since refuses it. */
  readonly endedAt: number;
  readonly overAt: number;
  /** False if its caller was given an `until`, after which it must not apply. Then the next write waits. */
  readonly mayRepeat: boolean;
}

/** Such a mark is first sent again until it has an outcome, after which its key stops every late copy. */
export class Doubts {
  readonly #byObject = new Map<string, Doubt>();

  stops({ op, id, line }: Encoded): boolean {
    const doubt = op === 'update' ? undefined : this.#byObject.get(id);
    return doubt !== undefined && doubt.mark.line !== line;
  }

  /** Only a renewal lacks a key, and a late copy of that revives nothing. */
  onEnded(mark: Encoded, result: WriteResult, endedAt = Math.floor(performance.now())): void {
    if (mark.op !== 'mark') return;
    if (!isUnsettled(result) || (result.retryAfterMs ?? 0) >= NO_ROOM_MS) {
      this.#byObject.delete(mark.id);
    } else if (result.outcome === 'unknown' && JSON.parse(mark.line).key) {
      const [earlier, now] = [this.#byObject.get(mark.id), performance.now()];
      const overAt = Math.max(earlier?.overAt ?? now, now + (result.until ? UNTIL_MS : COPY_MS));
      const doubt = { mark, endedAt, overAt, mayRepeat: earlier?.mayRepeat || !result.until };
      this.#byObject.set(mark.id, doubt);
      setTimeout(() => this.#forget(doubt), overAt - now).unref();
    }
  }

  /** Those that stay in doubt have been tried for the usual time. */
  async resolve(ids: ReadonlySet<string>, send: (marks: Encoded[], endedAt: number) => Promise<void>): Promise<void> {
    const doubts = [...ids].flatMap((id) => this.#byObject.get(id) ?? []);
    const byTime = new Map<number, Encoded[]>();
    for (const { mark, endedAt } of doubts.filter(({ mayRepeat }) => mayRepeat)) {
      if (!byTime.get(endedAt)?.push(mark)) byTime.set(endedAt, [mark]);
    }
    await Promise.all([...byTime].map(([endedAt, marks]) => send(marks, endedAt)));
    for (const doubt of doubts.filter(({ mayRepeat }) => !mayRepeat)) {
      if (doubt.overAt > performance.now()) await sleep(doubt.overAt - performance.now());
      this.#forget(doubt);
    }
  }

  #forget(doubt: Doubt): void {
    if (this.#byObject.get(doubt.mark.id) === doubt) this.#byObject.delete(doubt.mark.id);
  }
}
