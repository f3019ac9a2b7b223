// What the page says of a report that is old.
import assert from 'node:assert/strict';
import { mkdtempSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { after, before, test } from 'node:test';
import { openPage, PORT, shows, starling, until } from './harness.js';

const API = `127.0.0.1:${PORT + 21}`;
const SIX_HOURS_MS = 6 * 3600 * 1000;
let node, browser, page;

const post = (path, body) =>
  fetch(`http://${API}${path}`, { method: 'POST', body }).then(
    async (reply) => (reply.ok ? await reply.text() : ''),
    () => '',
  );

before(async () => {
  const folder = mkdtempSync(`${tmpdir()}/starling-map-`);
  node = starling('node', '--dir', folder, '--name', `127.0.0.1:${PORT + 22}`, '--api', API);
  await until('the node has a cluster', () => post('/v1/init'));
  const report = { op: 'update', id: 'car', seq: 1, lon: 2, lat: 48, fixTime: Date.now() - SIX_HOURS_MS };
  await until('the report is applied', async () =>
    /"applied"|"duplicate"/.test(await post('/v1/write', JSON.stringify(report))),
  );
  ({ browser, page } = await openPage(`http://${API}/`));
  await page.fill('#find-id', 'car');
  await page.keyboard.press('Enter');
  await shows(page, '#found', /^car at/);
});

after(async () => {
  await browser?.close();
  node.signal('SIGKILL');
  await node.ended;
});

test('finds a vehicle whose last fix is old', () => shows(page, '#found', /^car at 2, 48/));

test('shows the age of that fix', async () => {
  assert.match(await page.textContent('#found'), /\b6 ?h/);
});

test('shows it among the nearest too, until a report from the same place makes it current', async () => {
  await page.mouse.click(800, 300);
  await shows(page, '#nearest .age', /^6 h old$/);
  await post('/v1/write', JSON.stringify({ op: 'update', id: 'car', seq: 2, lon: 2, lat: 48 }));
  await until('the fix is current', async () => !/6 h/.test(await page.textContent('aside')));
});
