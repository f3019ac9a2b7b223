// The page in `starling demo`: a moving city, and the controls that only the demo has.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { after, before, test } from 'node:test';
import { drawArea, openPage, paintedPixels, photograph, PORT, shows, starling, until } from './harness.js';

const ADDRESS = `http://127.0.0.1:${PORT}/`;
let demo, browser, page, faults;

before(async () => {
  demo = starling('demo', '--no-browser', '--port', PORT);
  await until('the city is full', () => /p99 freshness|starling demo:/.test(demo.output));
  ({ browser, page, faults } = await openPage(ADDRESS));
});

after(async () => {
  await browser?.close();
  demo.signal('SIGINT');
  await demo.ended;
  console.log(demo.output);
});

test('shows the fleet, and regions in the colours of three nodes', async () => {
  await shows(page, '#state', /^live$/);
  await shows(page, '#nodes-note', /3 of 3 up/);
  await until('the fleet is drawn', async () => (await paintedPixels(page)) > 5000);
  const colors = () => page.locator('.region').evaluateAll((boxes) => boxes.map((box) => box.getAttribute('stroke')));
  await until('each node owns a region', async () => new Set(await colors()).size === 3);
  await photograph(page, 'city');
});

test('the five nearest and an area follow the traffic', async () => {
  await page.mouse.click(1000, 250);
  await page.locator('#nearest li').nth(4).waitFor();
  await drawArea(page, [560, 480], [700, 450], [740, 580], [600, 620]);
  await shows(page, '.area-count', /^[1-9][\d,]* inside/);
  for (const selector of ['#nearest', '.area-count']) {
    const text = async () => (await page.textContent(selector)).replace(' (stale)', '');
    const first = await text();
    await until(`${selector} changes`, async () => (await text()) !== first);
  }
  await photograph(page, 'queries');
});

test("another site's page cannot use the controls", async () => {
  const site = createServer((request, response) => response.end('another site')).listen(PORT + 20, '127.0.0.1');
  await once(site, 'listening');
  try {
    const other = await browser.newPage();
    await other.goto(`http://localhost:${PORT + 20}/`);
    await other.evaluate((target) => fetch(target, { method: 'POST', mode: 'no-cors' }), `${ADDRESS}demo/kill/1`);
    await other.close();
  } finally {
    site.close();
  }
  const { nodes } = await (await fetch(`${ADDRESS}demo/`)).json();
  assert.deepEqual(
    nodes.map((node) => node.running),
    [true, true, true],
  );
});

test('outlives the node that served it, and restarts that node', async () => {
  await page.getByRole('button', { name: 'Kill' }).first().click();
  await shows(page, '#nodes-note', /2 of 3 up/);
  await shows(page, '#state', /^live$/);
  await page.locator('#rider:not(.stale)').waitFor();
  await photograph(page, 'killed');

  const plain = await browser.newPage();
  await plain.goto(`http://127.0.0.1:${PORT + 2}/`);
  await shows(plain, '#nodes .trouble small', /^down$/);
  await plain.close();

  await page.getByRole('button', { name: 'Restart' }).click();
  await shows(page, '#nodes-note', /3 of 3 up/);
});

test('leaves a node dead after a double click on Kill', async () => {
  const button = page.locator('#nodes button').first();
  const posts = [];
  page.on('request', (request) => /demo\/(kill|restart)/.test(request.url()) && posts.push(request.url()));
  await button.click();
  await button.getByText('Restart').waitFor();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await page.waitForResponse(`${ADDRESS}demo/`);
  assert.deepEqual(posts, [`${ADDRESS}demo/kill/0`]);
  await shows(page, '#nodes-note', /2 of 3 up/);
  await button.click();
  await shows(page, '#nodes-note', /3 of 3 up/);
});

test('keeps its Restart buttons through a reload without a majority', async () => {
  for (const button of [0, 1]) {
    await page.locator('#nodes button').nth(button).getByText('Kill').click();
    await page.locator('#nodes button').nth(button).getByText('Restart').waitFor();
  }
  await page.reload();
  await shows(page, '#nodes button', /^Restart all\|Restart all\|Kill$/);
  await page.getByRole('button', { name: 'Kill' }).click();
  await shows(page, '#demo-note', /last node/);
  await page.getByRole('button', { name: 'Restart' }).first().click();
  await shows(page, '#nodes-note', /3 of 3 up/);
  await shows(page, '#state', /^live$/);
});

test('empties the stadium', async () => {
  await page.getByRole('button', { name: 'Empty the stadium' }).press('Enter');
  await shows(page, '#crowd:focus', /Fill the stadium/);
  await until('the crowd leaves', () => demo.output.includes('The crowd goes home'));
});

test('Ctrl-C gives the verdict, and the page says that it has lost the node', async () => {
  await shows(page, '#verdict', /^[1-9][\d,]* answers, 0 wrong/);
  demo.signal('SIGINT');
  await demo.ended;
  assert.match(demo.output, /All was right/);
  await shows(page, '#state', /reconnecting/);
  assert.deepEqual(faults, []);
});
