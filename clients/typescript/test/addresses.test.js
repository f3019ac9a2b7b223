// The client against one name with two addresses, of which the first accepts connections and serves nothing.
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
