// Stamps writes with the cluster's time, so that a node can tell how long one was on its way, as in a balancer.
import type { Reply } from './visit.js';

const UNTIMED = '-1';

/** The cluster's time as replies have told it, plus what has passed here since. */
export class ClusterClock {
  #aheadMs: number | undefined;

  /** The node read its clock at some moment between the request and the reply. */
  onReply({ headers, askedAt, heardAt }: Reply): void {
    const told = Number(headers['starling-time']);
    if (told > 0) this.#aheadMs = Math.min(Math.max(this.#aheadMs ?? -Infinity, told - heardAt), told - askedAt);
  }

  /** The headers of an attempt that leaves now. It is stamped with `meantAt`, if that is earlier. */
  stamp(validMs: number, meantAt = Infinity): Record<string, string> {
    if (this.#aheadMs === undefined) return { 'starling-sent': UNTIMED };
    const now = performance.now();
    const [sent, leaves] = [Math.floor(Math.min(now, meantAt) + this.#aheadMs), Math.floor(now + this.#aheadMs)];
    return { 'starling-sent': String(sent), 'starling-deadline': String(leaves + Math.floor(validMs)) };
  }
}
