// The client against the cluster in STARLING_SERVER, which must want the token in STARLING_TOKEN.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { Starling } from 'starling-client';

const servers = [process.env.STARLING_SERVER];
const starling = new Starling(servers, { token: process.env.STARLING_TOKEN, retryForMs: 120_000 });
const limit = { timeout: 240_000 };
after(() => starling.close());

const update = (id, seq, lon, lat, more) => ({ op: 'update', id, seq, lon, lat, ...more });
const ids = (result) => result.objects.map(({ id }) => id);

async function first(watch, holds = () => true) {
  for await (const result of watch) if (!result.stale && holds(result)) return result;
}

test('a large area comes whole and then as changes', limit, async () => {
  const area = { circle: { lon: 20, lat: 20, meters: 9000 } };
  const fleet = Array.from({ length: 20_000 }, (_, n) => update(`ts-${n}`, 1, 20 + n / 1e6, 20));
  const results = await starling.write(fleet, { live: false });
  assert.equal(results.filter(({ outcome }) => outcome === 'applied' || outcome === 'duplicate').length, 20_000);
  assert.equal((await starling.query(area)).objects.length, 20_000);
  assert.equal((await starling.query({ ...area, count: true })).count, 20_000);
  const members = starling.watch(area, { moves: true });
  const counted = starling.watch({ ...area, count: true });
  await first(members, ({ objects }) => objects.length === 20_000);

  await starling.write([{ op: 'remove', id: 'ts-0', seq: 2 }, update('ts-1', 2, 20, 20.01)]);
  const result = await first(members, ({ count, objects }) => count === 19_999 && objects.some((o) => o.lat === 20.01));
  assert.deepEqual(new Set(ids(result)), new Set(ids({ objects: fleet.slice(1) })));
  assert.deepEqual((await first(counted, ({ count }) => count === 19_999)).objects, []);
});

test('a batch has one snapshot, and a bad query fails alone', limit, async () => {
  await starling.write([update('ts-row-0', 1, 25, 45), update('ts-row-1', 1, 25.1, 45)], { live: false });
  const [west, bad, east] = await starling.queryAll(
    [25, 999, 25.1].map((lon) => ({ nearest: { lon, lat: 45, k: 1 } })),
  );
  assert.deepEqual([ids(west), ids(east), west.snapshot], [['ts-row-0'], ['ts-row-1'], east.snapshot]);
  assert.match(bad.message, /lon/);
});

test('an expired driver has a last place', limit, async () => {
  await starling.write([update('ts-gone', 1, 26, 26, { fixTime: Date.now() - 6e5, ttlSeconds: 1 })], { live: false });
  assert.equal(await starling.get('ts-gone'), undefined);
  const { absent, lon } = await starling.get('ts-gone', { absent: true });
  assert.deepEqual([absent, lon], ['expired', 26]);
});

test('a range follows the fields of reports and marks', limit, async () => {
  const filter = { where: { ts: { min: 37 } } };
  const watch = starling.watch({ nearest: { lon: 25, lat: 55, k: 1 }, filter, include: ['fields', 'heading'] });
  await starling.write([update('ts-f', 1, 25, 55, { heading: 270, fields: { ts: 37 } })]);
  assert.equal((await first(watch, ({ count }) => count === 1)).objects[0].heading, 270);
  const marks = [2 ** 53, NaN].map((seq) => ({ op: 'mark', id: 'ts-f', key: `${seq}`, fields: { seq } }));
  assert.equal((await starling.write(marks))[1].error, 'fields.seq is NaN');
  await first(watch, ({ objects }) => objects[0].fields.seq === 2 ** 53);
  await starling.write([update('ts-f', 2, 25, 55, { fields: { ts: 36.9 } })]);
  await first(watch, ({ count }) => count === 0);
});

test('a space has its own ids and limits', limit, async (t) => {
  await starling.putSpace('ts', { maxIds: 1 });
  const own = new Starling(servers, { token: process.env.STARLING_TOKEN, space: 'ts', retryForMs: 120_000 });
  t.after(() => own.close());
  await own.write([update('ts-own', 1, 25, 25)], { live: false });
  assert.deepEqual(ids(await first(own.watch({ nearest: { lon: 0, lat: 0, k: 9 } }))), ['ts-own']);
  assert.equal(await starling.get('ts-own'), undefined);
  const space = (await starling.spaces()).find(({ name }) => name === 'ts');
  assert.deepEqual([space.maxIds, space.use.ids], [1, 1]);

  await starling.deleteSpace('ts');
  await assert.rejects(own.get('ts-own'), /no space/);
});

test('a rider moves and a driver is followed', limit, async () => {
  const odd = 'ts/ü +?#';
  await starling.write([update(odd, 1, 21, 21, { fixTime: 1.79e12 }), update('ts-b', 1, 21.01, 21)], { live: false });
  assert.ok(Math.abs((await starling.get(odd)).fixTime - 1.79e12) <= 1);
  assert.equal(await starling.get('ts-nobody'), undefined);
  const watch = starling.watch({ nearest: { lon: 21, lat: 21, k: 2 } });
  assert.deepEqual(ids(await first(watch)), [odd, 'ts-b']);
  watch.replace({ nearest: { lon: 21.01, lat: 21, k: 2 } });
  assert.equal(watch.result.stale, true);
  assert.deepEqual(ids(await first(watch)), ['ts-b', odd]);
  watch.replace({ ids: ['ts-b'] });
  await starling.write([update('ts-b', 2, -21, -21)]);
  await first(watch, ({ objects }) => objects[0].lon === -21);
  watch.close();
  assert.equal(await first(watch), undefined);
});

test('a claim belongs to its holder', limit, async () => {
  await starling.write([update('ts-car', 1, 22, 22)]);
  const claim = await starling.claim('ts-car', 'claimed', 'a', 600);
  assert.equal(claim.expires, claim.snapshot + 600e6);
  assert.equal((await starling.claim('ts-car', 'claimed', 'b', 600)).reason, 'holder');
  assert.equal((await starling.claim('ts-nobody', 'claimed', 'b', 600)).reason, 'absent');
  assert.equal((await starling.renew('ts-car', 'claimed', 'b', 600)).outcome, 'conflict');
  await starling.release('ts-car', 'claimed', 'b');
  assert.equal((await starling.renew('ts-car', 'claimed', 'a', 600)).outcome, 'applied');
  await starling.release('ts-car', 'claimed', 'a');
  assert.deepEqual((await starling.get('ts-car')).marks, []);
});

test('a sequence number keeps all its digits', limit, async () => {
  const seq = 2n ** 60n + 1n;
  const rounded = update('ts-long', 2 ** 60 + 1, 24, 24);
  const [refused, , late] = await starling.write([
    rounded,
    update('ts-long', seq, 24, 24),
    update('ts-long', 7, 24, 24),
  ]);
  assert.match(refused.error, /give it as a bigint/);
  assert.equal(late.seq, seq);
  assert.equal((await starling.get('ts-long')).seq, seq);
  assert.equal((await first(starling.watch({ ids: ['ts-long'] }))).objects[0].seq, seq);
});

test('bad input names its cause', limit, async () => {
  const results = await starling.write([update('ts-nan', 1, NaN, 0), update('ts-good', 1, 23, 23)]);
  assert.deepEqual(
    results.map(({ outcome }) => outcome === 'invalid'),
    [true, false],
  );
  const bad = { nearest: { lon: 0, lat: 99, k: 1 } };
  await assert.rejects(starling.query(bad), /lat must be/);
  await assert.rejects(first(starling.watch(bad)), /lat must be/);
  await assert.rejects(first(new Starling(servers, { token: 'not-the-right-token' }).watch(bad)), /401/);
});

test('outcomes tell what did not take effect', async () => {
  const report = { op: 'update', id: 'ts-late', seq: 2, lon: 24, lat: 24 };
  const [, other, late, old] = await starling.write(
    [
      report,
      { ...report, lon: 25 },
      { ...report, seq: 1, tags: ['busy'] },
      { ...report, id: 'ts-old', fixTime: 1_790_000_000_000, ttlSeconds: 1 },
    ],
    { live: false },
  );
  assert.deepEqual([other.outcome, late.outcome, old.expired], ['superseded', 'superseded', true]);
  assert.deepEqual((await starling.get('ts-late')).tags, ['busy']);
});

test('events go on from a cursor', limit, async () => {
  const put = { op: 'put', fence: 'ts/ü', version: 1, channel: 'ts ü', circle: { lon: 25, lat: 25, meters: 9 } };
  assert.equal((await starling.changeFences([put, { ...put, version: -1 }]))[1].outcome, 'invalid');
  assert.deepEqual(
    (await starling.fences()).find(({ fence }) => fence === put.fence),
    put,
  );
  await starling.write([1, 2, 3, 4, 5].map((seq) => update('ts-taxi', seq, 26 - (seq % 2), 25)));
  let cursor;
  for (const seq of [1, 2, 3, 4, 5]) {
    const event = await first(starling.events(put.channel, cursor));
    assert.deepEqual([event.seq, event.event], [seq, seq % 2 ? 'enter' : 'leave']);
    cursor = event.cursor;
  }
  assert.deepEqual(ids(await starling.members(put.fence)), ['ts-taxi']);
  assert.equal(await starling.members('ts-none'), undefined);
  await assert.rejects(first(starling.events('other', cursor)), /another channel/);
});
