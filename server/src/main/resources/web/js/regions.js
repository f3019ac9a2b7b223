// The cluster's regions, as boxes in the colours of their owners.

const COLORS = ['#5b9dff', '#c583ff', '#7bd66b', '#ff7eb6', '#e8c95a', '#4cc9e8', '#ff9466', '#a5b4fc'];
const colorsByNode = new Map();

/** A node keeps its colour for as long as the page is open. */
export function colorOf(node) {
  if (!colorsByNode.has(node)) {
    const index = colorsByNode.size;
    colorsByNode.set(node, COLORS[index] ?? `hsl(${(index * 137.5) % 360} 75% 68%)`);
  }
  return colorsByNode.get(node);
}

const boxOf = (region) => L.latLngBounds([region.south, region.west], [region.north, region.east]);

/** Of each box's twins, the one that answers most of its queries. */
function busiestTwins(regions) {
  const busiestLast = regions.toSorted((a, b) => a.share - b.share || b.id - a.id);
  return [...new Map(busiestLast.map((region) => [boxOf(region).toBBoxString(), region])).values()];
}

export class Regions {
  /** One for each box that is served. */
  serving = [];

  #map;
  #renderer;
  #shapes = new Map();
  #counted = [];
  #answering = [];
  #ids = Infinity;
  #areHidden = false;

  constructor(map) {
    this.#map = map;
    this.pane = map.createPane('regions');
    this.pane.style.zIndex = 390;
    this.#renderer = L.svg({ pane: 'regions', padding: 0.5 });
  }

  /** Only the regions of nodes that are heard count as served. */
  show(regions, heard) {
    const serving = regions.filter((region) => region.phase === 'serving' && heard.has(region.owner));
    this.serving = busiestTwins(serving);
    this.#answering = serving.filter((region) => region.share > 0 || region.queries > 0);
    const building = regions.filter((region) => region.phase === 'building');
    const shapes = new Map([...this.serving, ...building].map((region) => [region.id, this.#shapeOf(region)]));
    for (const [id, shape] of this.#shapes) if (!shapes.has(id)) shape.remove();
    this.#shapes = shapes;
    // Regions that are being rebuilt serve nothing yet, and their objects must still count.
    this.#counted = regions.filter((region) => region.phase !== 'retiring');
  }

  /** The page's space has so many ids. A token of one space is told nothing of the regions. */
  countOnly(ids, areHidden) {
    this.#ids = ids;
    this.#areHidden = areHidden;
  }

  /** At least as many as are in the box. */
  objectsTouching(box) {
    const all = this.#counted.reduce((sum, region) => sum + (boxOf(region).intersects(box) ? region.objects : 0), 0);
    return this.#areHidden ? this.#ids : Math.min(all, this.#ids);
  }

  /** The regions that answer queries there. The twins of a busy box share them. */
  at(place) {
    return this.#answering.filter((region) => boxOf(region).contains(place));
  }

  #shapeOf(region) {
    const options = { renderer: this.#renderer, interactive: false, className: 'region', weight: 1, opacity: 0.6 };
    const shape = this.#shapes.get(region.id) ?? L.rectangle(boxOf(region), options).addTo(this.#map);
    const serves = region.phase === 'serving';
    return shape.setStyle({
      color: colorOf(region.owner),
      fillOpacity: serves ? 0.09 : 0,
      dashArray: serves ? null : '5',
    });
  }
}
