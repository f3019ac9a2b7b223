// The client against mock nodes, and other web servers at their addresses.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { after, mock, test } from 'node:test';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

const REPORT = { op: 'update', id: 'car', seq: 1, lon: 0, lat: 0 };
const OURS = { 'Starling-Cluster': 'ours' };
const STRANGERS = [
  [404, '<html>'],
  [404, '{"error":"not found"}'],
  [405, ''],
  [401, ''],
  [200, '<html>'],
  [200, '{}'],
];
let replies = {};
mock.method(Math, 'random', () => 0); // The client starts at the first server.

/** A server that has no reply left in its list is a node, of the kind that names its cluster only in /readyz. */
const nextReply = (request) => replies[request.url.split('/')[1]].pop();

const server = createServer((request, reply) => {
  if (request.url.includes('/v1/waiting')) return reply.end();
  if (request.url.endsWith('/readyz')) return reply.writeHead(200, OURS).end();
  const usual = request.url.endsWith('/nobody')
    ? [404, `{"error":"there is no object 'nobody'"}\n`]
    : [200, '{"id":"car","outcome":"applied","snapshot":1000,"ageMs":0}\n'];
  const [status, text, headers] = nextReply(request) ?? usual;
  reply.writeHead(status, headers).end(text);
}).listen(0, '127.0.0.1');
new WebSocketServer({
  server,
  verifyClient: ({ req }, done) => {
    const refusal = nextReply(req);
    done(!refusal, ...(refusal ?? []));
  },
}).on('connection', (socket) =>
  socket.once('message', () => socket.send('{"query":"1","version":1,"snapshot":1,"stale":false,"objects":[]}')),
);
await once(server, 'listening');
after(() => server.close());

function client(context, given) {
  replies = given;
  const servers = Object.keys(given).map((node) => `http://127.0.0.1:${server.address().port}/${node}`);
  const starling = new Starling(servers, { patienceMs: 60_000, retryForMs: 60_000 });
  context.after(() => starling.close());
  return starling;
}

async function firstResult(starling) {
  for await (const result of starling.watch({ ids: ['car'] })) return result;
}

for (const reply of STRANGERS) {
  test(`calls and watches leave a stranger that says ${reply}`, async (context) => {
    assert.ok(await client(context, { a: [reply], b: [] }).get('car'));
    assert.equal((await client(context, { a: [reply], b: [] }).write([REPORT]))[0].outcome, 'applied');
    assert.ok(await firstResult(client(context, { a: [reply], b: [] })));
    assert.deepEqual(replies.a, []);
  });
}

test('they wait out a missing route at the only address', async (context) => {
  assert.ok(await client(context, { a: STRANGERS.slice(0, 2) }).get('car'));
  assert.ok(await firstResult(client(context, { a: STRANGERS.slice(0, 2) })));
});

test('only a node says that an object is absent', async (context) => {
  assert.equal(await client(context, { a: [], b: [] }).get('nobody'), undefined);
  const wrongPath = [404, '{"error":"there is nothing at"}', OURS];
  await assert.rejects(client(context, { a: [wrongPath], b: [] }).get('car'), /nothing at/);
});

test("a refusal is final if it is a node's or all servers give it", async (context) => {
  await assert.rejects(client(context, { a: [[400, 'bad', OURS]], b: [] }).query({}), /400 bad/);
  const large = [413, 'too large'];
  await assert.rejects(client(context, { a: [large], b: [large] }).write([REPORT]), /413 too large/);
  await assert.rejects(firstResult(client(context, { a: [[401]], b: [[401]] })), /401/);
});

test('refusals do not add up across an answer', async (context) => {
  const starling = client(context, { a: [[401]], b: [] });
  await starling.get('car');
  replies.b = [[401]];
  assert.ok(await starling.get('car'));
});
