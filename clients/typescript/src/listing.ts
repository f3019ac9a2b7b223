import type { Query, StaleCause } from './messages.js';

export interface ListedWatch {
  id: string;
  name: string;
  caller: string;
  gateway: string;
  state: 'starting' | 'fresh' | 'stale';
  staleBecause?: StaleCause;
  cores: number;
  definition: Query;
  abridged?: true;
}

export interface WatchList {
  total: number;
  /** The queries of these gateways are missing, from the total too. */
  unanswered?: string[];
  watches: ListedWatch[];
}
