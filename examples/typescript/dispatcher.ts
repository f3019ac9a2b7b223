// Gives two riders one ride after another in the nearest free car. Usage: npm start -- [SERVER...]
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { Starling, type Filter, type Watch } from 'starling-client';

const FREE: Filter = { all: ['free'], none: ['claimed'] };
const LEASE_SECONDS = 3; // The cars of a dispatcher that dies are free again after this long.

const servers = process.argv.length > 2 ? process.argv.slice(2) : ['127.0.0.1:7000'];
const starling = new Starling(servers, { token: process.env.STARLING_TOKEN });

function say(event: string, ride: string, facts: object = {}): void {
  console.log(JSON.stringify({ event, ride, ...facts }));
}

async function claimNearest(ride: string): Promise<string> {
  const nearby = starling.watch({ nearest: { lon: -73.9855, lat: 40.758, k: 5, maxMeters: 5000 }, filter: FREE });
  for await (const { stale, objects } of nearby) {
    for (const car of stale ? [] : objects) {
      // Other riders see the same car. Only the claim settles who gets it.
      const claim = await starling.claim(car.id, 'claimed', ride, LEASE_SECONDS, FREE);
      if (claim.outcome !== 'applied') continue;
      nearby.close();
      say('claimed', ride, claim);
      return car.id;
    }
  }
  throw new Error('The client was closed.');
}

function show(driver: Watch, ride: string): void {
  const [at, result] = [Date.now() / 1000, driver.result];
  say('shown', ride, { at, stale: result?.stale ?? true, cars: result?.objects ?? [] });
}

async function rider(): Promise<never> {
  for (;;) {
    const ride = randomUUID();
    const car = await claimNearest(ride);
    const driver = starling.watch({ ids: [car] });
    const screen = setInterval(show, 100, driver, ride);
    for (let leg = 0; leg < 2; leg++) {
      await sleep((LEASE_SECONDS * 1000) / 3);
      const renewal = await starling.renew(car, 'claimed', ride, LEASE_SECONDS);
      say(renewal.outcome === 'applied' ? 'renewed' : 'lost', ride, renewal);
      if (renewal.outcome !== 'applied') break;
    }
    clearInterval(screen);
    driver.close();
    say('ended', ride);
    await starling.release(car, 'claimed', ride);
  }
}

await Promise.all([rider(), rider()]);
