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

  /** The headers of an attempt that leaves now. */
  stamp(validMs: number): Record<string, string> {
    if (this.#aheadMs === undefined) return { 'starling-sent': UNTIMED };
    const sent = Math.floor(performance.now() + this.#aheadMs);
    return { 'starling-sent': String(sent), 'starling-deadline': String(sent + Math.floor(validMs)) };
  }
}
