// A chart of how far behind the writes this page has been over the last minute.
import { byId, count, freshContext } from './page.js';
import { STALE_MS } from './stream.js';

export const SAMPLE_MS = 250;
const SAMPLES = 60_000 / SAMPLE_MS;
const [LEAST_MS, MOST_MS] = [5, 2000];
const LOG_RANGE = Math.log(MOST_MS / LEAST_MS);
const AXIS_PIXELS = 42;

const samples = [];

/** Adds a sample. Without a delay, as when no ping has come back since the last, the one before stands. */
export function chartFreshness(delayMs, stale) {
  const ms = delayMs ?? samples.at(-1)?.ms;
  if (ms === undefined) return;
  samples.push({ ms, stale });
  if (samples.length > SAMPLES) samples.shift();
  byId('freshness-now').textContent = `${count(Math.max(...samples.slice(-4).map((sample) => sample.ms)))} ms`;
  draw(byId('freshness'));
}

function draw(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  const context = freshContext(canvas, width, height);
  const step = (width - AXIS_PIXELS) / SAMPLES;
  const xOf = (index) => width - (samples.length - index) * step;
  const yOf = (ms) => (height - 2) * (1 - Math.max(0, Math.min(1, Math.log(ms / LEAST_MS) / LOG_RANGE))) + 1;

  context.font = '10px system-ui, sans-serif';
  for (const ms of [10, 100, STALE_MS]) {
    context.fillStyle = ms === STALE_MS ? '#ffb454' : '#8e9cb2';
    context.fillText(`${ms} ms`, 0, yOf(ms) + 3);
    context.fillStyle += '44';
    context.fillRect(AXIS_PIXELS, Math.round(yOf(ms)), width, 1);
  }
  context.fillStyle = '#ffb45455';
  samples.forEach((sample, index) => sample.stale && context.fillRect(xOf(index), 0, step, height));

  context.beginPath();
  samples.forEach((sample, index) => context.lineTo(xOf(index), yOf(sample.ms)));
  context.strokeStyle = '#4fd6c2';
  context.lineJoin = 'round';
  context.stroke();
  context.lineTo(xOf(samples.length - 1), height);
  context.lineTo(xOf(0), height);
  context.fillStyle = '#4fd6c222';
  context.fill();
}
