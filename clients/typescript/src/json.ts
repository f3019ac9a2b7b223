// JSON beyond JavaScript's own, which rounds a long sequence number and reads no more than a string holds.
import type { Write } from './messages.js';

const COUNTERS = ['seq', 'epoch'];
const PIECE_BYTES = 1 << 20;

/** What stands between two objects of a result. No string can hold it, since its quotes would be escaped. */
const SEAM = '},{"id":';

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

/** As `parse`. A large result's objects are read a piece at a time. */
export function parseBytes<Value>(bytes: Buffer): Value {
  const commaFrom = (at: number): number => bytes.indexOf(SEAM, at) + 1;
  const first = bytes.length > PIECE_BYTES ? commaFrom(0) : 0;
  if (!bytes.subarray(0, first).includes('"objects":[')) return parse(bytes.toString());
  const last = bytes.lastIndexOf(SEAM) + 1;
  const ends = parse<{ objects: object[] }>(bytes.toString('utf8', 0, first) + bytes.toString('utf8', last));
  const objects = ends.objects.slice(0, 1);
  for (let from = first, to; from < last; from = to) {
    to = commaFrom(from + PIECE_BYTES) || last;
    for (const object of parse<object[]>(`[${bytes.toString('utf8', from + 1, to)}]`)) objects.push(object);
  }
  return { ...ends, objects: objects.concat(ends.objects.slice(1)) } as Value;
}

/** A write as it was at its call, whatever the caller does with its own object afterwards. */
export interface Encoded extends Pick<Write, 'op' | 'id'> {
  readonly line: string;
  /** False for a plain report or a removal, which a present object takes while memory is full. */
  readonly needsRoom: boolean;
}

export function encode(write: Write): Encoded {
  const needsRoom = write.op === 'mark' || (write.op === 'update' && Boolean(write.tags ?? write.fields));
  return { op: write.op, id: write.id, line: stringify(write), needsRoom };
}

function stringify(write: Write): string {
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
  // In a mark, that null would drop the field.
  for (const [name, value] of Object.entries(('fields' in write && write.fields) || {})) {
    if (typeof value === 'number' && !Number.isFinite(value)) return `fields.${name} is ${value}`;
  }
  return undefined;
}
