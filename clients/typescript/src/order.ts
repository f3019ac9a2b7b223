// What keeps one object's writes in order through retries.
import { randomUUID } from 'node:crypto';
import type { Remove, Update, Write } from './messages.js';

const WRITES_IN_A_REQUEST = 5000;
const PLAIN = 0;
const TAGGED = 1;
const ALONE = 2;

/** From this round on, a report with tags goes ahead of the older plain ones before it, which it makes needless. */
const LONG_CHAIN = 8;

/**
 * Yields the places of each request's writes. A request must be settled before the next is sent.
 *
 * The cluster can refuse one write of a request and apply the next, and a retry would then come out of order. So a
 * write shares a request only with those earlier ones to its object that it makes needless.
 */
export function* requests(writes: readonly Write[]): Generator<number[]> {
  const rounds: number[][] = [];
  const last = new Map<string, [round: number, precedence: number]>();
  const tagged = new Map<string, number>(); // The round of an object's last tags, if only plain reports have followed.
  const newest = new Map<string, Update | Remove>();
  for (const [place, write] of writes.entries()) {
    const [before, earlier] = last.get(write.id) ?? [-1, ALONE];
    const later = precedence(write);
    const ahead = tagged.get(write.id) ?? 0;
    const isNewest = write.op !== 'mark' && isNewer(write, newest.get(write.id));
    if (isNewest) newest.set(write.id, write);
    if (later === TAGGED && ahead >= LONG_CHAIN && isNewest) {
      rounds[ahead]!.push(place);
      continue;
    }
    const round = later === ALONE || later < earlier ? before + 1 : before;
    if (later !== PLAIN) tagged.set(write.id, later === TAGGED ? round : 0);
    last.set(write.id, [round, later]);
    (rounds[round] ??= []).push(place);
  }
  for (const places of rounds) {
    for (let first = 0; first < places.length; first += WRITES_IN_A_REQUEST) {
      yield places.slice(first, first + WRITES_IN_A_REQUEST);
    }
  }
}

function isNewer(write: Update | Remove, other: Update | Remove | undefined): boolean {
  if (!other) return true;
  const [epoch, before] = [write.epoch ?? 0, other.epoch ?? 0];
  return epoch > before || (epoch >= before && write.seq > other.seq);
}

function precedence(write: Write): number {
  if (write.op !== 'update') return ALONE;
  return write.tags ? TAGGED : PLAIN;
}

/** Without a key, a late copy of a release would drop its holder's next claim. */
export function withReleaseKey(write: Write): Write {
  if (write.op !== 'mark' || write.key || (write.add?.length && !write.renew)) return write;
  return write.holder && write.drop?.length ? { ...write, key: randomUUID() } : write;
}
