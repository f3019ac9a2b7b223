// Names the live writes that wait here to a node, which then makes only the results stale that they could change.
import { WRITES_IN_A_REQUEST } from './order.js';
import { VALID_MS, isNamed, type OwnWrites, type Wait } from './ownWrites.js';
import type { Route } from './route.js';
import { Way, spread } from './way.js';

export const DUE_MS = 200;
const RENEW_MS = 1000;
/** After this, the next way is tried too. */
const PATIENCE_MS = 100;
const MOST_OPEN_ROUNDS = 3;
/** A request has at most so many writes at first. That grows while they are taken quickly, so they fill no narrow link. */
const LEAST_ROOM = 32;
const GROWTH = 4;
/** More are overload, which names would only add to. */
const MOST_WRITES = 20_000;
/** If the cluster is slow, nearly every write waits. So new names are a small share of all writes. */
const NAMES_PER_WRITE = 0.05;
const NAMES_PER_MS = 1;
const TAKEN = '{"takenOver":true';

/** Its requests have ways of their own, and each round takes the next. */
export class Names {
  readonly #route: Route;
  readonly #own: OwnWrites;
  readonly #ways = new Map<string, Way>();
  #openRounds = 0;
  #turn = 0;
  #room = LEAST_ROOM;
  #pausedUntil = -Infinity;
  #allowance = 2 * MOST_WRITES;
  #earnedAt = performance.now();

  constructor(route: Route, own: OwnWrites) {
    this.#route = route;
    this.#own = own;
  }

  onWrite(): void {
    this.#allowance += NAMES_PER_WRITE;
  }

  /** Takes the writes that have waited for `DUE_MS`, and sends those that need it. */
  offer(old: ReadonlySet<Wait>[]): void {
    const [now, { cluster, conflict }] = [performance.now(), this.#route.identity];
    this.#allowance = Math.min(2 * MOST_WRITES, this.#allowance + NAMES_PER_MS * (now - this.#earnedAt));
    this.#earnedAt = now;
    if (!cluster || conflict || this.#openRounds >= MOST_OPEN_ROUNDS || now < this.#pausedUntil) return;
    if (old.reduce((sum, { size }) => sum + size, 0) > MOST_WRITES) return;
    const due = old.flatMap((waits) => [...waits].filter((wait) => this.#isDue(wait, now)));
    if (due.length > 0) void this.#sendRound(due);
  }

  #isDue(wait: Wait, now: number): boolean {
    return isNamed(wait, now) ? now - wait.namedAt >= RENEW_MS || wait.givenUpAt !== undefined : this.#allowance > 0;
  }

  #nextWay(): Way | undefined {
    const places = spread(this.#route, MOST_OPEN_ROUNDS);
    for (const [key, way] of this.#ways) {
      if (!way.isBusy && !places.some((place) => place.key === key)) {
        this.#ways.delete(key);
        way.close();
      }
    }
    const first = ++this.#turn % this.#route.addresses.queue.length; // A copy serves only while the others cannot.
    for (const { key, address } of [...places.slice(first), ...places.slice(0, first)]) {
      const way = this.#ways.get(key) ?? new Way(this.#route, address);
      this.#ways.set(key, way);
      if (way.isReady) return way;
    }
    return undefined;
  }

  /** Goes on for as long as its way takes them quickly. */
  async #sendRound(due: Wait[]): Promise<void> {
    const way = this.#nextWay();
    if (!way) return;
    this.#openRounds++;
    try {
      for (const isGivenUp of [false, true]) {
        const alike = due.filter(({ givenUpAt }) => (givenUpAt !== undefined) === isGivenUp);
        while (alike.length > 0) {
          const [sentAt, some] = [performance.now(), alike.splice(0, this.#room)];
          this.#pausedUntil = sentAt + PATIENCE_MS;
          this.#allowance -= some.filter((wait) => !isNamed(wait, sentAt)).length;
          if (!(await this.#send(way, some, isGivenUp)) || performance.now() - sentAt >= PATIENCE_MS) {
            this.#room = LEAST_ROOM;
            return;
          }
          this.#room = Math.max(this.#room, Math.min(WRITES_IN_A_REQUEST, GROWTH * some.length));
        }
      }
    } finally {
      this.#openRounds--;
    }
  }

  async #send(way: Way, waits: Wait[], isGivenUp: boolean): Promise<boolean> {
    const now = performance.now();
    const waitedMs = Math.max(...waits.map((wait) => (isNamed(wait, now) ? 0 : now - wait.triedAt)));
    let path = `/v1/waiting/writes?ms=${1 + Math.floor(waitedMs)}`;
    if (isGivenUp) path += `&givenUpMs=${1 + Math.floor(now - Math.max(...waits.map(({ givenUpAt }) => givenUpAt!)))}`;
    const isTaken = await way.post(path, waits.map(({ write }) => write.line).join('\n'), VALID_MS, TAKEN);
    if (isTaken) this.#own.onNamed(waits, now, isGivenUp);
    return isTaken;
  }
}
