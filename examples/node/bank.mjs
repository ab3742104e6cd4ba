// Moves money between accounts through HTTP gateways, and checks that no transfer is lost or doubled.
// node bank.mjs GENERATED_CLIENT SECONDS GATEWAY_URL...
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const [client, seconds, ...urls] = process.argv.slice(2);
const { Api } = await import(client);
const gateways = urls.map((baseUrl) => new Api({ baseUrl }).v1);
const ACCOUNTS = 2000;
const TELLERS = 16;
const accounts = Array.from({ length: ACCOUNTS }, (_, i) => ({ row: `account:${i}` }));
const balance = (entry) => Number(entry.value ?? 0);
const counts = { transfers: 0, conflicts: 0, resent: 0, committedByAnEarlierCopy: 0, audits: 0 };

/** Sends the same request, to any gateway, until one has a final answer. */
async function call(request) {
  for (;;) {
    try {
      const { data, error } = await request(gateways[randomInt(gateways.length)]);
      if (!error) return data;
    } catch (failure) {
      if (failure.status < 500) throw failure;
    }
    counts.resent++;
    await sleep(100);
  }
}

async function transfer(from, to, amount) {
  for (;;) {
    const { snapshot, entries } = await call((api) => api.read({ keys: [accounts[from], accounts[to]] }));
    const writes = [
      { ...accounts[from], value: String(balance(entries[0]) - amount) },
      { ...accounts[to], value: String(balance(entries[1]) + amount) },
    ];
    try {
      const { timestamp } = await call((api) => api.commit({ snapshot, writes }));
      if (!timestamp) counts.committedByAnEarlierCopy++;
      return;
    } catch (failure) {
      if (failure.status !== 409) throw failure;
      counts.conflicts++;
    }
  }
}

/** The balances at one snapshot, from several pages. Accounts start at 0, so that is their total. */
async function audit() {
  const balances = accounts.map(() => 0);
  let page;
  do {
    const found = await call((api) => api.scan({ rowPrefix: "account:", limit: 500, page }));
    for (const entry of found.entries) balances[entry.row.split(":")[1]] += balance(entry);
    page = found.next;
  } while (page);
  assert.equal(balances.reduce((a, b) => a + b), 0, "a snapshot's total");
  counts.audits++;
  return balances;
}

const expected = await audit();
const end = Date.now() + 1000 * seconds;

async function teller() {
  while (Date.now() < end) {
    const from = randomInt(ACCOUNTS);
    const to = (from + randomInt(1, ACCOUNTS)) % ACCOUNTS;
    const amount = randomInt(1, 1000);
    await transfer(from, to, amount);
    expected[from] -= amount;
    expected[to] += amount;
    counts.transfers++;
  }
}

async function auditor() {
  while (Date.now() < end) await audit();
}

await Promise.all([auditor(), ...Array.from({ length: TELLERS }, teller)]);
assert.deepEqual(await audit(), expected);
console.log("Every balance is right.", counts);
