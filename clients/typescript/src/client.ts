// The client's calls.
import { randomUUID } from 'node:crypto';
import { Backlog } from './backlog.js';
import { Events, change, parseLines, type Fence, type FenceOp, type FenceResult } from './fences.js';
import { parseBytes } from './json.js';
import type { WatchList } from './listing.js';
import { StarlingError, Unanswered, Unsent, toMember } from './messages.js';
import type { Filter, Mark, Member, Query, Result, SentMember, SentResult, Write, WriteResult } from './messages.js';
import { Nodes } from './nodes.js';
import { withReleaseKey } from './order.js';
import { Route } from './route.js';
import { pathOf, type Space, type SpaceLimits, type SpaceList } from './spaces.js';
import { Stream } from './stream.js';
import { Turns } from './turns.js';
import type { Watch } from './watch.js';

export interface Options {
  /** The only cluster that it may use. Default: the one that it finds at its start. */
  clusterId?: string;
  token?: string;
  /** Where it works. A token that names its space needs none, and only an admin's allows another. */
  space?: string;
  /** What operators see as the caller of its queries, and others as the sender of its late writes. */
  name?: string;
  /** The silence after which a request or the stream goes to the next server. Default: 1000. */
  patienceMs?: number;
  /** For how long a call starts new attempts. Default: 10000. */
  retryForMs?: number;
}

/** Make one for a process. */
export class Starling {
  readonly #nodes: Nodes;
  readonly #stream: Stream;
  readonly #backlog: Backlog;
  readonly #turns: Turns;

  /** @param servers nodes or balancers, each as HOST:PORT or a URL */
  constructor(servers: readonly string[], options: Options = {}) {
    const { clusterId, token, space, name, patienceMs = 1000, retryForMs = 10_000 } = options;
    this.#nodes = new Nodes(new Route(servers, clusterId, token, patienceMs, space, name), patienceMs, retryForMs);
    this.#backlog = new Backlog(this.#nodes.route);
    this.#stream = new Stream(this.#nodes, this.#backlog.own);
    this.#turns = new Turns(this.#nodes, this.#backlog);
  }

  /** Ends the standing queries. */
  close(): void {
    this.#stream.close();
  }

  /**
   * Gives each write's outcome, after any retries. `refused` means that no attempt can have applied.
   * `live: false` is for a file's load, whose waits then make nobody's results stale.
   */
  async write(writes: readonly Write[], { live = true } = {}): Promise<WriteResult[]> {
    return this.#turns.write(writes.map(withReleaseKey), live);
  }

  /** Of the holders who want this mark on an object that is there and matches, one gets `applied`. */
  claim(id: string, mark: string, holder: string, ttlSeconds: number, condition: Filter = {}): Promise<WriteResult> {
    return this.#mark({ op: 'mark', id, add: [mark], holder, ttlSeconds, if: condition, key: randomUUID() });
  }

  /** `conflict` means that the claim is lost. */
  renew(id: string, mark: string, holder: string, ttlSeconds: number): Promise<WriteResult> {
    return this.#mark({ op: 'mark', id, add: [mark], holder, ttlSeconds, renew: true });
  }

  /** Leaves another holder's mark alone. */
  release(id: string, mark: string, holder: string): Promise<WriteResult> {
    return this.#mark({ op: 'mark', id, drop: [mark], holder });
  }

  async query(query: Query): Promise<Result> {
    const [reply, askedAt] = await this.#ask('/v1/query', JSON.stringify(query));
    return this.#toResult(parseBytes(reply!), askedAt);
  }

  /** Answers up to 10,000 queries at one snapshot, in their order. A bad one has its error in its place. */
  async queryAll(queries: readonly Query[]): Promise<(Result | StarlingError)[]> {
    if (queries.length === 0) return [];
    const [reply, askedAt] = await this.#ask('/v1/queries', queries.map((query) => JSON.stringify(query)).join('\n'));
    const answers = parseLines<SentResult | { error: string }>(reply!.toString());
    return answers.map((answer) =>
      'error' in answer ? new StarlingError(answer.error) : this.#toResult(answer, askedAt),
    );
  }

  /** Undefined if the object is absent. With `absent`, one that has expired is given at its last place. */
  async get(id: string, { absent = false } = {}): Promise<Member | undefined> {
    if (id === '.' || id === '..') throw new StarlingError(`A URL takes '${id}' for a folder. Use a query by id.`);
    const path = `/v1/objects/${encodeURIComponent(id)}${absent ? '?absent=true' : ''}`;
    const answer = await this.#read<SentMember & { snapshot: number }>(path);
    if (!answer) return undefined;
    const { snapshot, ...sent } = answer;
    return toMember(sent, snapshot);
  }

  /**
   * Starts a standing query. With `moves`, an area also tells of its members' new positions, tags and marks.
   * Operators see it under its `name`, to which the client adds a number, so several may have the same.
   */
  watch(query: Query, { moves = false, name = '' } = {}): Watch {
    return this.#stream.watch(query, moves, name);
  }

  /** Puts and deletes stored fences, and gives each outcome after any retries. */
  changeFences(ops: readonly FenceOp[]): Promise<FenceResult[]> {
    return change(this.#nodes, ops);
  }

  /** All stored fences, by name. */
  async fences(): Promise<Fence[]> {
    return parseLines((await this.#fetch('/v1/fences'))!.toString());
  }

  /** Those whose shape holds the place, by name, whatever their filters. */
  async fencesAt(lon: number, lat: number): Promise<Fence[]> {
    const place = new URLSearchParams({ lon: `${lon}`, lat: `${lat}` });
    return parseLines((await this.#fetch(`/v1/fences?${place}`))!.toString());
  }

  /** Who is inside, in order of arrival and each with `entered`. Undefined if there is no such fence. */
  async members(fence: string): Promise<Result | undefined> {
    const [reply, askedAt] = await this.#ask(`/v1/fences/${encodeURIComponent(fence)}/members`);
    return reply && this.#toResult(parseBytes(reply), askedAt);
  }

  /** For `for await`. It begins after a cursor, at 'now', or else with the oldest event that is kept. */
  events(channel: string, after?: string): Events {
    return new Events(this.#nodes, channel, after);
  }

  /** The space's standing queries, of all callers, dearest first. This and the next need an admin. */
  async listWatches(limit = 20): Promise<WatchList> {
    return (await this.#read<WatchList>(`/v1/watches?limit=${limit}`))!;
  }

  /** Ends one by its id in that list, if it is still there. */
  async endWatch(id: string): Promise<void> {
    await this.#fetch(`/v1/watches/${encodeURIComponent(id)}`, undefined, 'DELETE');
  }

  /** All spaces by name, with their use. This and the next two need an admin token without a space. */
  async spaces(): Promise<Space[]> {
    return (await this.#spaces()).spaces;
  }

  /** Makes a space, or replaces all its limits. */
  async putSpace(name: string, limits: SpaceLimits = {}): Promise<Space> {
    const body = { ...limits };
    const { version } = await this.#spaces();
    return (await this.#read<Space>(pathOf(name, { seen: version }), body, 'PUT'))!;
  }

  /** Removes a space with all its data, if there is one. */
  async deleteSpace(name: string): Promise<void> {
    const { spaces, version: seen } = await this.#spaces();
    const found = spaces.find((space) => space.name === name);
    // An absent one is deleted too, since a put of it may be on its way.
    await this.#fetch(pathOf(name, { seen, made: found?.made }), undefined, 'DELETE');
  }

  async #spaces(): Promise<SpaceList> {
    return (await this.#read<SpaceList>('/v1/spaces'))!;
  }

  async #mark(mark: Mark): Promise<WriteResult> {
    const result = (await this.write([mark]))[0]!;
    if (result.outcome === 'invalid') throw new StarlingError(result.error);
    return result;
  }

  async #read<Answer>(path: string, body?: object, method?: string): Promise<Answer | undefined> {
    const reply = await this.#fetch(path, body && JSON.stringify(body), method);
    return reply === undefined ? undefined : parseBytes(reply);
  }

  async #fetch(path: string, body?: string, method?: string): Promise<Buffer | undefined> {
    return (await this.#ask(path, body, method))[0];
  }

  /** Also returns when the attempt left that was answered. */
  async #ask(path: string, body?: string, method?: string): Promise<[Buffer | undefined, number]> {
    let cause: Unanswered | undefined;
    for await (const attempt of this.#nodes.attempts()) {
      try {
        return [await this.#nodes.request(path, body, attempt, method), attempt.askedAt!];
      } catch (failure) {
        if (!(failure instanceof Unanswered)) throw failure;
        if (!cause || !(failure instanceof Unsent)) cause = failure;
      }
    }
    throw new StarlingError(`No node answered. The last was ${cause?.message}`, { cause });
  }

  #toResult(answer: SentResult, askedAt: number): Result {
    const { snapshot, staleBecause, objects = [], count, map, offRoad, center } = answer;
    const members = objects.map((sent) => toMember(sent, snapshot));
    const stale =
      answer.stale || performance.now() >= this.#backlog.own.freshUntil(snapshot, askedAt, answer.missingMs);
    const result = {
      snapshot,
      stale,
      objects: members,
      count: count ?? members.length,
      ...(map && { map }),
      ...(offRoad && { offRoad }),
      ...(center !== undefined && { center }),
    };
    return stale ? { ...result, staleBecause: this.#backlog.own.cause(snapshot, staleBecause, askedAt) } : result;
  }
}
