// Which cluster the client means, since another may come to run at one of its addresses.
import { setMaxListeners } from 'node:events';
import { exchange } from './http.js';

export const CLUSTER_HEADER = 'starling-cluster';
const LONG_MS = 4000;

/** Asks all servers at the start, and whenever one turns out to be of another cluster. */
export class Identity {
  /** Undefined while it is not known. Empty if there is one address, or the servers name none. */
  cluster: string | undefined;
  trouble = '';
  readonly #urls: readonly string[];
  readonly #headers: Record<string, string>;
  #patienceMs: number;
  #survey: Promise<void> | undefined;
  #isUnsure: boolean;

  constructor(urls: readonly string[], headers: Record<string, string>, patienceMs: number) {
    this.#urls = urls;
    this.#headers = headers;
    this.#patienceMs = patienceMs;
    this.#isUnsure = urls.length > 1;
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

  async #askAll(): Promise<void> {
    const answers: string[] = [];
    let failure = '';
    const abort = new AbortController();
    setMaxListeners(0, abort.signal);
    const timer = setTimeout(() => abort.abort(), this.#patienceMs);
    await Promise.all(
      this.#urls.map(async (url) => {
        const cluster = await this.#ask(url, abort.signal).catch((error: Error) => {
          failure ||= ` (${url}: ${error.message})`;
          return undefined;
        });
        if (cluster === undefined) return;
        answers.push(cluster);
        if (cluster && answers.filter((each) => each === cluster).length > this.#urls.length / 2) {
          this.#take(cluster);
          abort.abort();
        }
      }),
    );
    clearTimeout(timer);
    // The servers may just be far away.
    if (answers.length === 0 && abort.signal.aborted && this.#patienceMs <= LONG_MS) this.#patienceMs *= 2;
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

  async #ask(url: string, signal: AbortSignal): Promise<string | undefined> {
    const { status, headers } = await exchange(`${url}/readyz`, this.#headers, undefined, signal);
    return headers[CLUSTER_HEADER]?.toString() ?? (status < 500 ? '' : undefined);
  }
}
