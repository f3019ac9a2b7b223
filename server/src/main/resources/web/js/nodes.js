// The cluster's totals, its nodes' health, and what it says is wrong.
import { byId, count, element, plural, swatch } from './page.js';
import { colorOf } from './regions.js';

const MOST_ROWS = 12;
const MOST_PROBLEMS = 4;
const LATE_MS = 250;

const known = new Map();
let lastRefusal = '';

const sum = (list, value) => list.reduce((total, each) => total + value(each), 0);

/** A new leader may not have missed a node for long, but then it has no figures of it either. */
export const heardNodes = (status) =>
  new Set(
    status.nodes
      .filter((node) => node.silentMs <= LATE_MS && (status.oneSpace || node.cpuMicros > 0))
      .map((node) => node.name),
  );

function troubleOf(node) {
  if (!node) return 'down';
  if (node.silentMs > LATE_MS) return `silent for ${count(node.silentMs)} ms`;
  const behindMs = Math.max(0, ...node.hosts.map((host) => host.behindMs));
  return behindMs > LATE_MS ? `${count(behindMs)} ms behind` : '';
}

function workOf(node, regions) {
  const owned = regions.filter((region) => region.owner === node.name);
  const busy = Math.max(0, ...node.hosts.map((host) => host.busy));
  const work = [
    plural(owned.length, 'region'),
    `${count(100 * busy)}% busy`,
    `${count(node.residentBytes / 2 ** 20)} MB`,
  ];
  return node.draining ? `draining · ${work[0]}` : work.join(' · ');
}

/** A node's row. It lasts, so that a button in it can be pressed while the figures change. */
export function rowOf(name) {
  if (!known.has(name)) {
    const [title, detail] = [element('span', '', name), element('small', '', 'no status')];
    const row = element('li', '', swatch(colorOf(name)), element('div', '', title, detail));
    known.set(name, { name, row, title, detail });
  }
  return known.get(name).row;
}

function update(entry, node, status, regions) {
  entry.trouble = troubleOf(node);
  entry.row.classList.toggle('trouble', entry.trouble !== '');
  entry.title.textContent = entry.name + (node && entry.name === status.leader ? ' · leader' : '');
  entry.detail.textContent = entry.trouble || (status.oneSpace ? '' : workOf(node, regions));
}

const byName = (a, b) => a.localeCompare(b, 'en', { numeric: true });

export function listNodes() {
  const entries = [...known.values()].toSorted((a, b) => byName(a.name, b.name));
  if (entries.length > MOST_ROWS) entries.sort((a, b) => Number(!a.trouble) - Number(!b.trouble));
  const rows = entries.slice(0, MOST_ROWS).map((entry) => entry.row);
  const list = byId('nodes');
  if (rows.length !== list.children.length || rows.some((row, index) => row !== list.children[index])) {
    list.replaceChildren(...rows);
  }
}

/** Without a status, all that is known of any node is in the last refusal, which names those that the cluster waits for. */
export function showNoNodes(refusal = lastRefusal) {
  lastRefusal = refusal;
  const named = (pattern) => pattern.exec(refusal)?.[1].split(/,? /) ?? [];
  const awaited = named(/It waits for (.*?)(?:, which|\.(?: |$))/);
  const heard = [...named(/^(\S+) (?:cannot reach a leader|leads, but)/), ...named(/The voters are (.*?)\.(?: |$)/)];
  const stateOf = (name) => (heard.includes(name) ? 'answers, without a majority' : 'unknown without a majority');
  byId('nodes-note').textContent = 'no status';
  for (const entry of known.values()) {
    entry.trouble = awaited.includes(entry.name) ? 'no answer' : '';
    entry.row.classList.toggle('trouble', entry.trouble !== '');
    entry.title.textContent = entry.name;
    entry.detail.textContent = entry.trouble || (heard.length > 0 ? stateOf(entry.name) : 'no status');
  }
  listNodes();
  byId('problems').replaceChildren(...(refusal ? [element('li', '', refusal)] : []));
}

export function showNodes(status, regions) {
  lastRefusal = '';
  const members = new Map(status.nodes.map((node) => [node.name, node]));
  const names = new Set([...members.keys(), ...status.lost.map((node) => node.name)]);
  [...names].toSorted(byName).forEach(rowOf);
  for (const entry of known.values()) {
    if (names.has(entry.name) || entry.row.querySelector('button'))
      update(entry, members.get(entry.name), status, regions);
    else known.delete(entry.name);
  }
  listNodes();
  byId('nodes-note').textContent = `${count(heardNodes(status).size)} of ${count(known.size)} up`;
  byId('problems').replaceChildren(...status.problems.slice(0, MOST_PROBLEMS).map((text) => element('li', '', text)));
  byId('total-queries').textContent = count(sum(status.nodes, (node) => node.gateway?.queries ?? 0));
  byId('total-regions').textContent = status.oneSpace ? '–' : count(regions.length);
}
