// Which of a name's addresses a new connection goes to.
import dns, { type LookupAddress } from 'node:dns';
import { isIP, type LookupFunction } from 'node:net';

/** Whether its host is a name, which may have several addresses. */
export function hasName(url: string): boolean {
  return !isIP(new URL(url).hostname.replace(/^\[|\]$/g, ''));
}

export function addressesOf(url: string, signal: AbortSignal): Promise<LookupAddress[]> {
  return new Promise((resolve, reject) => {
    signal.addEventListener('abort', () => reject(new Error('no answer')));
    dns.lookup(new URL(url).hostname, { all: true }, (failure, found) => (failure ? reject(failure) : resolve(found)));
  });
}

/** Gives each address its turn. Node would stay with the first that accepts, as a frozen or cut-off node still does. */
export function lookupInTurns(): LookupFunction {
  /** For each name, the addresses that have had a turn, the latest last. */
  const turns = new Map<string, string[]>();
  return (name, options, done) =>
    dns.lookup(name, { ...options, all: true }, (failure, found) => {
      if (failure) return done(failure, []);
      const used = (turns.get(name) ?? []).filter((each) => found.some(({ address }) => address === each));
      const ordered = found.toSorted((one, other) => used.indexOf(one.address) - used.indexOf(other.address));
      const { address, family } = ordered[0]!;
      turns.set(name, [...used.filter((each) => each !== address), address]);
      if (options.all) done(null, ordered);
      else done(null, address, family);
    });
}
