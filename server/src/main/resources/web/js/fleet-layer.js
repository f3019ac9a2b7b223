// Draws the sample: as dots by speed class that glide between reports, or as density where dots would mislead.
import { drawDensity } from './density.js';
import { freshContext } from './page.js';

export const SPEED_CLASSES = [
  { name: 'still', color: '#7486a6' },
  { name: 'to 25 km/h', color: '#4fd6c2' },
  { name: 'to 58', color: '#ffd166' },
  { name: 'to 119', color: '#ff8f5a' },
  { name: 'faster', color: '#ff5d8f' },
];

const GLIDE_MS = 1800;
const FRAME_MS = 33;
/** In shares of the equator: about 800 m there. A longer move is a jump, not a drive. */
const LONGEST_GLIDE = 2e-5;
const CROWDED_DOTS = 1000;
const LEAST_DOT_ZOOM = 11.5;
const POINTER_PIXELS = 8;

export class FleetLayer {
  /** Ids that are drawn in white, such as the members of an area. */
  highlighted = new Set();
  /** Ids that something else draws. */
  hidden = new Set();

  #map;
  #canvas = document.createElement('canvas');
  #onDraw;
  #dots = new Map();
  #oneIn = 1;
  #dirty = true;
  #drawnAt = 0;
  #stillFrom = 0;

  /** The listener hears the densest place's objects per km², or null when dots are drawn. */
  constructor(map, onDraw) {
    this.#map = map;
    this.#onDraw = onDraw;
    this.#canvas.className = 'fleet';
    this.pane = map.createPane('fleet');
    this.pane.style.zIndex = 380;
    this.pane.append(this.#canvas);
    map.on('move zoom resize', () => this.redraw());
    requestAnimationFrame((now) => this.#onFrame(now));
  }

  redraw() {
    this.#dirty = true;
  }

  show({ objects, oneIn }) {
    const now = performance.now();
    this.#dots = new Map(objects.map((object) => [object.id, this.#dotFor(object, now)]));
    this.#oneIn = oneIn;
    this.#stillFrom = now + GLIDE_MS;
    this.redraw();
  }

  /** The object whose dot is under a point of the map's container, if any. */
  objectAt(point) {
    let [found, least] = [null, POINTER_PIXELS];
    for (const dot of this.#isDensity() ? [] : this.#dots.values()) {
      const pixels = Math.hypot(dot.x - point.x, dot.y - point.y);
      if (pixels < least) [found, least] = [dot.object, pixels];
    }
    return found;
  }

  #isDensity() {
    return this.#dots.size > CROWDED_DOTS && (this.#oneIn > 2 || this.#map.getZoom() < LEAST_DOT_ZOOM);
  }

  #dotFor(object, now) {
    const old = this.#dots.get(object.id);
    if (old?.object.lon === object.lon && old.object.lat === object.lat) return Object.assign(old, { object });
    const to = this.#map.project([object.lat, object.lon], 0);
    const glides = old && old.to.distanceTo(to) < 256 * LONGEST_GLIDE;
    const from = glides ? old.from.add(old.to.subtract(old.from).multiplyBy(shareDone(old, now))) : to;
    return { object, from, to, since: now, x: 0, y: 0 };
  }

  #onFrame(now) {
    requestAnimationFrame((next) => this.#onFrame(next));
    const gliding = now < this.#stillFrom && !this.#isDensity();
    if (this.#dirty || (gliding && now - this.#drawnAt >= FRAME_MS)) {
      this.#dirty = false;
      this.#drawnAt = now;
      this.#draw(now);
    }
  }

  #draw(now) {
    const size = this.#map.getSize();
    const context = freshContext(this.#canvas, size.x, size.y);
    Object.assign(this.#canvas.style, { width: `${size.x}px`, height: `${size.y}px` });
    L.DomUtil.setPosition(this.#canvas, this.#map.containerPointToLayerPoint([0, 0]));
    const density = this.#isDensity();
    const scale = 2 ** this.#map.getZoom();
    const corner = this.#map.getPixelBounds().min;
    for (const dot of this.#dots.values()) {
      const done = density ? 1 : shareDone(dot, now);
      dot.x = (dot.from.x + (dot.to.x - dot.from.x) * done) * scale - corner.x;
      dot.y = (dot.from.y + (dot.to.y - dot.from.y) * done) * scale - corner.y;
    }
    if (density) {
      const middle = size.divideBy(2);
      const pixelKm = this.#map.getCenter().distanceTo(this.#map.containerPointToLatLng(middle.add([10, 0]))) / 1e4;
      this.#onDraw((drawDensity(context, size, this.#dots.values()) * this.#oneIn) / pixelKm ** 2);
    } else {
      this.#drawDots(context);
      this.#onDraw(null);
    }
  }

  #drawDots(context) {
    const groups = [...SPEED_CLASSES, { color: '#fff' }].map(({ color }) => ({ color, dots: [] }));
    for (const [id, dot] of this.#dots) {
      if (!this.hidden.has(id)) groups.at(this.highlighted.has(id) ? -1 : dot.object.speedClass).dots.push(dot);
    }
    const side = this.#dots.size < 200 ? 6 : Math.max(2, Math.min(5, this.#map.getZoom() - 12));
    for (const { color, dots } of groups) {
      context.fillStyle = color;
      // Squares are several times cheaper than discs, and this small they look the same.
      for (const dot of dots) context.fillRect(dot.x - side / 2, dot.y - side / 2, side, side);
    }
  }
}

const shareDone = (dot, now) => Math.max(0, Math.min(1, (now - dot.since) / GLIDE_MS));
