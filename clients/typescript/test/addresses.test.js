// The client against one name with two addresses.
import assert from 'node:assert/strict';
import dns from 'node:dns';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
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
async function twoAddresses(context, at, more = [], options = {}) {
  context.mock.method(process, 'emitWarning', () => {});
  const [applied, writes] = [[], []];
  let port = 0;
  for (const index of [0, 1]) {
    const server = createServer(async (request, reply) => {
      await once(request.resume(), 'end');
      if (request.url === '/v1/write') writes.push({ index, socket: request.socket });
      const cluster = at[index];
      if (typeof cluster === 'number') return reply.writeHead(cluster).end();
      const isMeant = (request.headers['starling-cluster'] ?? cluster) === cluster;
      if (isMeant && request.url === '/v1/write') applied.push(cluster);
      reply.writeHead(isMeant ? 200 : 503, { 'Starling-Cluster': cluster });
      reply.end('{"id":"car","outcome":"applied"}\n');
    });
    server.keepAliveTimeout = 0;
    await once(server.listen(port, `127.0.0.${index + 1}`), 'listening');
    port = server.address().port;
    context.after(() => server.close().closeAllConnections());
  }
  const found = [...['127.0.0.1', '127.0.0.2'].map((address) => ({ address, family: 4 })), ...more];
  context.mock.method(dns, 'lookup', (_name, _options, done) => {
    found.push(found.shift());
    setImmediate(done, null, [...found]);
  });
  const starling = new Starling([`fleet_starling:${port}`], { patienceMs: 60_000, retryForMs: 60_000, ...options });
  context.after(() => starling.close());
  let count = 0;
  const report = () => ({ op: 'update', id: `car-${count++}`, seq: 1, lon: 0, lat: 0 });
  const write = async () => (await starling.write([report()]))[0].outcome;
  return { write, applied, writes };
}

for (const turned of [502, 404, 403, 'other']) {
  test(`an address that turns to ${turned} loses all writes, though many connections are idle`, async (context) => {
    const at = ['ours', 'ours'];
    const { write, applied, writes } = await twoAddresses(context, at);
    await Promise.all(Array.from({ length: 20 }, write));
    const failing = writes.splice(0).at(-1).index;
    at[failing] = turned;
    for (let round = 0; round < 20; round++) assert.equal(await write(), 'applied');
    await Promise.all(Array.from({ length: 20 }, write));
    assert.deepEqual(
      writes.map(({ index }) => index),
      [failing, ...Array(40).fill(1 - failing)],
    );
    assert.deepEqual(new Set(applied), new Set(['ours']));
  });
}

test('a return to an address takes new connections', async (context) => {
  const at = ['ours', 'ours'];
  const { write, writes } = await twoAddresses(context, at, [], { retryForMs: 0 });
  await Promise.all(Array.from({ length: 20 }, write));
  at.fill(502);
  assert.deepEqual([await write(), await write()], ['unknown', 'unknown']);
  at.fill('ours');
  await write();
  assert.equal(writes.filter(({ socket }) => socket === writes.at(-1).socket).length, 1);
});

for (const at of [
  ['c1', 'other'],
  ['other', 'c1'],
]) {
  test(`addresses of ${at} are an error at the start`, async (context) => {
    const { write, applied } = await twoAddresses(context, at, [], { retryForMs: 0 });
    assert.deepEqual([await write(), applied], ['refused', []]);
  });

  test(`an id chooses among addresses of ${at}`, async (context) => {
    const { write, applied } = await twoAddresses(context, at, [], { clusterId: '0C1\n' });
    assert.deepEqual([await write(), applied], ['applied', ['c1']]);
  });
}

for (const later of [
  [502, 'other'],
  ['other', 'other'],
]) {
  test(`addresses that turn to ${later} do not take the client to another cluster`, async (context) => {
    const at = ['ours', 'ours'];
    const { write, applied } = await twoAddresses(context, at, [], { retryForMs: 0 });
    await write();
    at.splice(0, 2, ...later);
    for (let round = 0; round < 6; round++) assert.equal(await write(), 'unknown');
    assert.deepEqual(applied, ['ours']);
  });
}

test('all addresses together speak for a name, though its IPv6 one is closed', async (context) => {
  const at = ['ours', 'ours'];
  const { write } = await twoAddresses(context, at, [{ address: '::1', family: 6 }]);
  await write();
  at.fill(403);
  await assert.rejects(write(), /403/);
});
