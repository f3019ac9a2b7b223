// The client against one name with two addresses, of which the first accepts connections and serves nothing.
import assert from 'node:assert/strict';
import dns from 'node:dns';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

test('calls and watches try each address of a name', { timeout: 60_000 }, async (context) => {
  const good = createServer((_, reply) => reply.end('{"id":"car","snapshot":1000,"ageMs":0}\n')).listen(0, '127.0.0.1');
  const sockets = new WebSocketServer({ server: good });
  await once(good, 'listening');
  const { port } = good.address();
  const cutOff = createServer((_, reply) => reply.writeHead(503, { Connection: 'close' }).end());
  await once(cutOff.listen(port, '127.0.0.2'), 'listening');
  const found = ['127.0.0.2', '127.0.0.1'].map((address) => ({ address, family: 4 }));
  context.mock.method(dns, 'lookup', (_name, _options, done) => setImmediate(done, null, found));
  const starling = new Starling([`starling.example:${port}`], { patienceMs: 60_000, retryForMs: 20_000 });
  context.after(() => {
    starling.close();
    good.close();
    cutOff.close();
  });

  assert.equal((await starling.get('car')).id, 'car');
  starling.watch({ ids: ['car'] });
  await once(sockets, 'connection');
});

/** A name with two addresses. Each is a node of the cluster in `at`, or a stranger that answers with the status there. */
async function twoAddresses(context, at, more = []) {
  const applied = [];
  let port = 0;
  for (const index of [0, 1]) {
    const server = createServer(async (request, reply) => {
      await once(request.resume(), 'end');
      await sleep(5); // The client then keeps the connection.
      const cluster = at[index];
      if (typeof cluster === 'number') return reply.writeHead(cluster).end();
      const isMeant = (request.headers['starling-cluster'] ?? cluster) === cluster;
      if (isMeant && request.url === '/v1/write') applied.push(cluster);
      reply.writeHead(isMeant ? 200 : 503, { 'Starling-Cluster': cluster, Connection: 'close' });
      reply.end('{"id":"car","outcome":"applied"}\n');
    });
    server.keepAliveTimeout = 0;
    await once(server.listen(port, `127.0.0.${index + 1}`), 'listening');
    port = server.address().port;
    context.after(() => server.close().closeAllConnections());
  }
  const found = [...['127.0.0.1', '127.0.0.2'].map((address) => ({ address, family: 4 })), ...more];
  context.mock.method(dns, 'lookup', (_name, _options, done) => setImmediate(done, null, found));
  const starling = new Starling([`starling.example:${port}`], { patienceMs: 60_000, retryForMs: 4000 });
  context.after(() => starling.close());
  const write = async () => (await starling.write([{ op: 'update', id: 'car', seq: 1, lon: 0, lat: 0 }]))[0].outcome;
  return { write, applied };
}

for (const second of [502, 404, 403, 'other']) {
  test(`writes stay with their cluster when a name's second address turns to ${second}`, async (context) => {
    const at = ['ours', 'ours'];
    const { write, applied } = await twoAddresses(context, at);
    await write();
    at[1] = second;
    for (let round = 0; round < 4; round++) assert.equal(await write(), 'applied');
    assert.deepEqual(applied, Array(5).fill('ours'));
  });
}

test('one of two addresses does not take the client to another cluster', async (context) => {
  const at = ['ours', 'ours'];
  const { write, applied } = await twoAddresses(context, at);
  await write();
  at.splice(0, 2, 502, 'other');
  assert.equal(await write(), 'unknown');
  assert.deepEqual(applied, ['ours']);
});

test('all addresses together speak for a name, though its IPv6 ones are closed', async (context) => {
  const at = ['ours', 'ours'];
  const closed = ['::1', '::1'].map((address) => ({ address, family: 6 }));
  const { write, applied } = await twoAddresses(context, at, closed);
  await write();
  at.fill('restored');
  await write();
  assert.deepEqual(applied, ['ours', 'restored']);
  at.fill(403);
  await assert.rejects(write(), /403/);
});
