// The stored fences in view, and the newest events of one channel.
import { call } from './api.js';
import { byId, count, element, repeat, say } from './page.js';

const COLOR = '#ffb454';
const MOST_LOADED = 200_000;
const MOST_DRAWN = 2000;
const MOST_CHANNELS = 100;
const SHOWN_EVENTS = 6;
const FLASH_MS = 700;
const RELOAD_MS = 10_000;
const STREAM_MS = 60_000;
/** The page shows what is new, so it skips to the present once it has been so far behind for so long. */
const [FAR_MICROS, PATIENCE_MS] = [5_000_000, 3000];
const CALM = { fillOpacity: 0.08, weight: 1.5 };

/** Gives a response's JSON Lines, as many at a time as have come. */
async function* linesOf(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  try {
    for (let rest = '', part; !(part = await reader.read()).done;) {
      const lines = (rest + part.value).split('\n');
      rest = lines.pop();
      yield lines.map((line) => JSON.parse(line));
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

const cornersOf = ({ type, coordinates }) => L.GeoJSON.coordsToLatLngs(coordinates, type === 'Polygon' ? 1 : 2);

function boundsOf({ circle, within }) {
  if (circle) return L.latLng(circle.lat, circle.lon).toBounds(2 * circle.meters);
  return L.latLngBounds(cornersOf(within).flat(2));
}

export class Fences {
  #map;
  #renderer;
  #all = [];
  #shapes = new Map();
  #stored = 0;
  #loaded = { stored: 0, at: 0 };
  #snapshot = 0;
  /** How far the events of a channel have been read. */
  #place = { channel: '', cursor: 'now' };

  constructor(map) {
    this.#map = map;
    Object.assign(map.createPane('fences').style, { zIndex: 395, pointerEvents: 'none' });
    this.#renderer = L.canvas({ pane: 'fences' });
    map.on('moveend', () => this.#draw());
    byId('channel').addEventListener('change', () => this.#turnToChannel());
    repeat(() =>
      this.#load().then(
        () => 500,
        () => RELOAD_MS,
      ),
    );
    repeat(() =>
      this.#follow().then(
        () => 100,
        () => 500,
      ),
    );
  }

  /** Takes the number of fences and the snapshot from the status. */
  expect(stored, snapshot) {
    this.#snapshot = snapshot;
    this.#stored = stored;
    byId('fences').hidden = stored === 0;
  }

  /** A fence can change while their number stays. The more there are, the less often that is looked for. */
  async #load() {
    const isOld = this.#stored > 0 && performance.now() - this.#loaded.at > RELOAD_MS + 10 * this.#stored;
    if (this.#stored === this.#loaded.stored && !isOld) return;
    const [stored, all] = [this.#stored, []];
    for await (const fences of linesOf(await call('v1/fences', undefined, STREAM_MS))) {
      for (const fence of fences) all.push({ ...fence, bounds: boundsOf(fence) });
      if (all.length >= MOST_LOADED) break;
    }
    this.#loaded = { stored, at: performance.now() };
    this.#all = all;
    const chosen = byId('channel').value;
    const channels = [...new Set(all.map(({ channel }) => channel))].slice(0, MOST_CHANNELS);
    byId('channel').replaceChildren(...channels.map((name) => new Option(name, name, false, name === chosen)));
    this.#shapes.forEach((shape) => shape.remove());
    this.#shapes.clear();
    this.#draw();
  }

  #draw() {
    const view = this.#map.getBounds();
    const inView = this.#all.filter(({ bounds }) => bounds.intersects(view));
    const shapes = new Map(inView.slice(0, MOST_DRAWN).map((fence) => [fence.fence, this.#shapeOf(fence)]));
    for (const [name, shape] of this.#shapes) if (!shapes.has(name)) shape.remove();
    this.#shapes = shapes;
    say(byId('fences-note'), `${count(shapes.size)} of ${count(this.#stored)} drawn`);
  }

  #shapeOf({ fence, circle, within }) {
    if (this.#shapes.has(fence)) return this.#shapes.get(fence);
    const options = { ...CALM, renderer: this.#renderer, interactive: false, color: COLOR, radius: circle?.meters };
    const shape = circle ? L.circle([circle.lat, circle.lon], options) : L.polygon(cornersOf(within), options);
    return shape.addTo(this.#map);
  }

  #turnToChannel() {
    if (this.#place.channel === byId('channel').value) return;
    this.#place = { channel: byId('channel').value, cursor: 'now' };
    byId('events').replaceChildren();
  }

  async #follow() {
    this.#turnToChannel();
    const place = this.#place;
    if (!place.channel) return;
    try {
      if (await this.#read(place)) return;
    } catch (failure) {
      // Only a cursor that the cluster refuses is of no use later.
      if (place.cursor === 'now' || ![400, 410].includes(failure.status)) throw failure;
    }
    place.cursor = 'now';
    if (place === this.#place) this.#list(element('li', 'gap', 'Some events may be missing here.'));
  }

  /** Returns false if it cannot keep up. */
  async #read(place) {
    const path = `v1/events?${new URLSearchParams({ channel: place.channel, after: place.cursor })}`;
    let nearAt = performance.now();
    for await (const lines of linesOf(await call(path, undefined, STREAM_MS))) {
      this.#turnToChannel();
      if (document.hidden || place !== this.#place) break;
      const last = lines.findLast((line) => line.cursor);
      if (!last) continue;
      place.cursor = last.cursor;
      lines
        .filter((line) => line.event)
        .slice(-SHOWN_EVENTS)
        .forEach((event) => this.#show(event));
      if (this.#snapshot - (last.progress ?? last.snapshot) < FAR_MICROS) nearAt = performance.now();
      else if (performance.now() - nearAt > PATIENCE_MS) return false;
    }
    return true;
  }

  #list(item) {
    byId('events').prepend(item);
    byId('events').children[SHOWN_EVENTS]?.remove();
  }

  #show({ fence, id, event, time }) {
    this.#list(element('li', '', `${new Date(time).toLocaleTimeString('en-GB')} ${id} ${event} ${fence}`));
    const shape = this.#shapes.get(fence)?.setStyle({ fillOpacity: 0.4, weight: 3 });
    setTimeout(() => shape?.setStyle(CALM), FLASH_MS);
  }
}
