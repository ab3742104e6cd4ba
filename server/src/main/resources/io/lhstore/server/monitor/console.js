// Everything from the cluster goes into the page as text nodes or attribute values, never as markup.
const PERIOD_MILLIS = 2000;
const POINTS = 90;
const MOST_CELLS = 1024;
const MOST_NODES = 12;
const MOST_PROBLEMS = 6;
const COLOURS = ['first', 'second', 'third'];

const byId = id => document.getElementById(id);
const number = value => value.toLocaleString('en', { maximumFractionDigits: value < 10 ? 2 : 0 });
const sum = values => values.reduce((total, value) => total + value, 0);

function filled(node, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => filled(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  filled(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${number(bytes / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

function table(id, rows) {
  const shown = rows.length ? rows : [['none']];
  byId(id).replaceChildren(...shown.map(row => html('tr', {}, ...row.map(cell => html('td', {}, cell)))));
}

const history = { throughput: [], latency: [] };

function chart(id, names, point) {
  const points = history[id] = [...history[id], point].slice(-POINTS);
  const highest = Math.max(1, ...points.flat());
  const step = 10 ** Math.floor(Math.log10(highest));
  const top = Math.ceil(highest / step) * step;
  const x = i => 600 - (points.length - 1 - i) * 550 / (POINTS - 1);
  const y = value => 112 - 104 * value / top;
  byId(id).replaceChildren(
    ...[0, top / 2, top].flatMap(value => [
      svg('line', { x1: 50, x2: 600, y1: y(value), y2: y(value) }),
      svg('text', { x: 44, y: y(value) + 4, 'text-anchor': 'end' }, number(value))]),
    svg('text', { x: 50, y: 128 }, `${POINTS * PERIOD_MILLIS / 60000} minutes ago`),
    svg('text', { x: 600, y: 128, 'text-anchor': 'end' }, 'now'),
    ...names.map((_, line) =>
      svg('polyline', { class: COLOURS[line], points: points.map((p, i) => `${x(i)},${y(p[line])}`).join(' ') })));
  byId(`${id}-now`).replaceChildren(
    ...names.map((name, line) => html('span', { class: COLOURS[line] }, `${name} ${number(point[line])}`)));
}

// Interpolates within a bin of the histogram, as Prometheus does.
function quantile(fraction, bounds, counts) {
  let rank = fraction * sum(counts);
  for (const [i, count] of counts.entries()) {
    const lower = bounds[i - 1] ?? 0;
    if (count > 0 && rank <= count) return lower + ((bounds[i] ?? lower) - lower) * rank / count;
    rank -= count;
  }
  return 0;
}

function drawRates(before, now) {
  const seconds = (now.millis - before.millis) / 1000;
  // Counters are sums over the nodes that answered, so they jump when one leaves or returns.
  const answering = view => view.status.nodes.filter(node => node.up).map(node => node.id).join();
  if (seconds <= 0 || answering(before) !== answering(now)) return;
  const rate = name => Math.max(0, now.status.counters[name] - before.status.counters[name]) / seconds;
  const counts = now.latency.counts.map((count, i) => Math.max(0, count - (before.latency.counts[i] ?? 0)));
  addPoint([rate('commits'), rate('reads'), rate('conflicts') + rate('turns')], now.latency.bounds, counts);
}

function addPoint(rates, bounds, counts) {
  chart('throughput', ['commits', 'reads', 'conflicts and turns'], rates);
  chart('latency', ['median', 'p99'], [0.5, 0.99].map(q => 1000 * quantile(q, bounds, counts)));
}

function drawPast(periods, bounds) {
  Object.keys(history).forEach(id => history[id] = []);
  periods.forEach(({ commits, reads, conflicts, latencyCounts }) =>
    addPoint([commits, reads, conflicts].map(count => 1000 * count / PERIOD_MILLIS), bounds, latencyCounts));
}

function drawFile({ status: { level, splitPointer, buckets }, moves, locks }) {
  const round = 2 ** level;
  const each = Math.max(1, 2 * round / MOST_CELLS);
  const cellsOf = items => new Set(items.map(item => Math.floor(item.bucket / each)));
  const [moving, locked] = [cellsOf(moves), cellsOf(locks)];
  const phase = first =>
    first >= buckets ? 'future' : first >= round ? 'child' : first > splitPointer ? ''
      : first + each > splitPointer ? 'pointer' : 'split';
  byId('file').replaceChildren(...Array.from({ length: 2 * round / each }, (_, cell) => html('i', {
    class: `cell ${phase(cell * each)} ${moving.has(cell) ? 'moving' : ''} ${locked.has(cell) ? 'locked' : ''}`,
    title: each === 1 ? `bucket ${cell}` : `buckets ${cell * each} to ${(cell + 1) * each - 1}`,
  })));
  byId('file-state').textContent = `${number(buckets)} buckets, level ${level}, split pointer ${splitPointer}`
    + (each === 1 ? '' : `; ${each} buckets to a square`);
}

function drawHealth(text, good, problems) {
  filled(byId('health'), { class: good ? 'good' : 'bad' }, []).textContent = text;
  const more = problems.length > MOST_PROBLEMS ? [`and ${problems.length - MOST_PROBLEMS} more: see lhstore status --json`] : [];
  byId('problems').replaceChildren(...[...problems.slice(0, MOST_PROBLEMS), ...more].map(text => html('li', {}, text)));
}

function drawNodes({ status, load }) {
  const loads = new Map(load.map(node => [node.id, node]));
  const nodes = status.nodes.map(node => ({ busy: 0, reads: 0, writes: 0, conflicts: 0, ...loads.get(node.id), ...node }));
  const percent = node => `${Math.round(100 * node.busy)}%`;
  const many = nodes.length > MOST_NODES;
  byId('heat').replaceChildren(...(many ? nodes : []).map(node => {
    const cell = html('i', {
      class: `cell ${node.trouble ? 'troubled' : ''}`,
      title: `node ${node.id} (${node.address}): ${node.trouble || `${percent(node)} busy`}`,
    });
    if (!node.trouble) cell.style.background = `color-mix(in srgb, var(--first) ${percent(node)}, var(--line))`;
    return cell;
  }));
  const unusual = node => (node.trouble ? 2 : node.state === 'up' ? 0 : 1);
  nodes.sort((a, b) => unusual(b) - unusual(a) || (many && b.busy - a.busy) || a.id - b.id);
  byId('nodes-shown').textContent =
    many ? `a square for each, red in trouble and darker when busier; below, those in trouble and the busiest` : '';
  table('nodes', nodes.slice(0, MOST_NODES).map(node => [
    node.id, node.address, node.zone,
    html('span', { class: node.trouble ? 'bad' : 'good' }, node.trouble || node.state),
    html('span', {}, html('meter', { value: node.busy, high: 0.8, optimum: 0 }), percent(node)),
    ...[node.reads, node.writes, node.conflicts, node.replicas, node.leaders].map(number), size(node.bytes)]));
}

function draw(view) {
  const { status } = view;
  drawHealth(status.healthy ? 'Healthy' : 'Not healthy', status.healthy, [...status.problems, ...status.holdups]);
  byId('summary').textContent = [
    `${status.nodes.filter(node => node.up).length} of ${status.nodes.length} nodes up`,
    `${status.mayFail} more may fail`,
    `${size(sum(status.nodes.map(node => node.bytes)))} with replicas`,
    `${number(status.locks)} locks`,
    ...(status.maintenanceMillis ? ['in maintenance'] : [])].join(' · ');
  drawFile(view);
  drawNodes(view);
  table('clients', view.clients.map(({ name, priority, requests, bytes, conflicts, waiting }) => [
    name, priority.toLowerCase(), number(requests), size(bytes), number(conflicts), number(waiting)]));
  byId('observers-section').hidden = !status.observers.length;
  table('observers', status.observers.map(({ name, behind, backlog, ageMillis, failing }) => [
    name, html('span', { class: behind ? 'bad' : 'good' }, behind ? 'behind' : 'keeping up'),
    number(backlog), `${number(ageMillis / 1000)} s`, number(failing)]));
  ['conflicts', 'writes', 'reads'].forEach(kind => table(`hot-${kind}`, view.rows
    .filter(hot => hot.kind === kind)
    .map(hot => [number(hot.perSecond), html('span', { title: hot.row }, hot.row)])));
  table('moves', view.moves.slice(0, 10).map(move => [move.bucket, move.from.join(', '), move.to.join(', ')]));
  table('locks', view.locks.map(lock => [`${number(lock.ageMillis)} ms`, lock.bucket, lock.key, lock.primary, lock.owner]));
}

async function load(page) {
  const response = await fetch(page);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

let previous;
async function refresh() {
  try {
    const view = await load('console.json');
    draw(view);
    if (previous) drawRates(previous, view);
    else drawPast(await load('history.json'), view.latency.bounds);
    previous = view;
  } catch (error) {
    drawHealth('No answer', false, [error.message]);
    previous = undefined;
  }
  document.querySelector('main').classList.toggle('stale', !previous);
  setTimeout(refresh, PERIOD_MILLIS);
}
refresh();
