// What goes to a node and what comes back. docs/openapi.yaml gives each field's meaning.

/** A request was rejected, or no node answered in time. */
export class StarlingError extends Error {
  override name = 'StarlingError';
}

/** A node failed a request, which may still take effect. */
export class Unanswered extends Error {}

/** A request did not leave the client. */
export class Unsent extends Unanswered {}

/** A sequence number or an epoch. It is a bigint from 2^53 on, where numbers are not exact. */
export type Counter = number | bigint;

export interface Filter {
  all?: string[];
  any?: string[];
  none?: string[];
  /** By field. Both bounds are inclusive. */
  where?: Record<string, { min?: number; max?: number }>;
  /** Not in a fence. */
  maxAgeSeconds?: number;
}

export interface Update {
  op: 'update';
  id: string;
  seq: Counter;
  lon: number;
  lat: number;
  epoch?: Counter;
  speed?: number | null;
  heading?: number | null;
  tags?: string[];
  fields?: Record<string, number>;
  ttlSeconds?: number;
  fixTime?: number;
}

export interface Remove {
  op: 'remove';
  id: string;
  seq: Counter;
  epoch?: Counter;
}

export interface Mark {
  op: 'mark';
  id: string;
  key?: string;
  add?: string[];
  drop?: string[];
  if?: Filter;
  ttlSeconds?: number;
  holder?: string;
  renew?: boolean;
  /** Null drops one. */
  fields?: Record<string, number | null>;
}

export type Write = Update | Remove | Mark;

export interface WriteResult {
  id: string | null;
  outcome: 'applied' | 'duplicate' | 'superseded' | 'conflict' | 'invalid' | 'refused' | 'unknown';
  snapshot?: number;
  epoch?: Counter;
  seq?: Counter;
  expires?: number;
  /** The report had expired when it applied, so the object is absent. */
  expired?: boolean;
  /** For `unknown`, the last snapshot at which any attempt may apply, if that is known. */
  until?: number;
  reason?: 'absent' | 'filter' | 'holder' | 'forgotten';
  error?: string;
  retryAfterMs?: number;
  laterMayFit?: true;
  olderThanSpace?: true;
}

/** Ranks a one-shot query by the cheapest way to its place on this map, up to `max` seconds or metres. */
export interface Road {
  map: string;
  by?: 'seconds' | 'meters';
  max: number;
}

/** A place, or the id of the object that is the centre. */
type Around = { lon: number; lat: number } | { of: string };

export interface Center {
  seq: Counter;
  epoch?: Counter;
  lon: number;
  lat: number;
}

export type Query = (
  | { nearest: Around & { k: number; maxMeters?: number; road?: Road }; within?: object }
  | { circle: Around & { meters: number }; count?: boolean; sampleOneIn?: number }
  | { within: object; count?: boolean; sampleOneIn?: number }
  | { ids: string[] }
) & { filter?: Filter; exclude?: string[]; aheadSeconds?: number; include?: ('fields' | 'speed' | 'heading')[] };

export interface Member {
  id: string;
  seq: Counter;
  lon: number;
  lat: number;
  tags: string[];
  /** In milliseconds since 1970. It stands for `ageMs`, which would grow wrong while a member is kept. */
  fixTime: number;
  epoch?: Counter;
  marks?: string[];
  meters?: number;
  roadSeconds?: number;
  roadMeters?: number;
  fields?: Record<string, number>;
  speed?: number;
  heading?: number;
  speedClass?: number;
  /** For a fence's member: the `time` of its `enter`. */
  entered?: number;
  absent?: 'expired';
  expires?: number;
  markExpires?: Record<string, number>;
  markHolders?: Record<string, string>;
  markFields?: string[];
}

export interface StaleCause {
  /** The causes include write, source, late, costly and cutOff. */
  readonly cause: string;
  readonly sender?: string;
  readonly id?: string;
}

/** Exact for its snapshot. If stale, that may be over 500 ms behind. A query for a count has no objects. */
export interface Result {
  readonly snapshot: number;
  readonly stale: boolean;
  readonly objects: readonly Member[];
  readonly count: number;
  /** For a query by road, the hash of the map that it is exact for. */
  readonly map?: string;
  /** Its place is too far from any road to have objects. */
  readonly offRoad?: true;
  /** For a query with `of`, the report that it is exact for. Null while that object is absent. */
  readonly center?: Center | null;
  /** Set if it is stale. */
  readonly staleBecause?: StaleCause;
}

export type SentMember = Omit<Member, 'fixTime'> & { ageMs: number };

export interface SentResult {
  missingMs?: number;
  snapshot: number;
  stale: boolean;
  staleBecause?: StaleCause;
  objects?: SentMember[];
  entered?: SentMember[];
  moved?: SentMember[];
  left?: string[];
  count?: number;
  map?: string;
  offRoad?: true;
  center?: Center | null;
}

export function toMember({ ageMs, ...fields }: SentMember, snapshot: number): Member {
  return Object.assign(fields, { fixTime: Math.floor(snapshot / 1000) - ageMs });
}

export function isUnsettled({ outcome }: WriteResult): boolean {
  return outcome === 'refused' || outcome === 'unknown';
}
