// The client against a mock node that fails in each way.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

const MARK = { op: 'mark', id: 'car', add: ['a'], key: '1' };
let replies = [];
let requests = [];

const server = createServer(async (request, reply) => {
  requests.push({ path: request.url, writes: (await text(request)).split('\n').length });
  const outcomes = replies.length > 0 ? replies.shift() : ['refused'];
  reply.writeHead(outcomes ? 200 : 502);
  reply.end(outcomes?.map((outcome) => `${JSON.stringify({ id: 'car', outcome })}\n`).join(''));
}).listen(0, '127.0.0.1');
const sockets = new WebSocketServer({ server });
await once(server, 'listening');
const nodes = ['a', 'b'].map((node) => `http://127.0.0.1:${server.address().port}/${node}`);
const starling = new Starling(nodes, { patienceMs: 60_000, retryForMs: 1000 });
after(() => {
  starling.close();
  server.close();
});

const outcomes = async (...writes) => (await starling.write(writes)).map(({ outcome }) => outcome);

test('refused is said only if no attempt can have applied', async () => {
  assert.deepEqual(await outcomes(MARK), ['refused']);
  replies = [null];
  assert.deepEqual(await outcomes(MARK), ['unknown']);
});

test('the rest of a short reply goes to the next node', async () => {
  [replies, requests] = [[['applied'], ['applied', 'conflict']], []];
  assert.deepEqual(await outcomes(MARK, MARK, MARK), ['applied', 'applied', 'conflict']);
  assert.deepEqual(
    requests.map(({ writes }) => writes),
    [3, 2],
  );
  assert.notEqual(requests[0].path, requests[1].path);
});

test('no write is retried behind a later one', async () => {
  replies = [['refused', 'applied'], ['applied']];
  assert.deepEqual(await outcomes(MARK, MARK), ['refused', 'applied']);
});

test('results turn stale unprompted and never go back', { timeout: 60_000 }, async () => {
  const watch = starling.watch({ circle: { lon: 0, lat: 0, meters: 1 }, count: true });
  let progress;
  async function serve(snapshot, count) {
    const [socket] = await once(sockets, 'connection');
    const send = (line) => socket.send(JSON.stringify(line));
    socket.on('message', (data) => {
      const { op, token } = JSON.parse(data);
      if (op === 'watch') send({ query: '1', version: 1, snapshot, stale: false, count });
      else if (progress) send({ progress, stale: false, except: [], pong: token });
    });
    return send;
  }
  async function first(wanted) {
    for await (const { stale, snapshot, count } of watch) if (stale === wanted) return [snapshot, count];
  }

  const send = await serve(100, 1);
  progress = 110;
  assert.deepEqual(await first(false), [110, 1]);
  progress = undefined;
  assert.deepEqual(await first(true), [110, 1]);

  send({ leaving: true });
  await serve(90, 2);
  await sleep(100);
  assert.deepEqual(await first(true), [110, 1]);
  progress = 120;
  assert.deepEqual(await first(false), [120, 2]);
});
