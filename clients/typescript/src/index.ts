/** A client for Starling. Operations and queries are the JSON of the HTTP interface. */
export { Starling, type Options } from './client.js';
export type { Events, Fence, FenceEvent, FenceOp, FenceResult } from './fences.js';
export type { ListedWatch, WatchList } from './listing.js';
export { StarlingError } from './messages.js';
export type {
  Center,
  Counter,
  Filter,
  Mark,
  Member,
  Query,
  Remove,
  Result,
  Road,
  StaleCause,
  Update,
  Write,
  WriteResult,
} from './messages.js';
export type { Space, SpaceLimits } from './spaces.js';
export type { Watch } from './watch.js';
