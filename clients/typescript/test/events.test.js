// A reader of events against a mock node whose first answer is a late failure.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';

test('now stays the time of the call in a failover', async (context) => {
  const asked = [];
  const server = createServer(async (request, reply) => {
    reply.setHeader('Starling-Cluster', 'c1');
    if (!request.url.startsWith('/v1/events')) return reply.end();
    if (asked.push(request.url) === 2) reply.setHeader('Starling-Now', 900_000);
    if (asked.length === 2) return reply.end('{"cursor":"late","progress":1}\n');
    if (asked.length > 2) return reply.end('{"cursor":"c","event":"enter"}\n');
    await sleep(110);
    reply.writeHead(503).end();
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const starling = new Starling([`http://127.0.0.1:${server.address().port}`], { patienceMs: 60_000 });
  context.after(() => {
    starling.close();
    server.close();
  });

  const reader = starling.events('tolls', 'now')[Symbol.asyncIterator]();
  await reader.next();
  await reader.return();

  assert.ok(Number(/after=since-(\d+)$/.exec(asked[2])?.[1]) <= 900_000 - 100, asked[2]);
});
