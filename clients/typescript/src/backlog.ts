// Keeps the cluster told of the live writes that have no outcome yet: their names, or else the age of the oldest.
import type { Encoded } from './json.js';
import { DUE_MS, Names } from './names.js';
import { OwnWrites, type Wait } from './ownWrites.js';
import type { Route } from './route.js';
import { Words } from './words.js';

const TELL_EVERY_MS = 50;

export class Backlog {
  readonly own: OwnWrites;
  readonly #names: Names;
  readonly #words: Words;
  #timer: NodeJS.Timeout | undefined;

  constructor(route: Route) {
    this.own = new OwnWrites(route.name);
    this.#names = new Names(route, this.own);
    this.#words = new Words(route);
  }

  add(write: Encoded, triedAt: number): Wait {
    this.#names.onWrite();
    this.#timer ??= setInterval(() => this.#tick(), TELL_EVERY_MS).unref();
    return this.own.add(write, triedAt);
  }

  remove(wait: Wait, snapshot = 0): void {
    this.own.remove(wait, snapshot);
  }

  #tick(): void {
    const dueAt = performance.now() - DUE_MS;
    this.#names.offer([...this.own.waits].filter(([triedAt]) => triedAt <= dueAt).map(([, alike]) => alike));
    this.#words.tell(performance.now() - this.own.since);
    if (this.own.waits.size === 0 && this.#words.areWithdrawn) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }
}
