// The addresses that the given servers stand for. Each is judged by itself, so the order of DNS does not matter.
import dns from 'node:dns';
import { isIP } from 'node:net';

/** One IP address of a server. Requests and TLS still use the name in the URL. */
export class Address {
  /** @param ip undefined for a name that has never been found, which each connection then looks up by itself */
  constructor(
    readonly url: string,
    readonly ip: string | undefined,
  ) {}

  get family(): number {
    return isIP(this.ip ?? '');
  }

  /** As IP:PORT. A node whose own it is knows that no proxy can have made a copy of the request. */
  get dialed(): string {
    const { port, protocol } = new URL(this.url);
    return `${this.family === 6 ? `[${this.ip}]` : (this.ip ?? '')}:${port || (protocol === 'https:' ? 443 : 80)}`;
  }

  toString(): string {
    return this.ip && this.ip !== hostOf(this.url) ? `${this.url} at ${this.ip}` : this.url;
  }
}

export class Addresses {
  readonly urls: readonly string[];
  /** In the order of their turns. Each server has at least one. */
  queue: Address[];
  readonly #lookups = new Map<string, Promise<void>>();

  constructor(servers: readonly string[]) {
    if (servers.length === 0) throw new TypeError('Give at least one server, as HOST:PORT or a URL.');
    const urls = servers.map((server) => new URL(server.includes('://') ? server : `http://${server.trim()}`));
    this.urls = [...new Set(urls.map(({ href }) => href.replace(/\/$/, '')))];
    this.queue = shuffled(this.urls.map((url) => new Address(url, isIP(hostOf(url)) ? hostOf(url) : undefined)));
  }

  /** Looks the names up. An answer that takes longer counts when it comes. */
  async refresh(ms: number): Promise<void> {
    const lookups = this.urls
      .filter((url) => !isIP(hostOf(url)))
      .map((url) => this.#lookups.get(url) ?? this.#lookUp(url));
    let timer: NodeJS.Timeout | undefined;
    await Promise.race([Promise.all(lookups), new Promise((late) => (timer = setTimeout(late, ms)))]);
    clearTimeout(timer);
  }

  /** Of the servers. Each needs half of its IPv4 or of its IPv6 addresses, since it may listen on one kind. */
  areHalf(some: ReadonlySet<Address>): boolean {
    const speakers = [...some].filter(({ url, family }) => {
      const kind = this.queue.filter((each) => each.url === url && each.family === family);
      return 2 * kind.filter((each) => some.has(each)).length >= kind.length;
    });
    return 2 * new Set(speakers.map(({ url }) => url)).size >= this.urls.length;
  }

  putLast(isLast: (address: Address) => boolean): void {
    this.queue.sort((one, other) => Number(isLast(one)) - Number(isLast(other)));
  }

  /** A name that is not found keeps the addresses that it had. */
  #lookUp(url: string): Promise<void> {
    const lookup = new Promise<void>((done) => {
      dns.lookup(hostOf(url), { all: true }, (failure, answer) => {
        if (!failure && answer.length > 0) this.#replace(url, new Set(answer.map(({ address }) => address)));
        done();
      });
    }).finally(() => this.#lookups.delete(url));
    this.#lookups.set(url, lookup);
    return lookup;
  }

  #replace(url: string, ips: Set<string | undefined>): void {
    const kept = this.queue.filter((each) => each.url !== url || ips.delete(each.ip));
    this.queue = [...shuffled([...ips].map((ip) => new Address(url, ip))), ...kept];
  }
}

export function shuffled<Item>(items: Item[]): Item[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((one, other) => one.rank - other.rank)
    .map(({ item }) => item);
}

function hostOf(url: string): string {
  return new URL(url).hostname.replace(/^\[|\]$/g, '');
}
