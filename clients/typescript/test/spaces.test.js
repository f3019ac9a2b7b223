// Deleting a space at mock nodes below level 6.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { Starling } from 'starling-client';

async function deletions(t, { knowsMade }) {
  const applied = [];
  const server = createServer((request, reply) => {
    let [status, body] = [200, { spaces: [{ name: 'fleet', made: 7 }] }];
    if (request.url.includes('made=') && !knowsMade) {
      [status, body] = [400, { error: "the URL parameter 'made' is unknown; this path takes none" }];
    } else if (request.method === 'DELETE') {
      applied.push(request.url);
    }
    reply.writeHead(status, { 'Starling-Cluster': 'ours' }).end(JSON.stringify(body));
  }).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const starling = new Starling([`http://127.0.0.1:${server.address().port}`]);
  t.after(async () => {
    await starling.close();
    server.close();
  });
  await starling.deleteSpace('fleet');
  return applied;
}

test('a delete names the space that it has seen', async (t) => {
  assert.deepEqual(await deletions(t, { knowsMade: true }), ['/v1/spaces/fleet?made=7']);
});

test('a delete works at a node that cannot check that', async (t) => {
  assert.deepEqual(await deletions(t, { knowsMade: false }), ['/v1/spaces/fleet']);
});
