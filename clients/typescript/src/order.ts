// What keeps one object's writes in order through retries.
import { randomUUID } from 'node:crypto';
import type { Write } from './messages.js';

export const WRITES_IN_A_REQUEST = 5000;

/**
 * Yields the places of each request's writes. A request must be settled before the next is sent.
 *
 * The cluster can refuse one write of a request and apply the next. Versions put reports and removals right all the
 * same, but a mark has none, so it shares no request with another write to its object.
 */
export function* requests(writes: readonly Pick<Write, 'op' | 'id'>[]): Generator<number[]> {
  const rounds: number[][] = [];
  const last = new Map<string, [round: number, hasVersion: boolean]>();
  for (const [place, write] of writes.entries()) {
    const [before, followsVersion] = last.get(write.id) ?? [-1, false];
    const hasVersion = write.op === 'update' || write.op === 'remove';
    const round = hasVersion && followsVersion ? before : before + 1;
    last.set(write.id, [round, hasVersion]);
    (rounds[round] ??= []).push(place);
  }
  for (const places of rounds) {
    for (let first = 0; first < places.length; first += WRITES_IN_A_REQUEST) {
      yield places.slice(first, first + WRITES_IN_A_REQUEST);
    }
  }
}

/** Without a key, a late copy of a release would drop its holder's next claim. */
export function withReleaseKey(write: Write): Write {
  if (write.op !== 'mark' || write.key || (write.add?.length && !write.renew)) return write;
  return write.holder && write.drop?.length ? { ...write, key: randomUUID() } : write;
}
