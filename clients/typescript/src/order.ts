// What keeps one object's writes in order through retries.
import { randomUUID } from 'node:crypto';
import type { Remove, Update, Write } from './messages.js';

const WRITES_IN_A_REQUEST = 5000;
const PLAIN = 0;
const TAGGED = 1;
const REMOVAL = 2;
const ALONE = 3;

/** From this round on, a removal or a report with tags goes ahead of the older reports that it makes needless. */
const LONG_CHAIN = 8;

/** A removal or report with tags that only lesser writes have followed, and the newest of those. */
interface Leader {
  round: number;
  write: Update | Remove;
  overtaken?: Update | Remove;
}

/**
 * Yields the places of each request's writes. A request must be settled before the next is sent.
 *
 * The cluster can refuse one write of a request and apply the next, and a retry would then come out of order. So a
 * write shares a request only with those earlier ones to its object that it makes needless.
 */
export function* requests(writes: readonly Write[]): Generator<number[]> {
  const rounds: number[][] = [];
  const last = new Map<string, [round: number, precedence: number]>();
  const leaders = new Map<string, Leader[]>();
  for (const [place, write] of writes.entries()) {
    const [before, earlier] = last.get(write.id) ?? [-1, ALONE];
    const later = precedence(write);
    const ahead = leaders.get(write.id)?.filter((each) => precedence(each.write) > later) ?? [];
    for (const each of ahead) if (write.op !== 'mark' && isNewer(write, each.overtaken)) each.overtaken = write;
    const leader = leaders.get(write.id)?.find((each) => precedence(each.write) === later);
    if (leader && write.op !== 'mark' && mayJoin(write, leader)) {
      rounds[leader.round]!.push(place);
      continue;
    }
    const round = mayFollow(later, earlier) ? before : before + 1;
    if (write.op === 'mark') leaders.delete(write.id);
    else if (round >= LONG_CHAIN) {
      leaders.set(write.id, later === TAGGED || later === REMOVAL ? [...ahead, { round, write }] : ahead);
    }
    last.set(write.id, [round, later]);
    (rounds[round] ??= []).push(place);
  }
  for (const places of rounds) {
    for (let first = 0; first < places.length; first += WRITES_IN_A_REQUEST) {
      yield places.slice(first, first + WRITES_IN_A_REQUEST);
    }
  }
}

function mayJoin(write: Update | Remove, leader: Leader): boolean {
  const isRepeat = write.seq === leader.write.seq && write.epoch === leader.write.epoch;
  return isRepeat || isNewer(write, leader.overtaken);
}

function isNewer(write: Update | Remove, other: Update | Remove | undefined): boolean {
  if (!other) return true;
  const [epoch, before] = [write.epoch ?? 0, other.epoch ?? 0];
  return epoch > before || (epoch >= before && write.seq > other.seq);
}

function precedence(write: Write): number {
  if (write.op !== 'update') return write.op === 'remove' ? REMOVAL : ALONE;
  return write.tags ? TAGGED : PLAIN;
}

function mayFollow(later: number, earlier: number): boolean {
  return later === earlier ? later !== ALONE : earlier === PLAIN && later === TAGGED;
}

/** Without a key, a late copy of a release would drop its holder's next claim. */
export function withReleaseKey(write: Write): Write {
  if (write.op !== 'mark' || write.key || (write.add?.length && !write.renew)) return write;
  return write.holder && write.drop?.length ? { ...write, key: randomUUID() } : write;
}
