// The page on a cluster with a space whose leader is lost, for an admin and for a token of that space.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { mkdtempSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { after, before, test } from 'node:test';
import { openPage, PORT, shows, starling, until } from './harness.js';

const [ADMIN, RIDER] = [randomUUID(), randomUUID()];
const folder = mkdtempSync(`${tmpdir()}/starling-map-`);
const nodes = [0, 1, 2].map((index) => ({ name: `127.0.0.1:${PORT + index}`, api: `127.0.0.1:${PORT + 3 + index}` }));
const views = [];
let leader, gateway;

async function call(method, path, body) {
  const request = { method, body, headers: { authorization: `Bearer ${ADMIN}` } };
  const reply = await fetch(`http://${nodes[0].api}/v1/${path}`, request).catch(() => null);
  return reply?.ok ? reply.text() : '';
}

const write = (rows) =>
  until('the writes are applied', async () => {
    const replies = await call('POST', 'write?space=bikes', rows.map((row) => JSON.stringify(row)).join('\n'));
    return replies.match(/"applied"|"duplicate"/g)?.length === rows.length;
  });

/** Stands in for the status until the pointer rests, since the node need not own the region that is there. */
async function restOnRegionOf({ name }) {
  const { page } = views[0];
  await page.route('**/v1/status*', async (route) => {
    const json = await (await route.fetch()).json();
    for (const region of json.regions ?? []) region.owner = name;
    await route.fulfill({ json });
  });
  await until('the pointer names it', async () => {
    await page.mouse.move(700, 200, { steps: 2 });
    return (await page.textContent('#pointer')).includes(name);
  });
  await page.unrouteAll({ behavior: 'wait' });
}

const inBoth = (check) => Promise.all(views.map(({ page }) => check(page)));

before(async () => {
  writeFileSync(`${folder}/tokens`, `admin ${ADMIN}\nread ${RIDER} space=bikes\n`);
  const shared = ['--seeds', nodes.map(({ name }) => name).join(), '--tokens', `${folder}/tokens`];
  nodes.forEach((node, index) => {
    node.run = starling('node', '--dir', `${folder}/${index}`, '--name', node.name, '--api', node.api, ...shared);
  });
  await until('there is a cluster', () => call('POST', 'init'));
  await until('there is a space', () => call('PUT', 'spaces/bikes'));
  const bike = { op: 'update', seq: 1, lat: 48, ttlSeconds: 3600, tags: ['on duty'] };
  await write(Array.from({ length: 50 }, (_, index) => ({ ...bike, id: `bike-${index}`, lon: 2 + index / 1000 })));
  await write([{ op: 'remove', id: 'bike-0', seq: 2 }]);
  await until('the cluster is healthy', async () => {
    const status = JSON.parse((await call('GET', 'status')) || '{}');
    leader = nodes.find(({ name }) => name === status.leader);
    return status.problems?.length === 0;
  });
  gateway = nodes.find((node) => node !== leader);
  for (const token of [ADMIN, RIDER]) {
    const view = await openPage(`http://${gateway.api}/`);
    views.push(view);
    await view.page.evaluate((given) => sessionStorage.setItem('token', given), token);
    await view.page.goto(`http://${gateway.api}/?space=bikes`);
  }
});

after(async () => {
  await Promise.all(views.map(({ browser }) => browser.close()));
  for (const { run } of nodes) run.signal('SIGKILL');
  await Promise.all(nodes.map(({ run }) => run.ended));
});

test('counts no removed object', () => inBoth((page) => shows(page, '#total-objects', /^49$/)));

test('filters by a tag with a space in it', async () => {
  const { page } = views[1];
  await page.fill('#rider-tags', 'on duty');
  await page.mouse.click(800, 300);
  await page.locator('#nearest li').nth(4).waitFor();
});

test('keeps the count through the loss of the leader, and shows that node as down', async () => {
  await inBoth((page) => shows(page, '#nodes-note', /^3 of 3 up$/));
  await restOnRegionOf(leader);
  leader.run.signal('SIGKILL');
  await inBoth((page) =>
    until('the leader is down', async () => {
      const [total, note, rows] = await page.locator('#total-objects, #nodes-note, #nodes').allTextContents();
      assert.equal(total, '49');
      if (rows.includes('silent')) assert.notEqual(note, '3 of 3 up');
      return rows.includes('down') && note === '2 of 3 up';
    }),
  );
});

test('names no dead host under a pointer that rests', async () => {
  await shows(views[0].page, '#pointer', new RegExp(`^(?![^]*${leader.name})[^]*Region`));
});

test('calls no node healthy while its own is frozen', async () => {
  const { page } = views[0];
  await page.evaluate(() => (AbortSignal.timeout = () => new AbortController().signal));
  await page.waitForRequest(/status/);
  gateway.run.signal('SIGSTOP');
  await shows(page, '#nodes small', /^no status\|no status\|no status$/);
  await page.locator('#totals.stale').waitFor();
  assert.deepEqual(
    views.flatMap(({ faults }) => faults),
    [],
  );
});

test('marks both dead nodes once the majority is lost', async () => {
  const { page } = views[0];
  gateway.run.signal('SIGCONT');
  const dead = nodes.filter((node) => node !== gateway);
  for (const { run } of dead) run.signal('SIGKILL');
  await shows(page, '#nodes .trouble small', /^no answer\|no answer$/);
  assert.deepEqual(
    await page.locator('#nodes .trouble div span').allTextContents(),
    dead.map(({ name }) => name),
  );
  assert.equal(await page.textContent('#nodes li:not(.trouble) small'), 'answers, without a majority');
});
