// Judges all results by the client's own live writes, of which no node may have heard. It does no I/O.
import type { Encoded } from './json.js';
import type { StaleCause } from './messages.js';

export const FRESH_MS = 500;
/** A node keeps a name half a second longer, for the pongs that have passed it. */
export const VALID_MS = 1500;

/** A live write that results may lack. */
export interface Wait {
  readonly write: Encoded;
  readonly triedAt: number;
  namedAt: number;
  givenUpAt?: number;
}

export function isNamed({ namedAt }: Wait, now: number): boolean {
  return now < namedAt + VALID_MS;
}

/** A least value, which rises at given times. */
class Floor {
  #steps: { at: number; value: number }[] = [];

  raiseTo(value: number, at: number): void {
    if (this.passesAt(value, true) <= at) return;
    const [steps, now] = [this.#steps, performance.now()];
    const all = [
      ...steps.filter((step) => step.at < at),
      { at, value },
      ...steps.filter((step) => step.at >= at && step.value > value),
    ];
    this.#steps = all.filter((_, place) => (all[place + 1]?.at ?? Infinity) > now);
  }

  passesAt(value: number, orReaches = false): number {
    return this.#steps.find((step) => step.value > value || (orReaches && step.value === value))?.at ?? Infinity;
  }
}

/** clients/own-writes.csv has the rule. */
export class OwnWrites {
  /** By when they were first tried. */
  readonly waits = new Map<number, Set<Wait>>();
  readonly #sender: string | undefined;
  readonly #snapshots = new Floor();
  readonly #askingTimes = new Floor();
  #unsureUntil = -Infinity;

  constructor(sender: string | undefined) {
    this.#sender = sender;
  }

  /** Times must not decrease from one call to the next. */
  add(write: Encoded, triedAt: number): Wait {
    const wait = { write, triedAt, namedAt: -Infinity };
    this.waits.set(triedAt, (this.waits.get(triedAt) ?? new Set<Wait>()).add(wait));
    return wait;
  }

  /** Takes the snapshot of its outcome, if it has one. A pong may have passed even a write that was in time. */
  remove(wait: Wait, snapshot = 0): void {
    const alike = this.waits.get(wait.triedAt);
    if (!alike?.delete(wait)) return;
    if (alike.size === 0) this.waits.delete(wait.triedAt);
    if (snapshot > 0 && !isNamed(wait, performance.now())) this.#snapshots.raiseTo(snapshot, wait.triedAt + FRESH_MS);
  }

  /** A node has taken these. Earlier answers may have passed them, and its warning may never come. */
  onNamed(waits: Wait[], sentAt: number, isGivenUp: boolean): void {
    const now = performance.now();
    const lateAt = FRESH_MS + Math.min(...waits.map((wait) => (isNamed(wait, sentAt) ? sentAt : wait.triedAt)));
    this.#askingTimes.raiseTo(now, lateAt);
    if (lateAt <= now) this.#unsureUntil = now + FRESH_MS;
    for (const wait of waits) {
      wait.namedAt = Math.max(wait.namedAt, sentAt);
      if (isGivenUp) this.remove(wait); // The node counts it from now on.
    }
  }

  /**
   * From then on, this snapshot may lack anybody's write that is late. Takes when its question or ping left, and how
   * long before that the writes may have come that it lacks.
   */
  freshUntil(snapshot: number, askedAt: number, missingMs = 0): number {
    return Math.min(askedAt - missingMs + FRESH_MS, this.#lacksOwnFrom(snapshot, askedAt));
  }

  #lacksOwnFrom(snapshot: number, askedAt: number): number {
    if (performance.now() < this.#unsureUntil) return -Infinity;
    return Math.min(this.since + FRESH_MS, this.#snapshots.passesAt(snapshot), this.#askingTimes.passesAt(askedAt));
  }

  /** Why this snapshot is stale, if it is. Takes what the node has said. */
  cause(snapshot: number, given: StaleCause | undefined, askedAt = Infinity): StaleCause {
    if (given || performance.now() < this.#lacksOwnFrom(snapshot, askedAt)) return given ?? { cause: 'late' };
    return this.#sender ? { cause: 'write', sender: this.#sender } : { cause: 'write' };
  }

  /** When the oldest write without a name was first tried. */
  get since(): number {
    const now = performance.now();
    for (const [triedAt, alike] of this.waits) {
      for (const wait of alike) if (!isNamed(wait, now)) return triedAt;
    }
    return Infinity;
  }
}
