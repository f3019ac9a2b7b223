// The client against the balancer in STARLING_SERVER, which must offer HTTP/2, over a link that loses its connections.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { connect, createServer } from 'node:net';
import { test } from 'node:test';
import { Starling } from 'starling-client';

/** Has the fetch of an older Node take HTTP/2 where it is offered, as that of Node 26 does. */
async function allowHttp2() {
  if (parseInt(process.versions.node) >= 26) return;
  await fetch('data:,');
  const key = Symbol.for('undici.globalDispatcher.1');
  globalThis[key] = new globalThis[key].constructor({ allowH2: true });
}

test('a connection that has gone silent is given up', async (context) => {
  await allowHttp2();
  const { hostname, port } = new URL(process.env.STARLING_SERVER);
  const sockets = [];
  const link = createServer((near) => {
    const far = connect(port, hostname);
    near.pipe(far).pipe(near);
    for (const socket of [near, far]) sockets.push(socket.on('error', () => {}));
  }).listen(0, '127.0.0.1');
  await once(link, 'listening');
  context.after(() => {
    link.close();
    for (const socket of sockets) socket.destroy();
  });
  const options = { token: process.env.STARLING_TOKEN, retryForMs: 120_000 };
  const starling = new Starling([`https://127.0.0.1:${link.address().port}`], options);

  assert.equal(await starling.get('ts-nobody'), undefined);
  for (const socket of sockets) socket.unpipe();
  assert.equal(await starling.get('ts-nobody'), undefined);
});
