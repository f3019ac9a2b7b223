// The client against a mock node that fails in each way.
import assert from 'node:assert/strict';
import { EventEmitter, once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

const MARK = { op: 'mark', id: 'car', add: ['a'], key: '1' };
const PLAIN = { op: 'update', id: 'car', seq: 2, lon: 0, lat: 0 };
const TAGGED = { ...PLAIN, seq: 1, tags: [] };
const TURNS = Array.from({ length: 1000 }, (_, n) => ({ ...(n % 2 ? PLAIN : TAGGED), seq: n + 1 }));
const REMOVAL = { op: 'remove', id: 'car', seq: 1 };
const FLAPS = Array.from({ length: 996 }, (_, n) => ({ ...[REMOVAL, TAGGED, PLAIN][n % 3], seq: n + 3 }));
const NO_ROOM = { outcome: 'refused', retryAfterMs: 1000, laterMayFit: true };
let replies = [];
let requests = [];

const server = createServer(async (request, reply) => {
  if (request.url.includes('/v1/waiting')) return reply.end();
  if (request.url.endsWith('/readyz'))
    return reply.writeHead(200, { 'Starling-Cluster': 'c1', 'Starling-Time': 7e12 }).end();
  requests.push({
    path: request.url,
    headers: request.headers,
    writes: (await text(request)).split('\n').map((line) => JSON.parse(line)),
  });
  const outcomes = replies.length > 0 ? replies.shift() : ['refused'];
  reply.writeHead(outcomes ? 200 : 502);
  reply.end(
    outcomes
      ?.map((outcome) => `${JSON.stringify({ id: 'car', ...(outcome.outcome ? outcome : { outcome }) })}\n`)
      .join(''),
  );
}).listen(0, '127.0.0.1');
const sockets = new WebSocketServer({ server });
await once(server, 'listening');
const nodes = ['a', 'b'].map((node) => `http://127.0.0.1:${server.address().port}/${node}`);
const starling = new Starling(nodes, { patienceMs: 60_000, retryForMs: 1000 });
after(() => {
  starling.close();
  server.close();
});

const outcomesAt = async (client, writes) => (await client.write(writes)).map(({ outcome }) => outcome);
const outcomes = (...writes) => outcomesAt(starling, writes);

/** A client for which time passes only with each request, so that a slow machine takes no attempt from it. */
function unhurried(context) {
  const start = performance.now();
  context.mock.method(performance, 'now', () => start + 250 * requests.length);
  return new Starling(nodes, { patienceMs: 60_000, retryForMs: 1000 });
}

test('refused is said only if no attempt can have applied', async () => {
  const mark = { ...MARK, id: 'van' }; // It stays in doubt, which would hold up the other tests' car.
  assert.deepEqual(await outcomes(mark), ['refused']);
  replies = [null];
  assert.deepEqual(await outcomes(mark), ['unknown']);
});

test('a write is sent as it was at the call', async (context) => {
  [replies, requests] = [[['refused'], ['applied'], ['applied'], ['applied']], []];
  const [client, car, condition] = [unhurried(context), structuredClone(TAGGED), { all: ['free'] }];
  const calls = [client.write([car])];
  car.seq = 2;
  car.tags.push('free');
  calls.push(client.write([car]), client.claim('car', 'a', 'me', 1, condition));
  car.tags.pop();
  condition.all.pop();
  await Promise.all(calls);
  const sent = requests.flatMap(({ writes }) => writes);
  assert.deepEqual(sent.slice(0, 3), [TAGGED, TAGGED, { ...PLAIN, tags: ['free'] }]);
  assert.deepEqual(sent[3].if, { all: ['free'] });
});

test('until is the latest of all attempts, and only if each has one', async (context) => {
  const client = unhurried(context);
  const [early, late] = [5, 9].map((until) => [{ outcome: 'unknown', until }]);
  for (const [given, until] of [
    [[late, early], 9],
    [[early, ['refused'], late], 9],
    [[null, late]],
    [[late, null, late]],
    [[late, ['superseded']]],
  ]) {
    replies = given;
    assert.equal((await client.write([PLAIN]))[0].until, until);
  }
});

test("each attempt has the cluster's time, and longer to arrive", async () => {
  [replies, requests] = [[...Array(6).fill(['refused']), ['applied']], []];
  await new Starling(nodes, { patienceMs: 20_000, retryForMs: 60_000 }).write([MARK]);
  assert.equal(requests[0].headers['starling-dialed'], `127.0.0.1:${server.address().port}`);
  const sent = requests.map(({ headers }) => Number(headers['starling-sent']));
  assert.ok(7e12 <= sent[0] && sent[0] < sent[6] && sent[6] <= 7e12 + performance.now());
  assert.deepEqual(
    requests.map(({ headers }, n) => headers['starling-deadline'] - sent[n]).slice(4),
    [20_000, 32_000, 64_000],
  );
});

test('no write leaves until the unknown mark before it has an outcome', async (context) => {
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 0 });
  context.after(() => client.close());
  for (const write of [{ op: 'mark', id: 'car', drop: ['a'], key: '2' }, REMOVAL, PLAIN]) {
    [replies, requests] = [[null, null, ['conflict'], ['applied'], ['applied']], []];
    const seen = [];
    for (const each of [MARK, write, write, write]) seen.push(...(await outcomesAt(client, [each])));
    assert.deepEqual(seen, ['unknown', 'refused', 'applied', 'applied']);
    assert.deepEqual(
      requests.flatMap(({ writes }) => writes),
      [MARK, MARK, MARK, write, write],
    );
  }
});

test('if it then finds no room, the next waits until no copy is valid', async (context) => {
  [replies, requests] = [[null, [NO_ROOM], [NO_ROOM], ['applied']], []];
  const real = performance.now.bind(performance);
  context.mock.method(performance, 'now', () => real() + (requests.length > 1 ? 33_000 : 0));
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 60_000 });
  context.after(() => client.close());
  assert.deepEqual(await outcomesAt(client, [MARK, REMOVAL]), ['unknown', 'applied']);
  assert.ok(requests.at(-1).headers['starling-sent'] - requests[0].headers['starling-deadline'] > 5500);
});

test('no unknown mark is sent for longer than its key lasts', async (context) => {
  const start = performance.now();
  let skippedMs;
  // It ends long after the last attempt, so that no copy has to be waited out.
  context.mock.method(performance, 'now', () => start + skippedMs + 200_000 * requests.length);
  for (const retryForMs of [0, 3_600_000]) {
    [replies, requests, skippedMs] = [[['unknown'], ['unknown'], ['unknown'], ['applied']], [], retryForMs];
    const client = new Starling(nodes, { patienceMs: 30_000, retryForMs });
    context.after(() => client.close());
    let [outcome] = await outcomesAt(client, [MARK]);
    while (outcome !== 'applied') [outcome] = await outcomesAt(client, [PLAIN]);
    assert.deepEqual(
      requests.flatMap(({ writes }) => writes),
      [MARK, MARK, MARK, PLAIN],
    );
  }
});

test('a write without room gives way to the next after two attempts', async (context) => {
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 5000 });
  context.after(() => client.close());
  for (const together of [[TAGGED, PLAIN], [MARK]]) {
    const refusal = together.map(() => NO_ROOM);
    [replies, requests] = [[refusal, refusal, ['applied']], []];
    assert.deepEqual(await outcomesAt(client, [together[0], PLAIN]), ['refused', 'applied']);
    assert.deepEqual(
      requests.map(({ writes }) => writes),
      [together, together, [PLAIN]],
    );
  }
});

test('those behind it need only one, so that none pile up', async (context) => {
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 5000 });
  context.after(() => client.close());
  replies = [[NO_ROOM], [NO_ROOM], ['applied'], [NO_ROOM], ['applied']];
  assert.deepEqual(await outcomesAt(client, [MARK, PLAIN, MARK, PLAIN]), ['refused', 'applied', 'refused', 'applied']);
});

test('or later, once the next is made', async (context) => {
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 60_000 });
  context.after(() => client.close());
  [replies, requests] = [[[NO_ROOM], [{ ...NO_ROOM, retryAfterMs: 3000 }], ['applied'], ['applied']], []];
  const large = outcomesAt(client, [TAGGED]);
  while (requests.length < 2) await sleep(100);
  assert.deepEqual([await outcomesAt(client, [PLAIN]), await large], [['applied'], ['refused']]);
});

test('a mark in doubt keeps its time, and so stays out of a space that was made again', async (context) => {
  let now = performance.now();
  context.mock.method(performance, 'now', () => now);
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 0 });
  context.after(() => client.close());
  [replies, requests] = [[null, [{ outcome: 'refused', olderThanSpace: true }], ['applied']], []];
  assert.deepEqual(await outcomesAt(client, [MARK]), ['unknown']);
  now += 5000;
  assert.deepEqual(await outcomesAt(client, [REMOVAL]), ['applied']);
  const [first, repeat, removal] = requests.map(({ headers }) => headers);
  assert.ok(Number(repeat['starling-sent']) <= Number(first['starling-sent']));
  assert.equal(repeat['starling-deadline'], removal['starling-deadline']);
  assert.deepEqual(
    requests.map(({ path }) => path.endsWith('live=false')),
    [false, true, false],
  );
});

test('a mark with an until is waited out, and not repeated', async (context) => {
  const client = new Starling(nodes, { patienceMs: 30_000, retryForMs: 0 });
  context.after(() => client.close());
  [replies, requests] = [[[{ outcome: 'unknown', until: 5 }], ['applied']], []];
  const start = performance.now();
  assert.deepEqual(await outcomesAt(client, [MARK]), ['unknown']);
  assert.deepEqual(await outcomesAt(client, [REMOVAL]), ['applied']);
  assert.ok(performance.now() - start > 2100);
  assert.equal(requests.length, 2);
});

test('an answer is stale once the writes that it may lack are late', async (context) => {
  const node = createServer((request, reply) => {
    const asked = request.headers['starling-missing'] === 'true' && { missingMs: 500 };
    reply.end(JSON.stringify({ snapshot: 1, stale: false, objects: [], ...asked }));
  }).listen(0, '127.0.0.1');
  await once(node, 'listening');
  const client = new Starling([`127.0.0.1:${node.address().port}`], { patienceMs: 30_000 });
  context.after(() => {
    client.close();
    node.close();
  });
  const { stale, staleBecause } = await client.query({ ids: ['car'] });
  assert.deepEqual([stale, staleBecause], [true, { cause: 'late' }]);
});

test('the rest of a short reply goes to the next node', async () => {
  [replies, requests] = [[['applied'], ['applied', 'conflict']], []];
  const marks = ['a', 'b', 'c'].map((id) => ({ ...MARK, id }));
  assert.deepEqual(await outcomes(...marks), ['applied', 'applied', 'conflict']);
  assert.deepEqual(
    requests.map(({ writes }) => writes.length),
    [3, 2],
  );
  assert.notEqual(requests[0].path, requests[1].path);
});

test('a mark goes alone and in its turn', async (context) => {
  [replies, requests] = [[null, ['refused'], ['applied'], Array(4).fill('applied'), ['applied'], ['applied']], []];
  const all = [MARK, PLAIN, TAGGED, TAGGED, PLAIN, MARK, REMOVAL];
  assert.deepEqual(await outcomesAt(unhurried(context), all), Array(7).fill('applied'));
  assert.deepEqual(
    requests.map(({ writes }) => writes),
    [[MARK], [MARK], [MARK], [PLAIN, TAGGED, TAGGED, PLAIN], [MARK], [REMOVAL]],
  );
});

test('reports and removals of any mix share a request, in their order', async () => {
  for (const all of [
    [...TURNS, TAGGED],
    [...TURNS, ...TURNS],
    [...FLAPS, { ...TAGGED, seq: 3000 }, REMOVAL],
  ]) {
    [replies, requests] = [[Array(all.length).fill('applied')], []];
    await outcomes(...all);
    assert.deepEqual(
      requests.map(({ writes }) => writes),
      [all],
    );
  }
});

test('no write is sent behind one that failed', async () => {
  [replies, requests] = [[null], []];
  assert.deepEqual(await outcomes(TAGGED, MARK, PLAIN), ['unknown', 'refused', 'refused']);
  assert.ok(requests.flatMap(({ writes }) => writes).every(({ tags }) => tags));
});

test('overlapping calls wait for a retry, and then share a request', async (context) => {
  [replies, requests] = [[['refused'], null, ['applied'], Array(999).fill('applied')], []];
  const client = unhurried(context);
  const all = await Promise.all(TURNS.map((write) => outcomesAt(client, [write])));
  assert.deepEqual(all.flat(), Array(1000).fill('applied'));
  assert.deepEqual(
    requests.map(({ writes }) => writes),
    [...Array(3).fill(TURNS.slice(0, 1)), TURNS.slice(1)],
  );
});

test('a call waits only for its own objects, and outlives those before it', async (context) => {
  const sent = [];
  const node = new EventEmitter();
  const client = await clientOf(context, { patienceMs: 60_000 }, async (request, reply) => {
    const { id, seq } = JSON.parse(await text(request));
    sent.push(`${id} ${seq}`);
    if (seq === 1) node.emit('held', reply);
    else reply.end('{"id":"car","outcome":"applied"}\n');
  });
  const [first, second] = TURNS.slice(0, 2).map((write) => client.write([write]));
  const [held] = await once(node, 'held');
  await client.write([{ ...PLAIN, id: 'bus' }]);
  held.writeHead(403).end();
  await assert.rejects(first, /403/);
  assert.equal((await second)[0].outcome, 'applied');
  assert.deepEqual(sent, ['car 1', 'bus 2', 'car 2']);
});

test('a release keeps one key through its retries', async () => {
  [replies, requests] = [[null, ['applied'], ['applied']], []];
  await starling.release('car', 'claimed', 'ride');
  await starling.release('car', 'claimed', 'ride');
  const [first, retry, second] = requests.map(({ writes }) => writes[0].key);
  assert.equal(first, retry);
  assert.notEqual(first, second);
});

test('a number that JSON would change is invalid, and is not sent', async () => {
  requests = [];
  assert.deepEqual(await outcomes({ ...PLAIN, seq: 2 ** 53 }, { ...MARK, ttlSeconds: NaN }), ['invalid', 'invalid']);
  assert.deepEqual(requests, []);
});

test('a burst of calls takes few connections', async () => {
  replies = Array(1000).fill(['applied']);
  let connections = 0;
  server.on('connection', () => connections++);
  const all = await Promise.all(replies.map((_, n) => outcomes({ ...PLAIN, id: `car-${n}` })));
  assert.deepEqual(new Set(all.flat()), new Set(['applied']));
  assert.ok(connections <= 300, `${connections} connections`);
});

async function clientOf(context, options, onRequest) {
  const node = createServer((request, reply) =>
    /^\/(readyz|v1\/waiting)/.test(request.url) ? reply.end() : onRequest(request, reply),
  ).listen(0, '127.0.0.1');
  await once(node, 'listening');
  context.after(() => node.close().closeAllConnections());
  return new Starling([`127.0.0.1:${node.address().port}`], options);
}

test('a request that is too large for the link goes in pieces', async (context) => {
  // The patience is out of the real clock's reach. The node lets it run out, by ringing the client's timer.
  const patienceMs = 3_600_000;
  const timers = context.mock.method(globalThis, 'setTimeout').mock;
  let now = performance.now();
  context.mock.method(performance, 'now', () => now);
  const sizes = [];
  const narrow = await clientOf(context, { patienceMs, retryForMs: 10 * patienceMs }, async (request, reply) => {
    const count = (await text(request)).split('\n').length;
    sizes.push(count);
    if (count <= 100) return reply.end('{"id":"car","outcome":"applied"}\n'.repeat(count));
    const [ring, ms] = timers.calls.map((call) => call.arguments).findLast(([, ms]) => ms >= patienceMs);
    now += ms;
    ring();
  });
  const results = await narrow.write(Array(400).fill(PLAIN));
  assert.deepEqual(new Set(results.map(({ outcome }) => outcome)), new Set(['applied']));
  assert.deepEqual(sizes, [400, 100, 100, 100, 100]);
});

test('the first attempt and its wait do not use up the retries', async (context) => {
  let attempts = 0;
  const slow = await clientOf(context, { patienceMs: 60_000, retryForMs: 1000 }, async (_, reply) => {
    if (attempts++ > 0) return reply.end('{"id":"car","outcome":"applied"}\n');
    await sleep(1200);
    reply.writeHead(502).end();
  });
  assert.equal((await slow.write([PLAIN]))[0].outcome, 'applied');
});

test('a result may be longer than a string', async (context) => {
  const padding = Buffer.alloc(700_000, ' ');
  const ids = Array.from({ length: 800 }, (_, n) => `},{"id":${n}`);
  const large = await clientOf(context, { patienceMs: 60_000, retryForMs: 0 }, (_, reply) => {
    reply.write('{"snapshot":1000,"stale":false,"objects":[');
    for (const id of ids) {
      reply.write(`${id === ids[0] ? '' : '},'}{"id":${JSON.stringify(id)},"ageMs":0`);
      reply.write(padding);
    }
    reply.end('}]}\n');
  });
  const { objects } = await large.query({ ids: ['car'] });
  assert.deepEqual(
    objects.map(({ id }) => id),
    ids,
  );
});

test('results turn stale unprompted and never go back', { timeout: 60_000 }, async () => {
  const watch = starling.watch({ circle: { lon: 0, lat: 0, meters: 1 }, count: true });
  let progress;
  async function serve(snapshot, count) {
    const [socket] = await once(sockets, 'connection');
    const send = (line) => socket.send(JSON.stringify(line));
    socket.on('message', (data) => {
      const { op, token } = JSON.parse(data);
      if (op === 'watch') send({ query: '1', version: 1, snapshot, stale: false, count });
      else if (progress) send({ progress, stale: false, except: [], pong: token });
    });
    return send;
  }
  async function first(wanted) {
    for await (const { stale, snapshot, count } of watch) if (stale === wanted) return [snapshot, count];
  }

  const send = await serve(100, 1);
  progress = 110;
  assert.deepEqual(await first(false), [110, 1]);
  progress = undefined;
  assert.deepEqual(await first(true), [110, 1]);

  send({ leaving: true });
  await serve(90, 2);
  await sleep(100);
  assert.deepEqual(await first(true), [110, 1]);
  progress = 120;
  assert.deepEqual(await first(false), [120, 2]);
});
