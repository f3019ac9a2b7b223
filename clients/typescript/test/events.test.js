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

async function clientOf(context, handler) {
  const server = createServer(handler).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const starling = new Starling([`127.0.0.1:${server.address().port}`], { patienceMs: 60_000, retryForMs: 0 });
  const events = starling.events('tolls');
  context.after(() => {
    events.close();
    starling.close();
    server.close();
  });
  return events[Symbol.asyncIterator]();
}

test('a client that has never found its cluster throws, and suggests TLS', { timeout: 30_000 }, async (context) => {
  const reader = await clientOf(context, (request) => request.socket.destroy());

  await assert.rejects(reader.next(), /https:\/\//);
});

test('a lasting outage gives one warning, and is outlasted', async (context) => {
  const warn = context.mock.method(process, 'emitWarning', () => {});
  let asked = 0;
  const reader = await clientOf(context, (request, reply) => {
    reply.setHeader('Starling-Cluster', 'c1');
    if (!request.url.startsWith('/v1/events')) reply.end();
    else if (++asked < 4) reply.writeHead(503).end('no majority');
    else reply.end('{"cursor":"c","event":"enter"}\n');
  });

  assert.equal((await reader.next()).value.event, 'enter');
  await reader.return();

  assert.deepEqual(
    warn.mock.calls.map((call) => /503 no majority/.test(call.arguments[0])),
    [true],
  );
});
