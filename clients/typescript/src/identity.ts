// Which cluster the client means, since another may come to run at one of its addresses.
import type { LookupAddress } from 'node:dns';
import { setMaxListeners } from 'node:events';
import { addressesOf, hasName } from './addresses.js';
import { exchange } from './http.js';

export const CLUSTER_HEADER = 'starling-cluster';
const LONG_MS = 4000;

/** Asks all servers at the start, and whenever one turns out to be of another cluster. */
export class Identity {
  /** Undefined while it is not known. Empty if there is one IP address, or the servers name none. */
  cluster: string | undefined;
  trouble = '';
  readonly #urls: readonly string[];
  readonly #headers: Record<string, string>;
  /** For each server with a name, its addresses when it was last asked. */
  readonly #addresses = new Map<string, string[]>();
  #patienceMs: number;
  #survey: Promise<void> | undefined;
  #isUnsure: boolean;

  constructor(urls: readonly string[], headers: Record<string, string>, patienceMs: number) {
    this.#urls = urls;
    this.#headers = headers;
    this.#patienceMs = patienceMs;
    this.#isUnsure = urls.length > 1 || urls.some(hasName);
    this.cluster = this.#isUnsure ? undefined : '';
  }

  /** For the next request. Undefined if it must not be sent, for the reason in `trouble`. */
  async headers(): Promise<Record<string, string> | undefined> {
    if (this.#isUnsure) await (this.#survey ??= this.#askAll());
    if (this.cluster === undefined) return undefined;
    return this.cluster ? { ...this.#headers, [CLUSTER_HEADER]: this.cluster } : this.#headers;
  }

  onReply(cluster: unknown): void {
    if (this.cluster && cluster && cluster !== this.cluster) this.#isUnsure = true;
  }

  /** Whether a reply that names this cluster comes from a node that the client may use. */
  isOwn(cluster: unknown): boolean {
    return Boolean(cluster) && (!this.cluster || cluster === this.cluster);
  }

  /** Whether a server is known to have this address. If not, the servers are asked again. */
  knows(url: string, address = ''): boolean {
    const isKnown = this.#addresses.get(url)?.includes(address) ?? true;
    this.#isUnsure ||= !isKnown;
    return isKnown;
  }

  /** Whether these are all the addresses of a server. */
  areAll(url: string, addresses: ReadonlySet<unknown> | undefined): boolean {
    return addresses !== undefined && (this.#addresses.get(url) ?? []).every((each) => addresses.has(each));
  }

  async #askAll(): Promise<void> {
    const answers: string[] = [];
    let failure = '';
    const abort = new AbortController();
    setMaxListeners(0, abort.signal);
    const timer = setTimeout(() => abort.abort(), this.#patienceMs);
    await Promise.all(
      this.#urls.map(async (url) => {
        const cluster = await (hasName(url) ? this.#askName(url, abort.signal) : this.#ask(url, abort.signal)).catch(
          (error: Error) => {
            failure ||= ` (${url}: ${error.message})`;
            return undefined;
          },
        );
        if (cluster === undefined) return;
        answers.push(cluster);
        if (cluster && answers.filter((each) => each === cluster).length > this.#urls.length / 2) {
          this.#take(cluster);
          abort.abort();
        }
      }),
    );
    clearTimeout(timer);
    const isLate = abort.signal.aborted;
    abort.abort(); // A name may have answered before all its addresses have.
    // The servers may just be far away.
    if (answers.length === 0 && isLate && this.#patienceMs <= LONG_MS) this.#patienceMs *= 2;
    const named = [...new Set(answers)].filter(Boolean);
    if (this.cluster === undefined && answers.length > 0 && named.length <= 1) this.#take(named.join(''));
    this.trouble =
      named.length > 0 ? 'they are of different clusters' : `none has answered as a cluster's node${failure}`;
    this.#isUnsure = this.cluster === undefined;
    this.#survey = undefined;
  }

  #take(cluster: string): void {
    if (this.cluster && cluster !== this.cluster) {
      process.emitWarning(`Most servers are now of the cluster ${cluster}, so the client leaves ${this.cluster}.`);
    }
    this.cluster = cluster;
  }

  /** A name is of the cluster of over half of its addresses, or at the start of the only one that answers. */
  async #askName(url: string, signal: AbortSignal): Promise<string | undefined> {
    const found = await addressesOf(url, signal).catch(() => []);
    if (found.length === 0) return this.#ask(url, signal); // A proxy may know the name.
    const [answers, failures] = [[] as string[], new Map<LookupAddress, Error>()];
    let counted = found;
    const leader = (): string | undefined =>
      answers.find((one) => one && answers.filter((each) => each === one).length > counted.length / 2);
    const count = (): void => {
      // Servers often listen on only one of IPv4 and IPv6. The other does not count, if all of it fails outright.
      counted = found.filter(({ family }) => found.some((each) => each.family === family && !failures.has(each)));
      this.#addresses.set(
        url,
        (counted.length > 0 ? counted : found).map(({ address }) => address),
      );
    };
    count();
    await new Promise((done) => {
      const asked = found.map(async (address) => {
        try {
          const cluster = await this.#ask(url, signal, address.address);
          if (cluster !== undefined) answers.push(cluster);
        } catch (failure) {
          if (signal.aborted) return;
          failures.set(address, failure as Error);
          count();
        }
        if (leader()) done(undefined);
      });
      void Promise.all(asked).then(done);
    });
    if (leader()) return leader();
    if (answers.length === 0) throw [...failures.values()][0] ?? new Error('no answer');
    const named = [...new Set(answers)].filter(Boolean);
    if (named.length > 1) throw new Error('its addresses are of different clusters');
    return this.cluster ? '' : named.join('');
  }

  async #ask(url: string, signal: AbortSignal, only?: string): Promise<string | undefined> {
    const { status, headers } = await exchange(`${url}/readyz`, this.#headers, undefined, signal, undefined, only);
    return headers[CLUSTER_HEADER]?.toString() ?? (status < 500 ? '' : undefined);
  }
}
