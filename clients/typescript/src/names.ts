// Names the live writes that wait here to a node, which then makes only the results stale that they could change.
import type { Encoded } from './json.js';
import { WRITES_IN_A_REQUEST } from './order.js';
import type { Route } from './route.js';
import { Visit } from './visit.js';

export const DUE_MS = 200;
const RENEW_MS = 1000;
/** A node keeps a name half a second longer, for the pongs that have passed it. */
const VALID_MS = 1500;
/** After this, the next address is tried too. */
const PATIENCE_MS = 100;
const MOST_OPEN_ROUNDS = 3;
/** A request has at most so many writes at first. That grows while they are taken quickly, so they fill no narrow link. */
const LEAST_ROOM = 32;
const GROWTH = 4;
/** A node of 0.7.0, or one before the upgrade, takes none. It is asked again after this long. */
const DECLINED_MS = 1000;
/** More are overload, which names would only add to. */
const MOST_WRITES = 20_000;
/** If the cluster is slow, nearly every write waits. So new names are a small share of all writes. */
const NAMES_PER_WRITE = 0.05;
const NAMES_PER_MS = 1;
const TAKEN = /^{"takenOver":true/;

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

/** Gets the given-up writes among those that a node took, and their longest wait without a name. */
type OnNamed = (givenUp: Wait[], waitedMs: number) => void;

/** Its requests have connections of their own, and each round goes to one address. */
export class Names {
  readonly #route: Route;
  readonly #onNamed: OnNamed;
  #openRounds = 0;
  #turn = 0;
  #room = LEAST_ROOM;
  #pausedUntil = -Infinity;
  #allowance = 2 * MOST_WRITES;
  #earnedAt = performance.now();

  constructor(route: Route, onNamed: OnNamed) {
    this.#route = route;
    this.#onNamed = onNamed;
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

  /** Goes on for as long as its address takes them quickly. */
  async #sendRound(due: Wait[]): Promise<void> {
    const { queue } = this.#route.addresses;
    const visit = new Visit(queue[++this.#turn % queue.length]!);
    this.#openRounds++;
    try {
      for (const isGivenUp of [false, true]) {
        const alike = due.filter(({ givenUpAt }) => (givenUpAt !== undefined) === isGivenUp);
        while (alike.length > 0) {
          const [sentAt, some] = [performance.now(), alike.splice(0, this.#room)];
          this.#pausedUntil = sentAt + PATIENCE_MS;
          this.#allowance -= some.filter((wait) => !isNamed(wait, sentAt)).length;
          if (!(await this.#send(visit, some, isGivenUp)) || performance.now() - sentAt >= PATIENCE_MS) {
            this.#room = LEAST_ROOM;
            return;
          }
          this.#room = Math.max(this.#room, Math.min(WRITES_IN_A_REQUEST, GROWTH * some.length));
        }
      }
    } finally {
      this.#openRounds--;
      visit.finish();
    }
  }

  async #send(visit: Visit, waits: Wait[], isGivenUp: boolean): Promise<boolean> {
    const now = performance.now();
    const waitedMs = Math.max(...waits.map((wait) => (isNamed(wait, now) ? 0 : now - wait.triedAt)));
    let path = `/v1/waiting/writes?ms=${1 + Math.floor(waitedMs)}`;
    if (isGivenUp) path += `&givenUpMs=${1 + Math.floor(now - Math.max(...waits.map(({ givenUpAt }) => givenUpAt!)))}`;
    const headers = { ...this.#route.headers, ...this.#route.clock.stamp(VALID_MS) };
    const body = waits.map(({ write }) => write.line).join('\n');
    const reply = await visit.exchange(path, headers, body, AbortSignal.timeout(VALID_MS)).catch(() => undefined);
    if (reply?.status !== 200 || !TAKEN.test(reply.bytes.toString())) {
      if (reply && this.#turn % this.#route.addresses.queue.length === 0) this.#pausedUntil = now + DECLINED_MS;
      return false;
    }
    for (const wait of waits) wait.namedAt = Math.max(wait.namedAt, now);
    this.#onNamed(isGivenUp ? waits : [], waitedMs + performance.now() - now);
    return true;
  }
}
