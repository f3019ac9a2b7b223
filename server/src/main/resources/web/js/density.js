// Paints dots as a smooth field: counted in small cells, blurred, and coloured on a logarithmic scale.

const CELL_PIXELS = 4;
const BLUR = [1, 4, 6, 4, 1].map((weight) => weight / 16);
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

function blur(cells, stride) {
  const blurred = new Float32Array(cells.length);
  for (let at = 2 * stride; at < cells.length - 2 * stride; at++) {
    if (cells[at] > 0) BLUR.forEach((weight, index) => (blurred[at + (index - 2) * stride] += weight * cells[at]));
  }
  return blurred;
}

/** Returns the dots per square pixel of the densest place. */
export function drawDensity(context, size, dots) {
  // A margin keeps the blur from wrapping round the edges.
  const margin = 4;
  const [columns, rows] = [size.x, size.y].map((pixels) => Math.ceil(pixels / CELL_PIXELS) + 2 * margin);
  const counts = new Float32Array(columns * rows);
  for (const { x, y } of dots) {
    if (x < 0 || y < 0 || x >= size.x || y >= size.y) continue;
    counts[(margin + Math.floor(y / CELL_PIXELS)) * columns + margin + Math.floor(x / CELL_PIXELS)]++;
  }
  const cells = blur(blur(counts, 1), columns);
  const peak = cells.reduce((most, cell) => Math.max(most, cell), 1);
  const image = new ImageData(columns, rows);
  const shadesPerLog = (SHADES - 1) / Math.log1p(4 * peak);
  new Uint32Array(image.data.buffer).set(
    Uint32Array.from(cells, (cell) => palette[Math.floor(shadesPerLog * Math.log1p(4 * cell))]),
  );
  const field = new OffscreenCanvas(columns, rows);
  field.getContext('2d').putImageData(image, 0, 0);
  context.drawImage(field, -margin * CELL_PIXELS, -margin * CELL_PIXELS, columns * CELL_PIXELS, rows * CELL_PIXELS);
  return peak / CELL_PIXELS ** 2;
}
