// The live writes that were given up. Perhaps only a node that nobody hears has seen them, so they stay counted.
import type { Backlog } from './backlog.js';
import { parse, type Encoded } from './json.js';
import type { Counter, Write } from './messages.js';
import type { Wait } from './ownWrites.js';

/** As long as a node counts a write that nobody tries again. */
const LAPSE_MS = 10_000;

interface Effects {
  readonly epoch: Counter;
  readonly seq: Counter;
  names: string[];
}

interface Loss extends Effects {
  readonly id: string;
  readonly wait: Wait;
}

/** Takes each out of the backlog when later writes have made it good, or it lapses. A node may take it over before. */
export class Losses {
  readonly #backlog: Backlog;
  readonly #byObject = new Map<string, Set<Loss>>();

  constructor(backlog: Backlog) {
    this.#backlog = backlog;
  }

  add(wait: Wait): void {
    wait.givenUpAt = performance.now();
    const loss = { ...effectsOf(wait.write), id: wait.write.id, wait };
    this.#byObject.set(loss.id, (this.#byObject.get(loss.id) ?? new Set<Loss>()).add(loss));
    setTimeout(() => this.#end(loss, 0), LAPSE_MS).unref();
  }

  onSettled(write: Encoded, snapshot: number): void {
    const losses = this.#byObject.get(write.id);
    if (!losses) return;
    const { epoch, seq, names } = effectsOf(write);
    for (const loss of losses) {
      if (epoch > loss.epoch || (epoch >= loss.epoch && seq >= loss.seq)) {
        loss.names = loss.names.filter((name) => !names.includes(name));
      }
      if (loss.names.length === 0) this.#end(loss, snapshot);
    }
  }

  #end(loss: Loss, snapshot: number): void {
    const losses = this.#byObject.get(loss.id);
    if (!losses?.delete(loss)) return;
    if (losses.size === 0) this.#byObject.delete(loss.id);
    this.#backlog.remove(loss.wait, snapshot);
  }
}

/** A mark is made good only by its like, which has a new key if it is a claim or release. */
function effectsOf({ line }: Encoded): Effects {
  const write = parse(line) as Write;
  if (write.op !== 'update' && write.op !== 'remove') {
    return { epoch: 0, seq: 0, names: [JSON.stringify({ ...(JSON.parse(line) as Write), key: undefined })] };
  }
  const others =
    write.op === 'remove' ? ['tags', 'fields', 'marks'] : (['tags', 'fields'] as const).filter((name) => write[name]);
  return { epoch: write.epoch ?? 0, seq: write.seq, names: ['place', ...others] };
}
