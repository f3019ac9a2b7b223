// A rider on the map, and the five objects nearest to it.
import { clamp } from './fleet.js';
import { byId, count, element, labelsOf, oldFixOf, say } from './page.js';

const NAME = 'rider';
const BADGE_ROOM_PIXELS = 18;
const HINT = byId('rider-hint').textContent;

const distance = (meters) => (meters < 10_000 ? `${count(meters)} m` : `${count(meters / 1000)} km`);

export class Rider {
  #map;
  #stream;
  #fleetLayer;
  #marker;
  #renderer;
  #pane;
  #result = L.layerGroup();
  #nearest = [];
  #heardAt = 0;

  constructor(map, stream, fleetLayer) {
    this.#map = map;
    this.#stream = stream;
    this.#fleetLayer = fleetLayer;
    this.#pane = map.createPane(NAME);
    this.#pane.style.zIndex = 620;
    this.#renderer = L.svg({ pane: NAME });
    this.#result.addTo(map);
    const icon = L.divIcon({ className: 'rider', iconSize: [16, 16] });
    this.#marker = L.marker([0, 0], { icon, pane: NAME, draggable: true, zIndexOffset: 1000, title: 'Rider' });
    this.#marker.on('drag', () => this.#ask());
    map.on('zoomend', () => this.#draw());
    byId('rider-tags').addEventListener('input', () => map.hasLayer(this.#marker) && this.#ask());
  }

  place(where) {
    this.#marker.setLatLng(where).addTo(this.#map);
    this.#ask();
  }

  clear() {
    this.#stream.unwatch(NAME);
    this.#marker.remove();
    this.#show([], HINT);
  }

  markStale() {
    const stale = this.#map.hasLayer(this.#marker) && this.#stream.isStale(NAME);
    for (const part of [this.#pane, byId('rider')]) part.classList.toggle('stale', stale);
    say(byId('rider-note'), stale ? 'stale' : '');
    this.#showAges();
  }

  #ask() {
    const { lng, lat } = this.#marker.getLatLng().wrap();
    const all = byId('rider-tags')
      .value.split(',')
      .map((tag) => tag.trim())
      .filter(Boolean);
    this.#stream.watch(NAME, { nearest: { lon: lng, lat: clamp(lat, 90), k: 5 }, filter: { all } }, (line) => {
      this.#show(line.objects ?? [], line.error ?? (line.objects.length === 0 ? 'No object matches.' : ''));
    });
    this.#draw();
  }

  #show(nearest, hint) {
    this.#nearest = nearest;
    this.#heardAt = performance.now();
    say(byId('rider-hint'), hint);
    const rows = nearest.map((object, index) =>
      element(
        'li',
        '',
        element('span', 'rank', index + 1),
        element('span', 'id', object.id),
        element('span', 'tags', labelsOf(object)),
        element('span', 'age'),
        element('span', 'meters', distance(object.meters)),
      ),
    );
    byId('nearest').replaceChildren(...rows);
    this.#showAges();
    this.#fleetLayer.hidden = new Set(nearest.map((object) => object.id));
    this.#fleetLayer.redraw();
    this.#draw();
  }

  #showAges() {
    byId('nearest')
      .querySelectorAll('.age')
      .forEach((cell, index) => {
        const age = oldFixOf(this.#nearest[index], this.#heardAt);
        say(cell, age && `${age} old`);
      });
  }

  #draw() {
    const style = { renderer: this.#renderer, className: 'result', color: '#fff', weight: 1.5, interactive: false };
    this.#result.clearLayers();
    const here = this.#map.latLngToLayerPoint(this.#marker.getLatLng());
    this.#nearest.forEach(({ lon, lat }, index) => {
      // So close to the rider, numbered badges would only cover each other.
      const close = this.#map.latLngToLayerPoint([lat, lon]).distanceTo(here) < BADGE_ROOM_PIXELS;
      const html = element('span', '', close ? '' : index + 1);
      const icon = L.divIcon({ className: 'rank', html, iconSize: close ? [7, 7] : [17, 17] });
      this.#result.addLayer(L.polyline([this.#marker.getLatLng(), [lat, lon]], style));
      this.#result.addLayer(L.marker([lat, lon], { icon, pane: NAME, interactive: false, keyboard: false }));
    });
  }
}
