// Deleting a space at a mock node.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { Starling } from 'starling-client';

test('a delete names the space that it has seen', async (t) => {
  const applied = [];
  const server = createServer((request, reply) => {
    if (request.method === 'DELETE') applied.push(request.url);
    const body = { spaces: [{ name: 'fleet', made: 7 }], version: 9 };
    reply.writeHead(200, { 'Starling-Cluster': 'ours' }).end(JSON.stringify(body));
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const starling = new Starling([`http://127.0.0.1:${server.address().port}`]);
  t.after(async () => {
    await starling.close();
    server.close();
  });
  await starling.deleteSpace('fleet');
  assert.deepEqual(applied, ['/v1/spaces/fleet?seen=9&made=7']);
});
