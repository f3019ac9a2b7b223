// A query by road at a mock node.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { Starling } from 'starling-client';

test('a result names its map, and says if it is off the roads', async (t) => {
  const answer = JSON.stringify({ snapshot: 1000, stale: false, map: 'dc2f', offRoad: true, objects: [] });
  const server = createServer((_, reply) => reply.writeHead(200, { 'Starling-Cluster': 'ours' }).end(answer));
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const starling = new Starling([`http://127.0.0.1:${server.address().port}`]);
  t.after(async () => {
    await starling.close();
    server.close();
  });
  const { map, offRoad } = await starling.query({ nearest: { lon: 1, lat: 2, k: 5, road: { map: 'm', max: 60 } } });
  assert.deepEqual([map, offRoad], ['dc2f', true]);
});
