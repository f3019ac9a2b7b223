// Keeps a bounded sample of the objects in view. A node scans the regions in view to draw one, so the more objects
// those hold, the less often it is asked.
import { query } from './api.js';
import { repeat } from './page.js';

const MOST_DOTS = 10_000;
const SCANNED_PER_MS = 500;
const LEAST_PAUSE_MS = 1000;
const LOOK_MS = 100;
const MOST_FOR_BOUNDS = 1000;
const MOST_WIDENINGS = 5;
const MARGIN_DEGREES = 1e-4;

export const WORLD = L.latLngBounds([-90, -180], [90, 180]);

/** A power of two, so that a thinner sample is part of a thicker one and the dots stay the same. */
export const oneInFor = (objects, most = MOST_DOTS) => 2 ** Math.max(0, Math.ceil(Math.log2(objects / most)));

/** About how many objects a sample stands for, and rather more than fewer. */
export const estimateFrom = (sampled, oneIn) => oneIn * (3 + sampled);

/** Thickens a sample only with room to spare, so that it does not flip between two rates. */
export const nextOneIn = (oneIn, objects, most = MOST_DOTS) =>
  Math.max(oneInFor(objects, most), Math.min(oneIn, oneInFor(1.2 * objects, most)));

export const clamp = (degrees, most) => Math.max(-most, Math.min(most, degrees));

export const polygonOf = (corners) => ({
  type: 'Polygon',
  coordinates: [[...corners, corners[0]].map(({ lng, lat }) => [clamp(lng, 180), clamp(lat, 90)])],
});

export const polygonAround = (box) =>
  polygonOf([box.getSouthWest(), box.getSouthEast(), box.getNorthEast(), box.getNorthWest()]);

/** How long to wait between two scans of so many objects. */
export const pauseFor = (objects) => Math.max(LEAST_PAUSE_MS, objects / SCANNED_PER_MS);

const sampleWithin = (box, oneIn) => query({ within: polygonAround(box), sampleOneIn: oneIn });

/** The world, with a hole a little larger than the box. */
function outside(box) {
  const hole = L.latLngBounds(
    [box.getSouth() - MARGIN_DEGREES, box.getWest() - MARGIN_DEGREES],
    [box.getNorth() + MARGIN_DEGREES, box.getEast() + MARGIN_DEGREES],
  );
  return { type: 'Polygon', coordinates: [WORLD, hole].flatMap((each) => polygonAround(each).coordinates) };
}

export class Fleet {
  /** The newest answer, with its `box` and `oneIn`. */
  sample = { objects: [], oneIn: 1, stale: false };

  #map;
  #regions;
  #onSample;
  #askedAt = -Infinity;
  #moved = false;

  constructor(map, regions, onSample) {
    this.#map = map;
    this.#regions = regions;
    this.#onSample = onSample;
    map.on('moveend', () => (this.#moved = true));
  }

  start() {
    repeat(async () => {
      await this.#refreshIfDue();
      return LOOK_MS;
    });
  }

  /** Returns a box around nearly all objects, so that a few stray fixes do not decide the view. Null without objects. */
  async boundsOfMost() {
    const { objects } = await sampleWithin(WORLD, oneInFor(this.#regions.objectsTouching(WORLD), MOST_FOR_BOUNDS));
    if (objects.length === 0) return null;
    const strays = Math.floor(objects.length / 100);
    const range = (axis) => objects.map((object) => object[axis]).toSorted((a, b) => a - b);
    const [lons, lats] = [range('lon'), range('lat')];
    return L.latLngBounds([lats[strays], lons[strays]], [lats.at(-1 - strays), lons.at(-1 - strays)]);
  }

  /** A sample would miss a lone far object, so this widens the box by ever thicker samples of what is still outside. */
  async boundsOfAll() {
    const box = await this.boundsOfMost();
    for (let round = 0, oneIn = 0; box && oneIn !== 1 && round < MOST_WIDENINGS; round++) {
      const within = outside(box);
      oneIn = oneInFor((await query({ within, count: true })).count, MOST_FOR_BOUNDS);
      for (const { lat, lon } of (await query({ within, sampleOneIn: oneIn })).objects) box.extend([lat, lon]);
    }
    return box;
  }

  /** About how many objects are in a box, and rather more than fewer. */
  estimate(box) {
    const most = this.#regions.objectsTouching(box);
    const { objects, oneIn, box: sampled } = this.sample;
    if (!sampled?.contains(box)) return most;
    return estimateFrom(objects.filter((object) => box.contains([object.lat, object.lon])).length, oneIn);
  }

  async #refreshIfDue() {
    const box = this.#map.getBounds();
    const pauseMs = pauseFor(this.#regions.objectsTouching(box));
    if (performance.now() - this.#askedAt < (this.#moved ? pauseMs / 4 : pauseMs)) return;
    this.#moved = false;
    this.#askedAt = performance.now();
    try {
      const oneIn = this.#chooseOneIn(box);
      this.sample = { ...(await sampleWithin(box, oneIn)), box, oneIn, askedAt: this.#askedAt };
      // The regions' counts are only an upper bound, so the first sample of a view may be far too thin.
      this.#moved ||= this.#chooseOneIn(box) < oneIn / 2;
      this.#onSample(this.sample);
    } catch {
      this.sample.stale = true;
    }
  }

  #chooseOneIn(box) {
    return nextOneIn(this.sample.oneIn, this.estimate(box));
  }
}
