// Starts Starling and a browser for the tests.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { chromium } from 'playwright-core';

export const PORT = Number(process.env.MAP_PORT);

/** Only a page that never gets there fails: how fast it does is a matter for benchmarks. */
const PATIENCE_MS = 120_000;

export async function until(what, condition) {
  for (const giveUp = Date.now() + PATIENCE_MS; Date.now() < giveUp; await sleep(100)) {
    if (await condition()) return;
  }
  throw new Error(`Gave up waiting until ${what}`);
}

export function starling(...words) {
  const child = spawn(fileURLToPath(new URL('../../starling', import.meta.url)), words.map(String));
  const run = { output: '', ended: once(child, 'close'), signal: (name) => child.kill(name) };
  for (const stream of [child.stdout, child.stderr]) stream.on('data', (text) => (run.output += text));
  return run;
}

/** Opens a page, and collects in `faults` its exceptions, what its policy blocked, and its calls to other sites. */
export async function openPage(address) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM,
    args: ['--disable-gpu', '--disable-quic', '--disable-background-networking', '--disable-component-update'],
  });
  const page = await browser.newPage({ viewport: { width: 1280, height: 760 } });
  page.setDefaultTimeout(PATIENCE_MS);
  const faults = [];
  page.on('pageerror', (error) => faults.push(error.stack));
  page.on('console', (message) => /Content Security Policy/i.test(message.text()) && faults.push(message.text()));
  page.on('request', (request) => request.url().startsWith(address) || faults.push(request.url()));
  await page.goto(address);
  return { browser, page, faults };
}

export const shows = (page, selector, pattern) =>
  until(`${selector} shows ${pattern}`, async () =>
    pattern.test((await page.locator(selector).allTextContents()).join('|')),
  );

export async function photograph(page, name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
}

export async function drawArea(page, ...corners) {
  await page.click('#draw');
  for (const [x, y] of [...corners, corners[0]]) await page.mouse.click(x, y);
}

export async function dragRider(page, x, y) {
  await page.hover('.rider');
  await page.mouse.down();
  await page.mouse.move(x, y, { steps: 5 });
  await page.mouse.up();
}

/** How many pixels of the fleet's canvas are painted. */
export const paintedPixels = (page) =>
  page.locator('canvas.fleet').evaluate((canvas) => {
    const { data } = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
    return new Uint32Array(data.buffer).filter(Boolean).length;
  });
