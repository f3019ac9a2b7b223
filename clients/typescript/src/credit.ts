// Holds writes back that the cluster could only refuse.
import { WRITES_IN_A_REQUEST } from './order.js';

export interface Ticket {
  /** They tell the node how long the writes were held back, which counts towards staleness. */
  readonly headers: Record<string, string>;
  /** What the reply has granted, or 0. */
  creditMs: number;
}

/** A node grants credit as a time. The window lets as many writes be unanswered as are answered in that time. */
export class Window {
  readonly #waiting = new Set<{ writes: number; start(open: number): void }>();
  #open = 0;
  /** Until a node has granted any, nothing is held back. */
  #earned?: number;

  async inRoom<Reply>(writes: number, send: (ticket: Ticket) => Promise<Reply>): Promise<Reply> {
    const queuedAt = performance.now();
    const turn = new Promise<number>((start) => this.#waiting.add({ writes, start }));
    this.#admit();
    const isHeld = this.#waiting.size > 0;
    const openThen = await turn;
    try {
      const sentAt = performance.now();
      const ticket: Ticket = {
        headers: isHeld ? { 'starling-held': `${Math.round(sentAt - queuedAt)}` } : {},
        creditMs: 0,
      };
      const reply = await send(ticket);
      if (ticket.creditMs > 0) {
        const tookMs = Math.max(performance.now() - sentAt, 1);
        // A quick answer may be to a sender who had little to send, so only a late one shrinks the window.
        const kept = tookMs > ticket.creditMs ? 0 : (this.#earned ?? 0);
        this.#earned = Math.max((openThen * ticket.creditMs) / tookMs, kept);
      }
      return reply;
    } finally {
      this.#open -= writes;
      this.#admit();
    }
  }

  #admit(): void {
    for (const next of this.#waiting) {
      if (this.#open >= WRITES_IN_A_REQUEST + (this.#earned ?? Infinity)) return;
      this.#waiting.delete(next);
      this.#open += next.writes;
      next.start(this.#open);
    }
  }
}
