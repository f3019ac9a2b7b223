// Standing queries against a mock node that is slow, full or gone.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

const AREA = { circle: { lon: 0, lat: 0, meters: 1 } };
const SMALL = { ids: ['car'] };
const NO_ROOM = 'this node is at its limit of 9 bytes of buffers for callers; try again, ask for less';

const resultOf = ({ query, version }) => ({ query, version, snapshot: 1, stale: false, objects: [] });
const progressOf = ({ token }) => ({ progress: 1, stale: false, except: [], pong: token });

async function until(condition) {
  for (const deadline = performance.now() + 15_000; !condition(); await sleep(10)) {
    assert.ok(performance.now() < deadline, `still not ${condition}`);
  }
}

/** `onLine` answers each line that the node gets, through `send` or on the bare connection. */
async function connect(context, options, onLine) {
  const server = new WebSocketServer({ host: '127.0.0.1', port: 0 });
  await once(server, 'listening');
  const node = { streams: 0, starling: new Starling([`127.0.0.1:${server.address().port}`], options) };
  server.on('connection', (socket, request) => {
    node.streams++;
    socket.on('message', (data) =>
      onLine(JSON.parse(data), (line) => socket.send(JSON.stringify(line)), request.socket),
    );
  });
  context.after(() => {
    node.starling.close();
    server.close();
  });
  return node;
}

/** Takes five seconds over a line. Returns whether all of it went. */
async function trickle(line, connection) {
  for (const byte of [0x81, 125, ...Buffer.from(JSON.stringify(line).padEnd(125))]) {
    await sleep(40);
    if (!connection.writable) return false;
    connection.write(Buffer.of(byte));
  }
  return true;
}

test('a field that is undefined does not make a nearest query an area, which has no order', async (context) => {
  const lines = [];
  const node = await connect(context, {}, (line) => line.op === 'watch' && lines.push(line));
  node.starling.watch({ nearest: { lon: 0, lat: 0, k: 3 }, circle: undefined });
  await until(() => lines.length > 0);
  assert.equal(lines[0].changes, false);
});

test('a result may take longer than the patience while its bytes come', async (context) => {
  const node = await connect(context, { patienceMs: 2000 }, (line, send, connection) => {
    if (line.circle) void trickle(resultOf(line), connection);
    else if (line.op === 'watch') send(resultOf(line));
  });
  for (const query of [AREA, AREA, SMALL]) {
    const watch = node.starling.watch(query);
    await until(() => watch.result);
  }
  assert.equal(node.streams, 1);
});

test('a stale node is left only if another may be fresh', async (context) => {
  let pings = 0;
  const node = await connect(context, { patienceMs: 2000 }, (line, send) => {
    if (line.op === 'ping' && node.streams === 1) send({ ...progressOf(line), stale: true, everywhere: ++pings < 30 });
  });
  node.starling.watch(SMALL);
  await until(() => node.streams > 1);
  assert.ok(pings >= 30, `left after ${pings} pings`);
});

async function linesOfChangesSatThrough(context, ...unanswered) {
  let end;
  const ended = new Promise((resolve) => (end = resolve));
  const node = await connect(context, { patienceMs: 2000 }, async (line, send, connection) => {
    if (!line.circle || node.streams > 1) return;
    send(resultOf(line));
    let whole = 0;
    while (whole < 3 && (await trickle({ ...resultOf(line), entered: [], moved: [], left: [] }, connection))) whole++;
    end(whole);
  });
  for (const query of [AREA, ...unanswered]) node.starling.watch(query);
  return ended;
}

test('a node whose changes trickle in is left', async (context) => {
  assert.equal(await linesOfChangesSatThrough(context), 0);
});

test('a watch without a result excuses one long line at most', async (context) => {
  assert.ok((await linesOfChangesSatThrough(context, SMALL)) <= 1);
});

test('watches that never fit throw, and the others go on', async (context) => {
  const { starling } = await connect(context, { retryForMs: 0 }, (line, send) => {
    if (line.op === 'watch') send(line.circle ? { error: NO_ROOM } : resultOf(line));
    else if (line.op === 'ping') send(progressOf(line));
  });
  const [large, small] = [starling.watch(AREA), starling.watch(SMALL)];
  await assert.rejects(
    until(() => large.result),
    /at its limit/,
  );
  await until(() => small.result?.stale === false);
});

test('a running watch waits for room, and a new one throws', async (context) => {
  const script = ['leave', 'full', 'full', 'result', 'full'];
  const node = await connect(context, { patienceMs: 60_000 }, (line, send) => {
    if (line.op !== 'watch') return;
    const step = script.shift();
    const full = { query: line.query, version: line.version, error: 'full', noRoom: true };
    send(step === 'full' ? full : { ...resultOf(line), snapshot: 5 - script.length });
    if (step === 'leave') send({ leaving: true });
  });
  const running = node.starling.watch(SMALL);
  await until(() => running.result?.snapshot === 4);
  assert.equal(node.streams, 3);
  const fresh = node.starling.watch(AREA);
  await assert.rejects(
    until(() => fresh.result),
    /full/,
  );
});

test('a new watch waits for a map that is on its way', async (context) => {
  const script = [true, true, false];
  const node = await connect(context, { patienceMs: 60_000 }, (line, send) => {
    const soon = { query: line.query, version: line.version, error: 'no', noRoom: true, soon: true };
    if (line.op === 'watch') send(script.shift() ? soon : resultOf(line));
  });
  const rider = node.starling.watch(SMALL);
  await until(() => rider.result);
  assert.deepEqual(script, []);
});

test('a moved watch waits for room too', async (context) => {
  const script = [false, true, true, false];
  const node = await connect(context, { patienceMs: 60_000 }, (line, send) => {
    const full = { query: line.query, version: line.version, error: 'full', noRoom: true };
    if (line.op === 'watch') send(script.shift() ? full : { ...resultOf(line), snapshot: line.version });
  });
  const rider = node.starling.watch(SMALL);
  await until(() => rider.result);
  rider.replace(AREA);
  await until(() => rider.result.snapshot === 2);
});

test('a watch resumes though its stream has ended while it rested', async (context) => {
  let hasEnded = false;
  const node = await connect(context, { patienceMs: 60_000 }, (line, send, connection) => {
    if (line.op === 'watch') send({ ...resultOf(line), snapshot: line.version });
    if (line.op !== 'unwatch') return;
    connection.on('close', () => (hasEnded = true));
    send({ leaving: true });
  });
  const watch = node.starling.watch(SMALL);
  const loop = watch[Symbol.asyncIterator]();
  await loop.next();
  await loop.return();
  await until(() => hasEnded);
  await sleep(100); // Past the pause before another connection.
  await until(() => watch.result.snapshot === 2);
});

test('the patience comes back though some watch always waits', async (context) => {
  let [speaks, pings, pongs] = [false, 0, 0];
  const node = await connect(context, { patienceMs: 400 }, (line, send) => {
    if (line.op === 'ping') pings++;
    if (speaks && line.op === 'ping') {
      rider.replace(SMALL);
      send(progressOf(line));
      pongs++;
    } else if (speaks) send(resultOf(line));
  });
  const rider = node.starling.watch(SMALL);
  await until(() => node.streams === 4);
  speaks = true;
  rider.replace(SMALL);
  await until(() => pongs >= 5);
  speaks = false;
  const [streams, before] = [node.streams, pings];
  await until(() => node.streams > streams);
  // The client pings every 100 ms for as long as it waits. A stall of the machine adds no pings.
  assert.ok(pings - before < 25, 'the patience had grown to 3.2 s');
});

test('a result that nobody has read stays in a failover', async (context) => {
  const node = await connect(context, { patienceMs: 60_000 }, (line, send) => {
    if (line.op === 'watch' && node.streams === 1) [resultOf(line), { leaving: true }].forEach(send);
  });
  const watch = node.starling.watch(SMALL);
  await until(() => node.streams === 2);
  assert.deepEqual(watch.result, { snapshot: 1, stale: true, objects: [], count: 0, staleBecause: { cause: 'late' } });
});

test('a watch rests after its loop, and comes back when it is used', async (context) => {
  const ops = [];
  const node = await connect(context, { patienceMs: 60_000 }, (line, send) => {
    if (line.op !== 'ping') ops.push(`${line.op} ${line.query}`);
    if (line.op === 'watch') send(resultOf(line));
  });
  const [kept, dropped] = [node.starling.watch(SMALL), node.starling.watch(SMALL)];
  for (const watch of [kept, dropped]) for await (const { snapshot } of watch) if (snapshot) break;
  assert.ok(kept.result);
  await until(() => ops.length > 2);
  assert.equal(dropped.result.stale, true);
  await until(() => ops.length > 3);
  assert.deepEqual(ops, ['watch 1', 'watch 2', 'unwatch 2', 'watch 2']);
});
