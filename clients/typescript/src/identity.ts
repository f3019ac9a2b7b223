// The one cluster that a client uses in its life, since another may come to run at one of its addresses.
import type { IncomingHttpHeaders } from 'node:http';
import type { Address } from './addresses.js';

export const CLUSTER_HEADER = 'starling-cluster';

/**
 * It is the cluster whose id was given, or else the one that the addresses name at the start, where they must agree.
 * The start lasts until a second address has spoken, because the only one that was up may be the stranger's.
 */
export class Identity {
  /** Empty while it is not known. */
  cluster: string;
  isCertain: boolean;
  /** Why no request may be sent, if so. */
  conflict = '';
  readonly #named = new WeakMap<Address, string>();

  constructor(given = '') {
    this.cluster = given.trim().toLowerCase().replace(/^0+/, '');
    if (given.trim() && !/^[0-9a-f]{1,16}$/.test(this.cluster)) {
      throw new TypeError(
        `A cluster's id has up to 16 hexadecimal digits, as 'starling status' shows it, not '${given}'.`,
      );
    }
    this.isCertain = Boolean(this.cluster);
  }

  get headers(): Record<string, string> {
    return this.cluster ? { [CLUSTER_HEADER]: this.cluster } : {};
  }

  /** Whether a reply says that it comes from a node that the client may use. */
  isOwn(headers: IncomingHttpHeaders): boolean {
    return CLUSTER_HEADER in headers && (!this.cluster || headers[CLUSTER_HEADER] === this.cluster);
  }

  onReply(address: Address, headers: IncomingHttpHeaders): void {
    const named = headers[CLUSTER_HEADER]?.toString();
    if (!named || named === this.#named.get(address)) return;
    this.#named.set(address, named);
    if (this.isOwn(headers)) return;
    process.emitWarning(`${address} is of the cluster ${named}, and this client uses no other than ${this.cluster}.`);
  }

  settle(addresses: readonly Address[]): void {
    if (this.isCertain) return;
    const speakers = addresses.filter((each) => this.#named.has(each));
    const clusters = new Set([this.cluster, ...speakers.map((each) => this.#named.get(each))].filter(Boolean));
    if (clusters.size > 1) {
      const named = speakers.map((each) => `${each} (${this.#named.get(each)})`).join(', ');
      this.conflict = `the servers are of different clusters: ${named}. Give those of one, or the id of yours`;
    } else {
      [this.cluster, this.conflict] = [[...clusters].join(''), ''];
      this.isCertain = speakers.length > 1 || speakers.length === addresses.length;
    }
  }
}
