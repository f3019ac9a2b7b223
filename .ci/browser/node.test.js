// The page on one ordinary node with tokens, whose objects the test places itself.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { mkdtempSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { after, before, test } from 'node:test';
import { dragRider, drawArea, openPage, paintedPixels, photograph, PORT, shows, starling, until } from './harness.js';

const API = `127.0.0.1:${PORT + 21}`;
const [READER, WRITER, ADMIN] = [randomUUID(), randomUUID(), randomUUID()];
const MARKUP = '<img src=x><b>bold</b>';
const folder = mkdtempSync(`${tmpdir()}/starling-map-`);
let node, browser, page, faults;
let seq = 0;

async function startNode() {
  const name = `127.0.0.1:${PORT + 22}`;
  const tokens = `${folder}/tokens`;
  node = starling('node', '--dir', `${folder}/data`, '--name', name, '--api', API, '--tokens', tokens);
  const init = { method: 'POST', headers: { authorization: `Bearer ${ADMIN}` } };
  await until('the node has a cluster', () => succeeds('/v1/init', init));
  await until('the node is ready', () => succeeds('/readyz'));
}

function succeeds(path, request) {
  return fetch(`http://${API}${path}`, request).then(
    (reply) => reply.ok,
    () => false,
  );
}

async function stopNode() {
  node.signal('SIGKILL');
  await node.ended;
}

async function place(objects) {
  seq++;
  const body = objects.map((object) => JSON.stringify({ op: 'update', seq, ...object })).join('\n');
  await until('the writes are applied', async () => {
    const reply = await fetch(`http://${API}/v1/write`, {
      method: 'POST',
      body,
      headers: { authorization: `Bearer ${WRITER}` },
    });
    return (await reply.text()).match(/"applied"|"duplicate"/g)?.length === objects.length;
  });
}

async function giveToken(token) {
  await page.fill('#token input', token);
  await page.keyboard.press('Enter');
}

async function pan(arrow) {
  await page.keyboard.press(`Arrow${arrow}`);
  await page.locator('.leaflet-pan-anim').waitFor({ state: 'detached' });
}

async function placeAndFind(object) {
  await place([object]);
  await page.fill('#find-id', object.id);
  await page.keyboard.press('Enter');
  await shows(page, '#found', new RegExp(`^${object.id} at`));
}

async function foundAt() {
  const { x, y, width, height } = await page.locator('.found').boundingBox();
  return [x + width / 2, y + height / 2];
}

/** Changes the regions in each status, and returns once the page has shown one. */
async function changeStatus(change) {
  await page.route('**/v1/status', async (route) => {
    const response = await route.fetch();
    const status = await response.json();
    await route.fulfill({ response, json: response.ok() ? { ...status, regions: change(status.regions) } : status });
  });
  for (let poll = 0; poll < 3; poll++)
    await page.waitForResponse((reply) => reply.url().endsWith('/status') && reply.ok());
}

before(async () => {
  writeFileSync(`${folder}/tokens`, `read ${READER}\nwrite ${WRITER}\nadmin ${ADMIN}\n`);
  await startNode();
  ({ browser, page, faults } = await openPage(`http://${API}/`));
});

after(async () => {
  await browser?.close();
  await stopNode();
});

test('asks for a token until it gets a good one, and has no demo controls', async () => {
  await giveToken('not-one-of-the-tokens');
  await shows(page, '#token[open] .error', /token/);
  await photograph(page, 'token');
  await giveToken(READER);
  await shows(page, '#notice', /No objects yet/);
  assert.deepEqual(await page.getByRole('button').allTextContents(), ['+', '−', 'Draw an area', 'Clear', 'Show all']);
});

test('ranks the nearest as a rider is dragged, with ids and tags as text', async () => {
  // Seven in a row from west to east, across the middle of the map.
  const ids = [MARKUP, 'b', 'c', 'd', 'e', 'f', 'g'];
  await place(ids.map((id, index) => ({ id, lon: 151.2 + index / 100, lat: -33.9, tags: index ? [] : [MARKUP] })));
  // The notice goes when the map has zoomed to them. The whole world's view may show all seven before that.
  await shows(page, '#notice', /^$/);
  await shows(page, '#sample', /^7 in view/);
  await page.mouse.click(1270, 300);
  await shows(page, '#nearest .id', /^g\|f\|e\|d\|c$/);
  await dragRider(page, 360, 300);
  await shows(page, '#nearest .id', /^<img src=x><b>bold<\/b>\|b\|c\|d\|e$/);
  assert.equal(await page.textContent('#nearest .tags'), MARKUP);
  const first = await page.locator('#map .rank').first().boundingBox();
  await page.click('#clear');
  await page.mouse.move(first.x + first.width / 2, first.y + first.height / 2);
  await shows(page, '#pointer', /^<img src=x>/);
  assert.equal(await page.locator('b:text("bold"), img[src=x]').count(), 0);
  await page.mouse.click(360, 300);
});

test('shows no results while the node refuses the filter', async () => {
  await page.fill('#rider-tags', 'x'.repeat(200));
  await shows(page, '#rider-hint', /128 bytes/);
  await place([{ id: 'b', lon: 151.2101, lat: -33.9 }]);
  await page.waitForTimeout(1000);
  assert.equal(await page.locator('#nearest .id').count(), 0);
  await shows(page, '#rider-hint', /128 bytes/);
  await page.fill('#rider-tags', '');
  await shows(page, '#nearest .id', /\|b\|c\|d\|e$/);
});

test('works by keyboard alone', async () => {
  await page.focus('#rider-tags');
  while (!(await page.locator('#map:focus').count())) await page.keyboard.press('Tab');
  await page.locator('#centre').waitFor();
  await page.keyboard.press('Enter');
  await shows(page, '#nearest .id', /^d\|/);
  await page.press('#draw', 'Enter');
  // A triangle around d, which is in the middle.
  for (const arrows of [['Up'], ['Down', 'Down', 'Left'], ['Right', 'Right'], []]) {
    for (const arrow of arrows) await pan(arrow);
    await page.keyboard.press('Enter');
  }
  await shows(page, '.area-count', /^1 inside/);
  await photograph(page, 'keyboard');
  for (const arrow of ['Left', 'Up']) await pan(arrow);
  await shows(page, '#pointer', /^d /);
  await page.press('#clear', 'Enter');
  await page.mouse.click(360, 300);
});

test('counts an area as objects leave it', async () => {
  await drawArea(page, [740, 300], [1275, 300], [1275, 460], [740, 460]);
  await shows(page, '.area-count', /^4 inside/);
  await place([{ id: 'g', lon: 151.205, lat: -33.9 }]);
  await shows(page, '.area-count', /^3 inside/);
  await shows(page, '#nearest .id', /\|g\|b\|c\|d$/);
});

test('marks results stale by itself while the node is frozen', async () => {
  await shows(page, '#state', /^live$/);
  node.signal('SIGSTOP');
  await shows(page, '#state', /stale|reconnecting/);
  await shows(page, '.area-count', /stale/);
  assert.match(
    await page
      .locator('#map .rank')
      .first()
      .evaluate((rank) => getComputedStyle(rank).filter),
    /grayscale/,
  );
  await photograph(page, 'stale');
  node.signal('SIGCONT');
  await shows(page, '.area-count', /^3 inside$/);
});

test('has its queries again after a restart', async () => {
  await stopNode();
  await shows(page, '#state', /reconnecting/);
  await startNode();
  await place([{ id: 'g', lon: 151.26, lat: -33.9 }]);
  await shows(page, '.area-count', /^4 inside$/);
  await shows(page, '#nearest .id', /\|b\|c\|d\|e$/);
});

test('shows all though a query for that is refused, unless the map is moved meanwhile', async () => {
  let counts = 0;
  let beforeRefusal;
  const countsOutside = (request) => request.postDataJSON()?.count && request.postDataJSON().within.coordinates[1];
  await page.route('**/v1/query', async (route) => {
    if (!countsOutside(route.request()) || ++counts > 2) return route.continue();
    await beforeRefusal?.();
    await route.fulfill({ status: 503, json: { error: 'Try again.' } });
  });
  await page.focus('#map');
  while ((await page.textContent('#sample')) !== '0 in view') await pan('Up');

  beforeRefusal = () => page.focus('#map').then(() => pan('Up'));
  await Promise.all([page.waitForResponse((reply) => countsOutside(reply.request())), page.click('#fit')]);
  for (let poll = 0; poll < 3; poll++) await page.waitForRequest('**/v1/status');
  assert.equal(counts, 1);

  beforeRefusal = null;
  await page.click('#fit');
  await shows(page, '#sample', /^7 in view/);
  await page.unroute('**/v1/query');
});

test('shows how old the count and the dots are', async () => {
  const ages = '#total-age, #sample-age';
  let answer;
  const answering = new Promise((resolve) => (answer = resolve));
  await page.route('**/v1/query', (route) => answering.then(() => route.continue()));
  await shows(page, ages, /^([3-9]|\d\d+) s ago\|([3-9]|\d\d+) s ago$/);
  answer();
  await shows(page, ages, /^[01] s ago\|[01] s ago$/);
  await page.unrouteAll({ behavior: 'wait' });
});

test('works by touch on a phone', async () => {
  const phone = await browser.newPage({ viewport: { width: 390, height: 800 }, hasTouch: true, isMobile: true });
  await phone.addInitScript((token) => sessionStorage.setItem('token', token), READER);
  await phone.goto(`http://${API}/`);
  await shows(phone, '#sample', /^7 in view/);
  await phone.touchscreen.tap(200, 250);
  await phone.locator('.rider').waitFor();
  assert.ok(await phone.locator('#pointer').isHidden());

  await phone.tap('#draw');
  await phone.touchscreen.tap(5, 160);
  await phone.locator('path.corner').waitFor();
  await photograph(phone, 'phone');
  for (const [x, y] of [
    [385, 160],
    [385, 350],
    [5, 350],
    [5, 160],
  ])
    await phone.touchscreen.tap(x, y);
  await shows(phone, '.area-count', /^\d inside/);
  assert.equal(await phone.locator('path.corner').count(), 0);
  await phone.close();
});

test('draws a large fleet as density, from a bounded sample', async () => {
  const spiral = (index) => {
    const degrees = 0.1 * (index / 60_000) ** 1.5;
    return {
      id: `car-${index}`,
      lon: 151.23 + degrees * Math.cos(index * 2.4),
      lat: -33.9 + degrees * Math.sin(index * 2.4),
    };
  };
  await page.click('#clear');
  await place(Array.from({ length: 60_000 }, (_, index) => spiral(index)));
  await shows(page, '#total-objects', /60,007/);
  await page.click('#fit');
  await shows(page, '#sample', /^about (5[6-9]|6[0-3]),\d{3} in view, 1 in 8 drawn/);
  await page.locator('#density').waitFor();
  assert.ok((await paintedPixels(page)) > 50_000);
  await photograph(page, 'density');
});

test('counts a nearly empty area exactly, though one of its corners is out of view', async () => {
  // Stands for a cluster whose regions are large, so that they say little of what a small area holds.
  await changeStatus((regions) => regions.map((region) => ({ ...region, objects: 200_000 })));
  await placeAndFind({ id: 'lone', lon: 151.23, lat: -33 });
  const [x, y] = await foundAt();
  await page.click('#draw');
  for (const right of [-20, 20]) await page.mouse.click(x + right, y + 20);
  for (let step = 0; step < 11; step++) await pan('Up');
  await page.mouse.click(x, 300);
  await page.click('#draw');
  await shows(page, '.area-count', /inside/);
  assert.match(await page.textContent('.area-count'), /^1 inside/);
  await page.unrouteAll({ behavior: 'wait' });
  await page.click('#clear');
});

test('names the twin that answers a box, wherever it stands in the status', async () => {
  await changeStatus((regions) =>
    regions.flatMap((region) => {
      const idle = { ...region, owner: 'idle', share: 0, queries: 0 };
      return [
        { ...idle, id: -region.id },
        { ...region, share: 1, queries: 7 },
        { ...idle, id: region.id + 1e6 },
      ];
    }),
  );
  await page.mouse.move(700, 200);
  await shows(page, '#pointer', /Region \d+ on 127[^\n]*, 7 queries$/);
  assert.doesNotMatch(await page.textContent('#pointer'), /idle/);
  assert.doesNotMatch(await page.textContent('#nodes small'), /^0 regions/);
  await page.unrouteAll({ behavior: 'wait' });
});

test('finds an id as text, follows it, and shows it among all however far it is', async () => {
  const id = `far ${MARKUP}`;
  const isInView = async () => {
    const { x, y } = await page.locator('.found').boundingBox();
    return x > 340 && x < 1280 && y > 0 && y < 760;
  };
  await page.fill('#find-id', id);
  await page.keyboard.press('Enter');
  await shows(page, '#found', /is not there now/);
  await place([{ id, lon: -58.4, lat: -34.6, tags: ['free'] }]);
  await shows(page, '#found', /^far <img src=x><b>bold<\/b> at -58.4, -34.6\nfree$/);
  await place([{ id, lon: 13.4, lat: 52.5 }]);
  await shows(page, '#found', /13.4, 52.5/);
  assert.ok(await isInView());
  await shows(page, '#sample', /^1 in view/);
  await page.click('#fit');
  await shows(page, '#sample', /^about (5[6-9]|6[0-3]),\d{3} in view/);
  assert.ok(await isInView());
  assert.equal(await page.locator('img[src=x]').count(), 0);
  await page.click('#key summary');
  await photograph(page, 'found');
  assert.deepEqual(faults, []);
});

test('draws a very large area in the shape that it counts', async () => {
  await page.click('#clear');
  await placeAndFind({ id: 'probe', lon: -30, lat: 45 });
  const zoomOut = page.locator('.leaflet-control-zoom-out:not(.leaflet-disabled)');
  while (await zoomOut.count()) await zoomOut.click();
  const probe = await foundAt();
  const near = (right, down) => [probe[0] + right, probe[1] + down];
  // On the screen a straight edge between the first two would pass above the probe. The true one bends below it.
  await drawArea(page, near(-100, 90), near(100, -110), near(-100, -110));
  await shows(page, '.area-count', /^1 inside/);
  const isDrawnInside = (path, point) =>
    path.isPointInFill(new DOMPoint(...point).matrixTransform(path.getScreenCTM().inverse()));
  assert.ok(await page.locator('.leaflet-area-pane path').evaluate(isDrawnInside, probe));
  assert.deepEqual(faults, []);
});

test('shows an admin the space that it chooses, and a token of one space only that', async () => {
  const headers = { authorization: `Bearer ${ADMIN}` };
  const body = JSON.stringify({ op: 'update', id: 'probe', seq: 1, lon: 2, lat: 48 });
  await until('there is a space', () => succeeds('/v1/spaces/bikes', { method: 'PUT', headers }));
  await until('it has a bike', async () => {
    await succeeds('/v1/write?space=bikes', { method: 'POST', headers, body });
    return succeeds('/v1/objects/probe?space=bikes', { headers });
  });
  const reopenWith = async (token) => {
    await page.evaluate((given) => sessionStorage.setItem('token', given), token);
    await page.goto(`http://${API}/`);
  };

  await reopenWith(ADMIN);
  await page.selectOption('#space', 'bikes');
  await page.waitForURL(/space=bikes/);
  await shows(page, '#total-objects', /^1$/);
  await shows(page, '#sample', /^1 in view/);
  await photograph(page, 'space');

  const own = randomUUID();
  writeFileSync(`${folder}/tokens`, `admin ${ADMIN}\nread ${own} space=bikes\n`);
  await until('the token counts', () => succeeds('/v1/status', { headers: { authorization: `Bearer ${own}` } }));
  await reopenWith(own);
  await shows(page, '#sample', /^1 in view/);
  await shows(page, '#state', /live/);
  assert.deepEqual(await page.locator('#space option').allTextContents(), ['bikes']);
  assert.deepEqual(faults, []);
});
