// The client against mock nodes of two clusters.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { after, test } from 'node:test';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

let [clusters, applied, streams] = [{}, [], []];

const clusterOf = (request) => clusters[request.url.split('/')[1]];

/** Returns the status and headers of a reply that serves nothing. */
function turnAway(request) {
  const cluster = clusterOf(request);
  if (!cluster) return [502, {}];
  const headers = { 'Starling-Cluster': cluster };
  if (request.url.endsWith('/readyz')) return [200, headers];
  return (request.headers['starling-cluster'] ?? cluster) === cluster ? undefined : [503, headers];
}

const server = createServer((request, reply) => {
  if (request.url.includes('/v1/waiting')) return reply.end();
  const head = turnAway(request);
  if (head) return reply.writeHead(...head).end();
  applied.push(clusterOf(request));
  reply.end('{"id":"car","outcome":"applied"}\n');
}).listen(0, '127.0.0.1');
const sockets = new WebSocketServer({
  server,
  verifyClient: ({ req }, done) => {
    const head = turnAway(req);
    done(!head, head?.[0], '', head?.[1]);
  },
}).on('connection', (_, request) => streams.push(clusterOf(request)));
await once(server, 'listening');
after(() => server.close());

function client(context, given, clusterId) {
  context.mock.method(process, 'emitWarning', () => {});
  [clusters, applied, streams] = [given, [], []];
  const servers = Object.keys(given).map((node) => `http://127.0.0.1:${server.address().port}/${node}`);
  const starling = new Starling(servers, { clusterId, patienceMs: 60_000, retryForMs: 1000 });
  context.after(() => starling.close());
  return starling;
}

const write = async (starling) => (await starling.write([{ op: 'update', id: 'car', seq: 1, lon: 0, lat: 0 }]))[0];

const next = (watch) => watch[Symbol.asyncIterator]().next();

test('servers of different clusters are an error', async (context) => {
  const starling = client(context, { a: 'ours', b: 'other', c: 'ours' });
  const { outcome, error } = await write(starling);
  assert.match(`${outcome} ${error}`, /^refused .*different clusters/);
  await assert.rejects(next(starling.watch({ ids: ['car'] })), /different clusters/);
  assert.deepEqual(applied, []);
});

test('with an id it waits for its own cluster', async (context) => {
  const starling = client(context, { a: undefined, b: 'other' }, 'c1');
  await write(starling);
  clusters.a = 'c1';
  let now = performance.now();
  context.mock.method(performance, 'now', () => (now += 5)); // A slow machine takes no attempt from it.
  await write(starling);
  assert.deepEqual(applied, ['c1']);
});

test('it writes nothing until half of the servers have answered', async (context) => {
  const starling = client(context, { a: undefined, b: 'other', c: undefined });
  assert.match((await write(starling)).error, /may be of another cluster/);
  clusters = { a: 'ours', b: 'ours' };
  await write(starling);
  assert.deepEqual(applied, ['ours']);
});

test('an id is hexadecimal', () => {
  for (const clusterId of ['0', 'production', '1'.repeat(17)]) {
    assert.throws(() => new Starling(['127.0.0.1:1'], { clusterId }), new RegExp(clusterId));
  }
});

test('it stops when a late server contradicts the only one that was up', { timeout: 60_000 }, async (context) => {
  const starling = client(context, { a: undefined, b: 'other' });
  const watch = starling.watch({ ids: ['car'] });
  await once(sockets, 'connection');
  clusters.a = 'ours';
  await assert.rejects(next(watch), /different clusters/);
  assert.equal((await write(starling)).outcome, 'refused');
});

test('it says why no server has answered', async (context) => {
  const plain = ['a', 'b'].map((node) => `https://127.0.0.1:${server.address().port}/${node}`);
  const starling = new Starling(plain, { patienceMs: 60_000, retryForMs: 0 });
  context.after(() => starling.close());
  assert.match((await write(starling)).error, /SSL/);
});

test('it leaves a stranger alone while its own cluster is down', async (context) => {
  const starling = client(context, { a: 'ours', b: 'ours', c: 'ours' });
  await write(starling);
  clusters = { b: 'other' };
  starling.watch({ ids: ['car'] });
  assert.equal((await write(starling)).outcome, 'unknown');
  assert.deepEqual([applied, streams], [['ours'], []]);
});

test('it does not follow its only server to another cluster', async (context) => {
  const starling = client(context, { a: 'ours' });
  await write(starling);
  clusters = { a: 'restored' };
  await write(starling);
  assert.deepEqual(applied, ['ours']);
});
