// Paints dots as a smooth field, coloured on a logarithmic scale. The dots are a sample, so each is spread until it
// overlaps with enough others that chance makes no hot spot. A real crowd stays sharp.

const CELL_PIXELS = 4;
/** In cells. */
const RADII = [1, 2, 4, 8, 16];
/** So many give a density to about a tenth. */
const ENOUGH_DOTS = 100;
const RAMP = ['#1b2a5500', '#27408bd0', '#2a9db5', '#4fd6c2', '#ffd166', '#ff8f5a', '#fff3e8'];
const SHADES = 256;

/** Fills a canvas with the colours, from sparse to dense. */
export function paintRamp(canvas) {
  const context = canvas.getContext('2d');
  const gradient = context.createLinearGradient(0, 0, canvas.width, 0);
  RAMP.forEach((color, index) => gradient.addColorStop(index / (RAMP.length - 1), color));
  context.fillStyle = gradient;
  context.fillRect(0, 0, canvas.width, canvas.height);
  return context;
}

const palette = new Uint32Array(paintRamp(new OffscreenCanvas(SHADES, 1)).getImageData(0, 0, SHADES, 1).data.buffer);

/** Returns what gives the mean of the cells within a radius of one, as far as they are in the grid. */
function averaged(cells, columns, rows) {
  const stride = columns + 1;
  const table = new Float64Array(stride * (rows + 1));
  for (let y = 0; y < rows; y++) {
    for (let x = 0, inRow = 0; x < columns; x++) {
      inRow += cells[y * columns + x];
      table[(y + 1) * stride + x + 1] = table[y * stride + x + 1] + inRow;
    }
  }
  return (at, radius) => {
    const [x, y] = [at % columns, Math.floor(at / columns)];
    const [left, right] = [Math.max(0, x - radius), Math.min(columns, x + radius + 1)];
    const [top, end] = [Math.max(0, y - radius), Math.min(rows, y + radius + 1)];
    const sum =
      table[end * stride + right] -
      table[end * stride + left] -
      table[top * stride + right] +
      table[top * stride + left];
    return Math.max(0, sum) / ((right - left) * (end - top));
  };
}

/** Gives the dots for each cell, and lists the cells whose dots are too lonely to show in that. */
function spread(counts, columns, rows) {
  const meanOf = averaged(counts, columns, rows);
  const dotsNear = (at, radius) => meanOf(at, radius) * (2 * radius + 1) ** 2;
  const layers = new Map();
  const lonely = [];
  counts.forEach((count, at) => {
    if (count === 0) return;
    const radius = RADII.find((each) => dotsNear(at, each) >= ENOUGH_DOTS) ?? RADII.at(-1);
    if (!layers.has(radius)) layers.set(radius, new Float32Array(counts.length));
    layers.get(radius)[at] = count;
    if (dotsNear(at, RADII.at(-1)) < ENOUGH_DOTS / 4) lonely.push(at);
  });
  const cells = new Float32Array(counts.length);
  for (const [radius, layer] of layers) {
    const once = averaged(layer, columns, rows);
    const twice = averaged(
      layer.map((_, at) => once(at, radius)),
      columns,
      rows,
    );
    for (let at = 0; at < cells.length; at++) cells[at] += twice(at, radius);
  }
  return { cells, lonely };
}

/** Returns the dots per square pixel that the last colour stands for. */
export function drawDensity(context, size, dots) {
  const [columns, rows] = [size.x, size.y].map((pixels) => Math.max(1, Math.ceil(pixels / CELL_PIXELS)));
  const counts = new Float32Array(columns * rows);
  for (const { x, y } of dots) {
    if (x < 0 || y < 0 || x >= size.x || y >= size.y) continue;
    counts[Math.floor(y / CELL_PIXELS) * columns + Math.floor(x / CELL_PIXELS)]++;
  }
  const { cells, lonely } = spread(counts, columns, rows);
  const peak = cells.reduce((most, cell) => Math.max(most, cell), 1);
  const image = new ImageData(columns, rows);
  const shadesPerLog = (SHADES - 1) / Math.log1p(4 * peak);
  new Uint32Array(image.data.buffer).set(
    Uint32Array.from(cells, (cell) => palette[Math.floor(shadesPerLog * Math.log1p(4 * cell))]),
  );
  const field = new OffscreenCanvas(columns, rows);
  field.getContext('2d').putImageData(image, 0, 0);
  context.drawImage(field, 0, 0, columns * CELL_PIXELS, rows * CELL_PIXELS);
  context.fillStyle = RAMP[2];
  for (const at of lonely)
    context.fillRect((at % columns) * CELL_PIXELS + 1, Math.floor(at / columns) * CELL_PIXELS + 1, 2, 2);
  return peak / CELL_PIXELS ** 2;
}
