// Which address the client is at, and when it goes to the next.
import { setMaxListeners } from 'node:events';
import { Addresses, shuffled, type Address } from './addresses.js';
import { ClusterClock } from './clock.js';
import { CLUSTER_HEADER, Identity } from './identity.js';
import { Unanswered, Unsent } from './messages.js';
import { Visit, type Reply } from './visit.js';

/** At the start, the first answer waits this long for the other addresses, which may be down. */
const GRACE_MS = 500;
const LONG_SURVEY_MS = 4000;
const SURVEY_EVERY_MS = 1000;
/** A failover waits this long for DNS, and then goes on with the addresses that it has. */
const LOOKUP_MS = 50;
/** A balancer that has found no node is spared further connections for so long. */
const SPARED_MS = 10_000;

/** Asks all addresses for their cluster at the start. Then it keeps to one until that fails. */
export class Route {
  readonly addresses: Addresses;
  readonly identity: Identity;
  readonly clock = new ClusterClock();
  readonly name: string | undefined;
  readonly #credentials: Record<string, string>;
  #patienceMs: number;
  #visit: Visit | undefined;
  #survey: Promise<void> | undefined;
  #surveyedAt = -Infinity;
  #hasStarted = false;
  #failure = '';
  readonly #sparedUntil = new WeakMap<Address, number>();

  constructor(
    servers: readonly string[],
    clusterId: string | undefined,
    token: string | undefined,
    patienceMs: number,
    space?: string,
    name?: string,
  ) {
    this.addresses = new Addresses(servers);
    this.identity = new Identity(clusterId);
    this.#credentials = Object.fromEntries(
      new Headers(token?.trim() ? { Authorization: `Bearer ${token.trim()}` } : {}),
    );
    if (space !== undefined) this.#credentials['starling-space'] = space;
    if (name !== undefined) {
      if (!/^[ -~]{1,64}$/.test(name) || name !== name.trim()) {
        throw new TypeError("A client's name has 1 to 64 printable ASCII characters, and no blank at either end.");
      }
      this.#credentials['starling-client'] = name;
    }
    this.name = name;
    this.#patienceMs = patienceMs;
  }

  get headers(): Record<string, string> {
    return { ...this.#credentials, ...this.identity.headers };
  }

  /** Whether it has ever found its cluster. */
  get hasStarted(): boolean {
    return this.#hasStarted;
  }

  /** Where the next request goes. */
  async visit(): Promise<Visit> {
    if (!this.#hasStarted || this.identity.conflict) await this.#beginSurvey();
    else if (!this.#visit) await this.addresses.refresh(LOOKUP_MS);
    if (!this.#hasStarted) throw new Unsent(this.#failure);
    if (!this.checkCluster()) throw new Unsent(this.identity.conflict);
    return (this.#visit ??= new Visit(this.addresses.queue[0]!));
  }

  /** False if the addresses are of different clusters. Those that were silent at the start are asked on. */
  checkCluster(): boolean {
    const isDue = performance.now() - this.#surveyedAt >= SURVEY_EVERY_MS;
    if (this.identity.cluster && !this.identity.isCertain && isDue) void this.#beginSurvey();
    return !this.identity.conflict;
  }

  onReply(address: Address, reply: Reply): void {
    this.identity.onReply(address, reply.headers);
    if (this.#hasStarted) this.identity.settle(this.addresses.queue);
    if (this.identity.isOwn(reply.headers)) this.clock.onReply(reply);
  }

  /** Returns whether a balancer gave it. That routes each request anew, so connections only add to its work. */
  onFailureReply(address: Address, { status, headers }: Reply): boolean {
    const isBalancer = status >= 500 && !(CLUSTER_HEADER in headers);
    if (isBalancer) this.#sparedUntil.set(address, performance.now() + SPARED_MS);
    return isBalancer;
  }

  spares(address: Address): boolean {
    return performance.now() < (this.#sparedUntil.get(address) ?? -Infinity);
  }

  leave(visit: Visit): void {
    if (visit !== this.#visit) return;
    this.#visit = undefined;
    this.addresses.putLast((each) => each === visit.address);
    visit.finish();
  }

  #beginSurvey(): Promise<void> {
    return (this.#survey ??= this.#askAll().finally(() => (this.#survey = undefined)));
  }

  async #askAll(): Promise<void> {
    await this.addresses.refresh(this.#patienceMs);
    const [answered, abort] = [new Set<Address>(), new AbortController()];
    setMaxListeners(0, abort.signal);
    const timers = [setTimeout(() => abort.abort(), this.#patienceMs)];
    this.#failure = '';
    let hasOwn = false;
    await Promise.all(
      this.addresses.queue.map(async (address) => {
        const reply = await this.#ask(address, abort.signal);
        if (reply) answered.add(address);
        hasOwn ||= reply !== undefined && this.identity.isOwn(reply.headers);
        if (hasOwn && this.#areEnough(answered)) {
          timers.push(setTimeout(() => abort.abort(), this.identity.isCertain ? 0 : GRACE_MS));
        }
      }),
    );
    timers.forEach(clearTimeout);
    this.#surveyedAt = performance.now();
    if (!this.#areEnough(answered)) {
      // The servers may just be far away.
      if (abort.signal.aborted && this.#patienceMs <= LONG_SURVEY_MS) this.#patienceMs *= 2;
      if (answered.size === 0) return;
      const few = `only ${[...answered].join(', ')} answered, which may be of another cluster`;
      this.#failure = `${few}. Give the id of yours, or only servers that run. ${this.#failure}`.trim();
      return;
    }
    this.identity.settle(this.addresses.queue);
    if (!this.#hasStarted) {
      this.addresses.queue = shuffled(this.addresses.queue);
      this.addresses.putLast((each) => !answered.has(each));
    }
    this.#hasStarted = true;
  }

  #areEnough(answered: ReadonlySet<Address>): boolean {
    return this.identity.cluster ? answered.size > 0 : this.addresses.areHalf(answered);
  }

  /** The answer may be a proxy's, which passes on only the paths under /v1. */
  async #ask(address: Address, signal: AbortSignal): Promise<Reply | undefined> {
    const visit = new Visit(address);
    try {
      const reply = await visit.exchange('/readyz', this.#credentials, undefined, signal);
      if (!(CLUSTER_HEADER in reply.headers) && reply.status >= 500)
        throw new Unanswered(`${address}: status ${reply.status}`);
      this.onReply(address, reply);
      return reply;
    } catch (failure) {
      // A closed or silent port, such as a name's IPv6 one, must not hide what is wrong at the address that is open.
      if (!this.#failure || !(failure instanceof Unsent || signal.aborted)) {
        this.#failure = (failure as Error).message + adviceFor(address, failure as Error);
      }
      return undefined;
    } finally {
      visit.finish();
    }
  }
}

function adviceFor(address: Address, failure: Error): string {
  if ((failure.cause as NodeJS.ErrnoException | undefined)?.code !== 'ECONNRESET') return '';
  const useTls = address.url.startsWith('http:') ? ', and call it with https:// if it uses TLS' : '';
  return `. Check that this is its port for clients${useTls}.`;
}
