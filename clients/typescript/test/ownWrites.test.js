// The table of timed cases that all clients share, on a scripted clock. Only the watch's pings use a socket.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { setImmediate as turn } from 'node:timers/promises';
import { Starling } from 'starling-client';
import { WebSocketServer } from 'ws';

const { Visit } = await import(new URL('visit.js', import.meta.resolve('starling-client')));

const table = readFileSync(new URL('../../own-writes.csv', import.meta.url), 'utf8');
const [columns, ...rows] = table.match(/^[^#\n].*/gm).map((line) => line.split(','));
const OUTCOMES = {
  applied: { outcome: 'applied', snapshot: 20 },
  refused: { outcome: 'refused' },
  noRoom: { outcome: 'refused', retryAfterMs: 1000 },
};
const QUERY = { ids: ['car'] };

function gate() {
  const made = {};
  made.passed = new Promise((resolve) => (made.open = resolve));
  return made;
}

async function until(condition) {
  while (!condition()) await turn();
}

async function verdictsOf(row, context) {
  let [now, onMessage] = [0, () => {}];
  const [outcome, name, answer, ticks] = [gate(), gate(), gate(), new Set()];
  context.mock.method(performance, 'now', () => now);
  context.mock.method(globalThis, 'setInterval', (tick) => ticks.add(tick) && { unref: () => tick });
  context.mock.method(globalThis, 'clearInterval', () => {});
  let names = 0;
  context.mock.method(Visit.prototype, 'exchange', async (path) => {
    const askedAt = now;
    let body = {};
    if (path.startsWith('/v1/write')) body = await outcome.passed;
    else if (path.startsWith('/v1/waiting/writes')) body = names++ ? {} : await name.passed;
    else if (/^.v1.(quer|fences)/.test(path)) body = await answer.passed;
    const bytes = Buffer.from(`${JSON.stringify(body)}\n`);
    return { status: 200, headers: { 'starling-cluster': 'c' }, bytes, askedAt, heardAt: now };
  });
  const server = new WebSocketServer({ host: '127.0.0.1', port: 0 });
  await once(server, 'listening');
  const starling = new Starling([`127.0.0.1:${server.address().port}`], { patienceMs: 600_000, retryForMs: 0 });
  context.after(() => {
    outcome.open({ id: 'car', ...OUTCOMES.applied });
    starling.close();
    server.close();
  });
  const watch = starling.watch(QUERY);
  const [socket] = await once(server, 'connection');
  socket.on('message', (message) => onMessage(JSON.parse(message)));
  const next = (op) => new Promise((resolve) => (onMessage = (line) => line.op === op && resolve(line)));
  await next('watch');

  const snapshot = row.has === 'true' ? 20 : 10;
  const tick = async () => {
    const ping = next('ping');
    ticks.forEach((each) => each());
    return (await ping).token;
  };
  let [calls, pong] = [];
  /** The count of the line that follows it shows when the client has read it. */
  const sendProgress = async (count) => {
    socket.send(JSON.stringify({ query: '1', version: 1, snapshot, stale: false, count: 0 }));
    socket.send(JSON.stringify({ progress: snapshot, stale: false, except: [], pong }));
    socket.send(JSON.stringify({ query: '1', version: 1, snapshot, stale: false, count }));
    await until(() => watch.result?.count === count);
  };
  const steps = {
    due: tick,
    named: () => name.open({ takenOver: true }),
    ends: () => outcome.open({ id: 'car', ...OUTCOMES[row.outcome] }),
    async asked() {
      calls = Promise.all([starling.query(QUERY), starling.queryAll([QUERY]), starling.members('zone')]);
      pong = await tick();
      await sendProgress(1);
    },
    async shown() {
      await sendProgress(2);
      answer.open({ snapshot, stale: false });
    },
  };
  void starling.write([{ op: 'update', id: 'car', seq: 1, lon: 0, lat: 0 }], { live: row.live === 'true' });
  const times = { ...row, due: row.named && 200 };
  const order = Object.keys(steps).filter((step) => times[step]);
  for (const step of order.toSorted((one, other) => times[one] - times[other])) {
    await turn();
    now = Number(times[step]);
    await steps[step]();
  }
  const [query, [oneOfAll], members] = await calls;
  return [query, oneOfAll, members, watch.result].map(({ stale }) => (stale ? 'stale' : 'fresh'));
}

for (const row of rows.map((cells) => Object.fromEntries(columns.map((column, place) => [column, cells[place]])))) {
  test(row.case, async (context) => assert.deepEqual(await verdictsOf(row, context), Array(4).fill(row.verdict)));
}
