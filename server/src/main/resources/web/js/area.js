// An area that the user draws, and who is in it.
import { clamp, estimateFrom, nextOneIn, oneInFor, polygonOf } from './fleet.js';
import { byId, count, element } from './page.js';

const NAME = 'area';
const CLOSING_PIXELS = 10;
const MOST_MEMBERS = 20_000;
/** Keeps the outline within about a metre of the true edge. */
const OUTLINE_STEP_DEGREES = 0.05;

/** An area's edges are straight in longitude and latitude, so on the map's projection they are curves. */
const outlineOf = (corners) =>
  corners.flatMap((from, index) => {
    const to = corners[(index + 1) % corners.length];
    const length = Math.ceil(Math.abs(to.lat - from.lat) / OUTLINE_STEP_DEGREES) || 1;
    const along = (axis, step) => from[axis] + ((to[axis] - from[axis]) * step) / length;
    return Array.from({ length }, (_, step) => [along('lat', step), along('lng', step)]);
  });

/** The map has a margin beyond the world's edge. */
const onEarth = ({ lat, lng }) => L.latLng(clamp(lat, L.Projection.SphericalMercator.MAX_LATITUDE), clamp(lng, 180));

export class Area {
  #map;
  #stream;
  #fleet;
  #fleetLayer;
  #pane;
  #shape;
  /** One corner makes no line, and a finger has no pointer to draw one to. */
  #firstCorner;
  #label = element('span', 'area-count');
  #summary = '';
  /** The corners so far, or null unless the user is drawing. */
  #corners = null;

  constructor(map, stream, fleet, fleetLayer) {
    this.#map = map;
    this.#stream = stream;
    this.#fleet = fleet;
    this.#fleetLayer = fleetLayer;
    this.#pane = map.createPane(NAME);
    const style = { className: 'result', color: '#fff', weight: 1.5, fillOpacity: 0.07, interactive: false };
    const renderer = L.svg({ pane: NAME });
    this.#shape = L.polygon([], { ...style, renderer });
    this.#firstCorner = L.circleMarker([0, 0], { ...style, className: 'corner', radius: CLOSING_PIXELS, renderer });
    map.on('mousemove', ({ latlng }) => this.isDrawing && this.#draw([...this.#corners, onEarth(latlng)]));
    byId('draw').addEventListener('click', () => (this.isDrawing ? this.#finish() : this.#begin()));
    addEventListener('keydown', ({ key }) => key === 'Escape' && this.isDrawing && this.clear());
  }

  get isDrawing() {
    return this.#corners !== null;
  }

  /** A click on a corner that is there already ends the drawing, so a double click does too. */
  addCorner(clicked) {
    const place = onEarth(clicked);
    const point = this.#map.latLngToLayerPoint(place);
    const isNear = (corner) => this.#map.latLngToLayerPoint(corner).distanceTo(point) < CLOSING_PIXELS;
    if (!this.#corners.some(isNear)) {
      this.#corners.push(place);
      this.#firstCorner.setLatLng(this.#corners[0]).addTo(this.#map);
      this.#draw(this.#corners);
    } else if (this.#corners.length >= 3) {
      this.#finish();
    }
  }

  clear() {
    this.#stream.unwatch(NAME);
    this.#setCorners(null);
    this.#shape.unbindTooltip().remove().setLatLngs([]);
    this.#fleetLayer.highlighted.clear();
    this.#fleetLayer.redraw();
  }

  markStale() {
    const stale = this.#stream.isStale(NAME);
    this.#pane.classList.toggle('stale', stale && !this.isDrawing);
    const text = this.#summary + (stale ? ' (stale)' : '');
    if (this.#label.textContent !== text) {
      this.#label.textContent = text;
      this.#shape.getTooltip()?.update();
    }
  }

  #draw(corners) {
    return this.#shape.setLatLngs(outlineOf(corners));
  }

  #setCorners(corners) {
    this.#corners = corners;
    this.#firstCorner.remove();
    byId('draw').textContent = corners ? 'Finish the area' : 'Draw an area';
    byId('draw').ariaPressed = String(this.isDrawing);
  }

  #begin() {
    this.clear();
    this.#setCorners([]);
    this.#shape.addTo(this.#map);
    this.#map.getContainer().focus();
  }

  #finish() {
    const corners = this.#corners;
    if (corners.length < 3) {
      this.clear();
      return;
    }
    this.#setCorners(null);
    this.#summary = 'counting';
    this.markStale(); // The label still has the last area's count.
    this.#draw(corners).bindTooltip(this.#label, { permanent: true, direction: 'center' });
    this.#watch(polygonOf(corners), oneInFor(this.#fleet.estimate(L.latLngBounds(corners)), MOST_MEMBERS));
  }

  #watch(within, sampleOneIn) {
    this.#stream.watch(NAME, { within, sampleOneIn, changes: true }, (line) => this.#apply(line, within, sampleOneIn));
  }

  #apply(line, within, oneIn) {
    const members = this.#fleetLayer.highlighted;
    if (line.objects) members.clear();
    for (const id of line.left ?? []) members.delete(id);
    for (const object of line.objects ?? line.entered ?? []) members.add(object.id);
    // The first rate is a guess, and an area fills and empties. A sample that is too thin says nothing of the count.
    const fitting = nextOneIn(oneIn, estimateFrom(members.size, oneIn), MOST_MEMBERS);
    if (line.error) {
      this.#summary = line.error;
    } else if (fitting === oneIn) {
      this.#summary = `${oneIn > 1 ? 'about ' : ''}${count(members.size * oneIn)} inside`;
    } else {
      this.#summary = 'counting';
      this.#watch(within, fitting);
    }
  }
}
