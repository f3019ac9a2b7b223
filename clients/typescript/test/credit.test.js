// The client against a mock node that grants credit.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';

const WRITES = 5000;
const fleet = (number) =>
  Array.from({ length: WRITES }, (_, car) => ({ op: 'update', id: `${number}-${car}`, seq: 1, lon: 0, lat: 0 }));

/** How many of six full requests at once are held back, after a first whose reply had these headers. */
async function heldOfSix(context, credit) {
  let held = 0;
  const server = createServer(async (request, reply) => {
    if (request.url.includes('/v1/waiting')) return reply.end();
    if (request.url === '/readyz') return reply.writeHead(200, { 'Starling-Cluster': 'c1' }).end();
    await text(request);
    held += 'starling-held' in request.headers;
    await sleep(10);
    reply.writeHead(200, credit).end('{"id":"car","outcome":"applied"}\n'.repeat(WRITES));
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  context.after(() => server.close());
  const starling = new Starling([`http://127.0.0.1:${server.address().port}`], { patienceMs: 60_000 });
  context.after(() => starling.close());

  await starling.write(fleet(0));
  const results = await Promise.all([0, 1, 2, 3, 4, 5].map((number) => starling.write(fleet(number))));
  assert.ok(results.flat().every(({ outcome }) => outcome === 'applied'));
  return held;
}

test('a slow node gets no more than its credit, and hears of the wait', async (context) => {
  assert.equal(await heldOfSix(context, { 'Starling-Credit': 1 }), 4);
});

test('a quick node and an old one get all at once', async (context) => {
  assert.equal(await heldOfSix(context, { 'Starling-Credit': 600_000 }), 0);
  assert.equal(await heldOfSix(context, {}), 0);
});
