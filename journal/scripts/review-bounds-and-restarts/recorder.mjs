import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { OracleClient } from "./dist/index.js";
const writeEvent = (event) => console.log(JSON.stringify({ ...event, time: Date.now() / 1000 }));
const oracle = new OracleClient({ genesis: readFileSync(process.argv[2], "utf8"), endpoints: process.argv.slice(4),
  onTruncation: (t) => writeEvent({ operation: "truncation", base: t.baseRound, lost: t.lostRound, restart: t.restart }) });
const recordError = (operation, requested, e) => writeEvent({ operation, requested, code: e.code ?? "other", message: e.message });
const recordAnswer = (operation, requested, s) => (writeEvent({ operation, requested, round: s.round, hash: s.hash ?? s.header?.hash }), s.round);
const recordRead = (operation, requested, read) => read.then((s) => recordAnswer(operation, requested, s), (e) => recordError(operation, requested, e));
let newestRound = 0;
(async () => { const view = oracle.openView(); for (let last = 0; ; await sleep(100)) last = (await recordRead("view", last, view.waitForRound(last))) ?? last; })();
(async () => { for (let from = 1; ; await sleep(1000)) {
  try { for await (const s of oracle.subscribe({ from })) from = recordAnswer("subscription", from, s) + 1; } catch (e) { recordError("subscription", from, e); }
  const t = oracle.getTruncation(); if (t) { await sleep(2000); oracle.acknowledgeTruncation(oracle.getTruncation().restart); } } })();
(async () => { for (;; await sleep(300)) if (newestRound) { const r = newestRound - Math.floor(Math.random() * Math.min(newestRound, 60)); await recordRead("round", r, oracle.getRound(r)); } })();
for (;; await sleep(500)) newestRound = (await recordRead("latest", 0, oracle.getLatestRound())) ?? newestRound;
