// How many connections a client opens to a balancer that fails.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import http from 'node:http';
import { test } from 'node:test';
import { Starling } from 'starling-client';

const QUERY = { ids: ['car'] };

async function setUp(context, onQuery) {
  const sockets = new Set();
  const server = http.createServer((request, reply) => {
    if (request.url !== '/v1/query') return reply.end();
    sockets.add(request.resume().socket);
    onQuery(reply);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close());
  const starling = new Starling([`127.0.0.1:${server.address().port}`], { patienceMs: 60_000, retryForMs: 0 });
  return { sockets, starling };
}

test('one that answers for itself keeps its connection', async (context) => {
  const { sockets, starling } = await setUp(context, (reply) => reply.writeHead(503).end());
  for (let calls = 0; calls < 5; calls++) await assert.rejects(starling.query(QUERY), /503/);
  assert.equal(sockets.size, 1);
});

test('after a failure two connections are made at a time', async (context) => {
  context.mock.method(performance, 'now', () => 0);
  let onQuery = (reply) => reply.destroy();
  const { starling } = await setUp(context, (reply) => onQuery(reply));
  await assert.rejects(starling.query(QUERY));
  const [held, sockets, { createConnection }] = [[], [], http.Agent.prototype];
  onQuery = (reply) => held.push(reply) === 30 && held.forEach((each) => each.end('{"snapshot":1,"stale":false}'));
  let most = 0;
  context.mock.method(http.Agent.prototype, 'createConnection', (...given) => {
    sockets.push(createConnection(...given));
    most = Math.max(most, sockets.filter(({ connecting }) => connecting).length);
    return sockets.at(-1);
  });
  await Promise.all(Array.from({ length: 30 }, () => starling.query(QUERY)));
  assert.equal(most, 2);
});
