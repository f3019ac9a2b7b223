// Cases in which the page could look better than the cluster is.
import assert from 'node:assert/strict';
import { mkdtempSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { after, before, test } from 'node:test';
import { openPage, PORT, shows, starling, until } from './harness.js';

const API = `127.0.0.1:${PORT + 21}`;
const GATE = { lon: 2, lat: 48 };
let node, browser, page, faults;

const call = (method, path, ...rows) =>
  fetch(`http://${API}/v1/${path}`, { method, body: rows.map((row) => JSON.stringify(row)).join('\n') }).then(
    async (reply) => (reply.ok ? await reply.text() : ''),
    () => '',
  );

const report = (id, place = GATE) => ({ op: 'update', id, seq: 1, ...place });

const write = (...rows) =>
  until('the writes are applied', async () => {
    const replies = await call('POST', 'write?live=false', ...rows);
    return replies.match(/"applied"|"duplicate"/g)?.length === rows.length;
  });

/** The page drops its stream of events while it is hidden. */
async function whileHidden(action) {
  const hide = (hidden) =>
    page.evaluate((value) => Object.defineProperty(document, 'hidden', { value, configurable: true }), hidden);
  await Promise.all([page.waitForEvent('requestfailed', (request) => request.url().includes('v1/events')), hide(true)]);
  await action();
  await hide(false);
}

/** Says that a live write waits, as a client does. It makes results stale for as long as it is repeated. */
async function whileAWriteWaits(path, rows, check) {
  const timer = setInterval(() => {
    const request = { method: 'POST', headers: { 'starling-client': 'depot' }, body: rows };
    fetch(`http://${API}/v1/${path}`, request).catch(() => {});
  }, 50);
  try {
    await check();
  } finally {
    clearInterval(timer);
  }
}

before(async () => {
  const folder = mkdtempSync(`${tmpdir()}/starling-map-`);
  node = starling('node', '--dir', folder, '--name', `127.0.0.1:${PORT + 22}`, '--api', API);
  await until('the node has a cluster', () => call('POST', 'init'));
  const fence = { op: 'put', fence: 'gate', version: 1, channel: 'gates', circle: { ...GATE, meters: 100 } };
  await until('there is a fence', async () => /"applied"|"duplicate"/.test(await call('POST', 'fences', fence)));
  await write(report('first'));
  ({ browser, page, faults } = await openPage(`http://${API}/`));
  await shows(page, '#state', /^live$/);
  let probes = 0;
  await until('the page follows the events', async () => {
    await write(report(`probe-${probes++}`));
    return /probe/.test(await page.textContent('#events'));
  });
});

after(async () => {
  await browser?.close();
  node.signal('SIGKILL');
  await node.ended;
});

test('is stale while a late write could change what it shows, and says why', async () => {
  await page.mouse.click(800, 380);
  await page.locator('#nearest li').first().waitFor();
  await whileAWriteWaits('waiting/writes?ms=2000', JSON.stringify(report('late')), async () => {
    await shows(page, '#notice', /^Stale: .*, since a live write from depot waits/);
  });
  await write(report('late'));
  await shows(page, '#state', /^live$/);
});

test('shows the events of a time in which results were stale', () =>
  whileAWriteWaits('waiting?sender=7&ms=2000', '', async () => {
    await shows(page, '#state', /^stale$/);
    for (const id of ['a', 'b', 'c', 'd', 'e', 'f']) await write(report(id));
    await shows(page, '#events li', /^\S+ f enter gate\|\S+ e .*\|\S+ d .*\|\S+ c .*\|\S+ b .*\|\S+ a enter gate$/);
  }));

test('shows those of a time in which it was hidden', async () => {
  await whileHidden(() => write(report('unseen')));
  await shows(page, '#events li', /^\S+ unseen enter gate\|\S+ f enter/);
});

test('marks the gap where events are no longer kept', async () => {
  const refuse = (route) => route.fulfill({ status: 410, json: { error: 'gone' } });
  await whileHidden(() => page.route('**/v1/events*', refuse, { times: 1 }));
  await shows(page, '#events li', /^Some events may be missing here\.\|\S+ unseen/);
});

test('paints an even fleet as an even glow, and a crowd in it as a sharp spot', async () => {
  const { even, crowded } = await page.evaluate(async () => {
    const { drawDensity } = await import('./js/density.js');
    const size = { x: 900, y: 700 };
    let seed = 1;
    const random = () => (seed = (seed * 48_271) % 2_147_483_647) / 2_147_483_647;
    const scatter = (length, width, height) =>
      Array.from({ length }, () => ({ x: 450 + (random() - 0.5) * width, y: 350 + (random() - 0.5) * height }));
    const greensOf = (dots) => {
      const context = new OffscreenCanvas(size.x, size.y).getContext('2d');
      drawDensity(context, size, dots);
      return Array.from(context.getImageData(0, 350, size.x, 1).data).filter((_, index) => index % 4 === 1);
    };
    const fleet = scatter(7500, size.x, size.y);
    return { even: greensOf(fleet), crowded: greensOf([...fleet, ...scatter(1000, 16, 16)]) };
  });
  assert.ok(Math.max(...even) < 1.5 * Math.min(...even), `from ${Math.min(...even)} to ${Math.max(...even)}`);
  assert.ok(crowded[450] > 3 * crowded[490], `${crowded[450]} in the crowd, ${crowded[490]} beside it`);
  assert.deepEqual(faults, []);
});
