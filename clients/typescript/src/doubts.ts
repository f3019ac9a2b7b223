// The marks that have ended as unknown and may still apply. An object's next write must not overtake one.
import { setTimeout as sleep } from 'node:timers/promises';
import { COPY_MS, Delivery, findsNoRoom, LOAD_PATH, REPEATABLE_MS } from './delivery.js';
import type { Encoded } from './json.js';
import { isUnsettled, type WriteResult } from './messages.js';
import type { Nodes } from './nodes.js';

/** A mark's `until` is about two seconds away at most. */
const UNTIL_MS = 3000;
/** A node gives up a write three seconds after it has taken it, and names such an `until`. */
const TAKEN_MS = 3000 + UNTIL_MS;

interface Doubt {
  readonly mark: Encoded;
  /** When it was first sent. */
  readonly firstAt: number;
  /** When its last call ended, in whole milliseconds. A repeat is stamped so, and a space that was made since refuses it. */
  readonly endedAt: number;
  readonly overAt: number;
  /** False if it is too old or finds no room, or its caller was given an `until`, after which it must not apply. Then the next write waits. */
  readonly mayRepeat: boolean;
}

/** Such a mark is first sent again until it has an outcome, after which its key stops every late copy. */
export class Doubts {
  readonly #byObject = new Map<string, Doubt>();

  constructor(
    private readonly nodes: Nodes,
    private readonly onSettled: (mark: Encoded, snapshot: number) => void,
  ) {}

  stops({ id, line }: Encoded): boolean {
    const doubt = this.#byObject.get(id);
    return doubt !== undefined && doubt.mark.line !== line;
  }

  mayRepeat(id: string): boolean {
    return this.#byObject.get(id)?.mayRepeat ?? false;
  }

  /** Only a renewal lacks a key, and a late copy of that revives nothing. */
  onEnded(mark: Encoded, result: WriteResult, delivery: Delivery, endedAt = Math.floor(performance.now())): void {
    if (mark.op !== 'mark') return;
    const [earlier, now] = [this.#byObject.get(mark.id), performance.now()];
    const firstAt = earlier?.firstAt ?? delivery.firstAt;
    const isInVain = findsNoRoom(result) || now >= firstAt + REPEATABLE_MS;
    if (!isUnsettled(result)) {
      this.#byObject.delete(mark.id);
    } else if (result.outcome === 'unknown' && JSON.parse(mark.line).key) {
      const overAt = Math.max(
        earlier?.overAt ?? now,
        result.until ? now + UNTIL_MS : delivery.doubtedDeadline + TAKEN_MS,
      );
      this.#keep({ mark, firstAt, endedAt, overAt, mayRepeat: (earlier?.mayRepeat || !result.until) && !isInVain });
    } else if (earlier && isInVain) {
      this.#keep({ ...earlier, mayRepeat: false });
    }
  }

  /** Those that may still be repeated afterwards have been tried for the usual time. */
  async repeat(ids: ReadonlySet<string>): Promise<void> {
    const byTime = new Map<number, Encoded[]>();
    for (const { mark, endedAt } of [...ids].flatMap((id) => this.#byObject.get(id) ?? [])) {
      if (!byTime.get(endedAt)?.push(mark)) byTime.set(endedAt, [mark]);
    }
    await Promise.all([...byTime].map(([endedAt, marks]) => this.#repeat(marks, endedAt)));
  }

  async waitOut(ids: ReadonlySet<string>): Promise<void> {
    for (const doubt of [...ids].flatMap((id) => this.#byObject.get(id) ?? [])) {
      if (doubt.overAt > performance.now()) await sleep(doubt.overAt - performance.now());
      this.#forget(doubt);
    }
  }

  /** If they were live, a node would take their old stamp for a slow way, on which any write may be missing. */
  async #repeat(marks: Encoded[], endedAt: number): Promise<void> {
    const firstAt = marks.reduce((least, { id }) => Math.min(least, this.#byObject.get(id)!.firstAt), Infinity);
    const delivery = new Delivery(this.nodes, LOAD_PATH, marks, endedAt, firstAt);
    const spareThoseWithoutRoom = (): void =>
      delivery.results.forEach((result, place) => findsNoRoom(result) && delivery.leaveOut(place));
    await delivery.settle(spareThoseWithoutRoom).catch(() => {}); // They stay in doubt.
    for (const [index, result] of delivery.results.entries()) {
      this.onEnded(marks[index]!, result, delivery, endedAt);
      if (result.snapshot && !isUnsettled(result)) this.onSettled(marks[index]!, result.snapshot);
    }
  }

  #keep(doubt: Doubt): void {
    this.#byObject.set(doubt.mark.id, doubt);
    const forgetAt = doubt.mayRepeat ? Math.max(doubt.overAt, doubt.endedAt + COPY_MS) : doubt.overAt;
    setTimeout(() => this.#forget(doubt), Math.max(0, forgetAt - performance.now())).unref();
  }

  #forget(doubt: Doubt): void {
    if (this.#byObject.get(doubt.mark.id) === doubt) this.#byObject.delete(doubt.mark.id);
  }
}
