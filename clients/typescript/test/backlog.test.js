// Writes that wait in the client, against a mock node that has no room for one object and never answers for another.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';

const report = (id, seq = 1) => ({ op: 'update', id, seq, lon: 0, lat: 0 });

async function until(condition) {
  for (const start = performance.now(); !condition(); await sleep(5)) assert.ok(performance.now() - start < 20_000);
}

async function setUp(context, retryForMs = 30_000) {
  const node = { sent: [], words: [], wordSockets: new Map(), snapshot: 5, isFreed: false, isDeaf: false };
  const server = createServer(async (request, reply) => {
    const [{ pathname, searchParams }, body] = [new URL(request.url, 'http://node'), await text(request)];
    if (pathname === '/v1/waiting') {
      node.words.push(Number(searchParams.get('ms')));
      node.wordSockets.set(request.socket, node.words.at(-1));
      while (node.isDeaf && !node.isFreed) await sleep(5);
    }
    if (pathname !== '/v1/write') return reply.end(JSON.stringify({ snapshot: node.snapshot, stale: false }));
    const writes = body.split('\n').map((line) => JSON.parse(line));
    node.sent.push(...writes);
    while (writes.some(({ id }) => id === 'slow') && !node.isFreed) await sleep(5);
    if (writes[0].id === 'unheard' && writes[0].seq === 1) {
      return reply.end(`${JSON.stringify({ id: 'unheard', outcome: 'refused', retryAfterMs: 1 })}\n`);
    }
    const outcomeOf = ({ id }) =>
      ['new', 'retagged'].includes(id) && !node.isFreed
        ? { id, outcome: 'refused', retryAfterMs: 1000, ...(id === 'retagged' && { laterMayFit: true }) }
        : { id, outcome: 'applied', snapshot: 9 };
    reply.end(writes.map((write) => `${JSON.stringify(outcomeOf(write))}\n`).join(''));
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  context.after(() => {
    node.isFreed = true;
    server.close();
  });
  node.address = `127.0.0.1:${server.address().port}`;
  const starling = new Starling([node.address], { patienceMs: 60_000, retryForMs });
  return { node, starling, isStale: async () => (await starling.query({ ids: ['car'] })).stale };
}

test("a wait is told and withdrawn, and makes the client's own results stale", async (context) => {
  const { node, starling, isStale } = await setUp(context);
  const call = starling.write([report('slow')]);
  await until(() => node.words.some((ms) => ms > 500));
  assert.equal(await isStale(), true);
  node.isFreed = true;
  await call;
  await until(() => node.words.includes(0));
  assert.equal(await isStale(), true);
  node.snapshot = 9;
  assert.equal(await isStale(), false);
});

test('an object without room holds no other back', async (context) => {
  const { node, starling } = await setUp(context);
  const mark = { op: 'mark', id: 'car', add: ['a'] };
  const calls = [starling.write([report('car'), report('new'), mark]), starling.write([report('car', 2)])];
  await until(() => node.sent.some(({ seq }) => seq === 2));
  assert.deepEqual(
    node.sent.filter(({ id }) => id === 'car'),
    [report('car'), mark, report('car', 2)],
  );
  node.isFreed = true;
  assert.ok((await Promise.all(calls)).flat().every(({ outcome }) => outcome === 'applied'));
});

test('a report counts behind one whose tags find no room', async (context) => {
  const { node, starling, isStale } = await setUp(context);
  const calls = [1, 2].map((seq) => starling.write([report('retagged', seq)]));
  await until(() => node.words.some((ms) => ms > 500));
  assert.equal(await isStale(), true);
  node.isFreed = true;
  await Promise.all(calls);
});

test('writes without room, and those that are not live, make nothing stale', async (context) => {
  const { node, starling, isStale } = await setUp(context);
  const calls = [1, 2].map((seq) => starling.write([report('new', seq)]));
  calls.push(starling.write([report('slow')], { live: false }));
  await until(() => node.sent.filter(({ id }) => id === 'new').length > 1);
  assert.equal(await isStale(), false);
  node.isFreed = true;
  await Promise.all(calls);
});

test('a write that is given up counts until others make all of it good', async (context) => {
  const { node, starling, isStale } = await setUp(context, 0);
  node.snapshot = 9;
  await starling.write([{ ...report('unheard'), tags: ['busy'] }]);
  await until(() => node.words.some((ms) => ms > 500));
  await starling.write([report('unheard', 2)]);
  assert.equal(await isStale(), true);
  await starling.write([{ ...report('unheard', 3), tags: [] }]);
  assert.equal(await isStale(), false);
});

test('so does one that was never sent behind it', async (context) => {
  const { node, starling, isStale } = await setUp(context, 0);
  node.snapshot = 9;
  const ban = { op: 'mark', id: 'unheard', add: ['banned'] };
  await starling.write([report('unheard'), ban]);
  await starling.write([report('unheard', 2)]);
  await until(() => node.words.some((ms) => ms > 500));
  assert.equal(await isStale(), true);
  await starling.write([ban]);
  assert.equal(await isStale(), false);
});

test('what is given up behind a new id without room makes nothing stale', async (context) => {
  const { node, starling, isStale } = await setUp(context, 0);
  node.snapshot = 9;
  await starling.write([report('new'), { op: 'mark', id: 'new', add: ['banned'] }]);
  await starling.write([report('unheard')]);
  await until(() => node.words.some((ms) => ms > 500));
  await starling.write([report('unheard', 2)]);
  assert.equal(await isStale(), false);
});

test('a long wait is told at more addresses', async (context) => {
  const nodes = await Promise.all([1, 2, 3, 4, 5].map(async () => (await setUp(context)).node));
  const servers = nodes.map(({ address }) => address);
  const call = new Starling(servers, { patienceMs: 60_000 }).write([report('slow')]);
  await until(() => nodes.every(({ words }) => words.length > 0));
  for (const node of nodes) node.isFreed = true;
  await call;
});

test('writes behind a failed one stay unsent while another object is retried', async (context) => {
  const { node, starling } = await setUp(context, 0);
  const track = Array.from({ length: 10_000 }, (_, place) => report('unheard', place + 1));
  await starling.write([...track.slice(0, 5000), report('new'), ...track.slice(5000)], { live: false });
  assert.deepEqual(node.sent.slice(5000), [report('new')]);
});

test('a wait is told on ever new connections to one address, though each answers', async (context) => {
  const { node, starling } = await setUp(context);
  const call = starling.write([report('slow')]);
  await until(() => node.wordSockets.size > 12);
  assert.ok(!node.words.includes(0));
  node.isFreed = true;
  await call;
  await until(() => node.words.includes(0));
});

test('a wait is also withdrawn on the connections that have just been replaced', async (context) => {
  const { node, starling } = await setUp(context);
  const call = starling.write([report('slow')]);
  await until(() => node.wordSockets.size > 12);
  const lapsedMs = Math.max(...node.words) - 500;
  node.isFreed = true;
  await call;
  await until(() => [...node.wordSockets.values()].every((ms) => ms <= lapsedMs));
});

test('words that get no answer are not repeated', async (context) => {
  const timers = context.mock.method(globalThis, 'setInterval');
  context.mock.method(AbortSignal, 'timeout', () => new AbortController().signal);
  const { node, starling } = await setUp(context);
  node.isDeaf = true;
  const call = starling.write([report('slow')]);
  await until(() => node.wordSockets.size >= 9);
  const tick = timers.mock.calls.find(({ arguments: [, ms] }) => ms === 50).arguments[0];
  for (let times = 0; times < 10; times++) tick();
  await starling.query({ ids: ['car'] });
  const words = node.words.length;
  node.isFreed = true;
  await call;
  assert.equal(words, 9);
});
