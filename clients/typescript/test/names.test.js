// Writes that wait in the client, against a mock node that refuses them all and may take their names.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

const REPORT = { op: 'update', id: 'car', seq: 1, lon: 0, lat: 0 };
const CAUSE = { cause: 'source', sender: 'bridge' };

async function until(condition) {
  for (const start = performance.now(); !(await condition()); await sleep(5)) {
    assert.ok(performance.now() - start < 60_000);
  }
}

async function setUp(context, retryForMs = 600_000) {
  const node = { named: [], takesOver: true, outcome: 'refused', answer: { snapshot: 5, stale: false } };
  const server = createServer(async (request, reply) => {
    const [{ pathname, searchParams }, body] = [new URL(request.url, 'http://node'), await text(request)];
    let answer = node.answer;
    if (pathname === '/v1/write') answer = { id: 'car', outcome: node.outcome, retryAfterMs: 100, snapshot: 9 };
    if (pathname === '/v1/waiting/writes') {
      node.named.push({ ...Object.fromEntries(searchParams), sender: request.headers['starling-client'], body });
      node.pingBeforeName ??= node.ping;
      answer = { takenOver: node.takesOver };
    }
    reply.setHeader('starling-cluster', 'c').end(`${JSON.stringify(answer)}\n`);
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const starling = new Starling([`127.0.0.1:${server.address().port}`], {
    name: 'depot',
    patienceMs: 60_000,
    retryForMs,
  });
  context.after(() => {
    node.outcome = 'applied';
    starling.close();
    server.close();
  });
  return { node, server, starling, cause: async () => (await starling.query({ ids: ['car'] })).staleBecause };
}

test('a named write makes nothing stale until its name lapses', async (context) => {
  const { node, starling, cause } = await setUp(context);
  const call = starling.write([REPORT]);
  await until(() => node.named.some(({ ms }) => ms === '1'));
  const [{ ms, sender, body }] = node.named;
  assert.deepEqual([Number(ms) >= 200, sender, JSON.parse(body)], [true, 'depot', REPORT]);
  await until(async () => (await cause()) === undefined);
  node.takesOver = false;
  await until(async () => (await cause())?.sender === 'depot');
  node.outcome = 'applied';
  await call;
});

test('a pong from before its naming does not excuse a late write', async (context) => {
  const { node, server, starling } = await setUp(context);
  new WebSocketServer({ server }).on('connection', (socket) => {
    node.send = (line) => socket.send(JSON.stringify(line));
    socket.on('message', (message) => {
      const { op, query, token } = JSON.parse(message);
      if (op === 'ping') node.ping = token;
      else node.send({ query, version: 1, ...node.answer });
    });
  });
  const watch = starling.watch({ ids: ['car'] });
  await until(() => watch.result);
  const [call, isLate] = [starling.write([REPORT]), sleep(510)];
  await until(() => node.named.length > 0);
  await sleep(20);
  node.send({ progress: 5, stale: false, except: [], pong: node.pingBeforeName });
  await isLate;
  const { stale } = watch.result;
  node.outcome = 'applied';
  await call;
  assert.ok(stale);
});

test('a write that is given up is handed over', async (context) => {
  const { node, starling, cause } = await setUp(context, 0);
  await starling.write([REPORT]);
  await until(() => node.named.length > 0);
  assert.ok(Number(node.named[0].givenUpMs) > 0);
  await until(async () => (await cause()) === undefined);
});

test("results have the node's cause, and a watch its name", async (context) => {
  const { node, server, starling, cause } = await setUp(context);
  node.answer = { snapshot: 5, stale: true, staleBecause: CAUSE };
  assert.deepEqual(await cause(), CAUSE);
  const names = [];
  new WebSocketServer({ server }).on('connection', (socket) =>
    socket.on('message', (message) => {
      const { op, query } = JSON.parse(message);
      if (op !== 'watch') return;
      names.push(query);
      socket.send(JSON.stringify({ query, version: 1, ...node.answer }));
    }),
  );
  const watch = starling.watch({ ids: ['car'] }, { name: 'rider' });
  await until(() => watch.result);
  assert.deepEqual([watch.result.staleBecause, names], [CAUSE, ['rider#1']]);
});

test('a name that no header can carry is refused', () => {
  assert.throws(() => new Starling(['127.0.0.1:1'], { name: 'two\nlines' }), /printable ASCII/);
});
