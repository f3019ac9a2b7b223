// JSON in which a sequence number keeps all its 63 bits. JavaScript's own would round it.
import type { Write } from './messages.js';

const COUNTERS = ['seq', 'epoch'];

/** A `seq` or an `epoch` is a bigint if no number can hold it. */
export function parse<Value>(text: string): Value {
  const marked = text.replace(/"(seq|epoch)":(\d{16,})/g, (field, name, digits) =>
    Number.isSafeInteger(Number(digits)) ? field : `"${name}":["${digits}"]`,
  );
  if (marked.length === text.length) return JSON.parse(text);
  return JSON.parse(marked, (name, value) =>
    COUNTERS.includes(name) && Array.isArray(value) ? BigInt(value[0]) : value,
  );
}

export function stringify(write: Write): string {
  if (!Object.values(write).some((value) => typeof value === 'bigint')) return JSON.stringify(write);
  const marked = JSON.stringify(write, (_, value) => (typeof value === 'bigint' ? [String(value)] : value));
  return marked.replace(/"(seq|epoch)":\["(-?\d+)"\]/g, '"$1":$2');
}

/** Why JSON would not carry what the caller meant, if so. */
export function faultOf(write: Write): string | undefined {
  for (const [name, value] of Object.entries(write)) {
    if (typeof value !== 'number') continue;
    if (COUNTERS.includes(name) && value > Number.MAX_SAFE_INTEGER) {
      return `${name} ${value} is too large for a number to be exact; give it as a bigint`;
    }
    // It would go as null. For speed and heading that means absent, as a device's NaN does.
    if (!Number.isFinite(value) && name !== 'speed' && name !== 'heading') return `${name} is ${value}`;
  }
  return undefined;
}
