import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

test("a node that has lost its rounds shows no earlier prices", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health", "Live");
  network.latestRound = 0;
  await waitForText(page, "#health", "No round");
  assert.equal(await page.locator("body.empty.outdated").count(), 1);
});

test("the chart and the changes start at a node's first round", async (context) => {
  const network = new MockNetwork();
  const refusal = JSON.stringify({ error: { code: "pruned", message: "pruned", next_round: 1320 } });
  network.intercept = ({ searchParams }, response) =>
    Number(searchParams.get("from") ?? Infinity) < 1320 && Boolean(response.writeHead(410).end(refusal));
  const page = await network.openPage(context, browser);
  await waitForText(page, "#change-detail", "round 1,320");
  await page.locator("#chart[aria-valuemin='1320'][aria-valuemax='1325']").waitFor({ state: "attached" });
});

test("a pruned round or time opens the node's first round, and names it", async (context) => {
  const refusal = JSON.stringify({ error: { code: "pruned", message: "pruned", next_round: 1320 } });
  for (const fragment of ["#?round=20", "#?time=2027-01-08T00:10:00Z"]) {
    const network = new MockNetwork();
    network.intercept = ({ searchParams: query }, response) =>
      (query.has("from_ms") || Number(query.get("from") ?? Infinity) < 1320) && Boolean(response.writeHead(410).end(refusal));
    const page = await network.openPage(context, browser, fragment);
    const expectedNote = "precedes this node's history. Holding its first, round 1,320 of 2027-01-08 11:00:00 UTC.";
    await waitForText(page, "#navigation-note", expectedNote);
  }
});

test("a chart is never shown under another pair's name", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser, "#ETH-USD?round=30");
  await waitForText(page, "#chart-readout", "Round 30 ");
  network.intercept = ({ pathname }) => pathname === "/v1/rounds";
  await page.evaluate(`location.hash = "SOL-USD?round=20"`);
  await page.locator("#pair-name", { hasText: "SOL-USD" }).waitFor({ state: "attached" });
  assert.equal(await page.textContent("#chart-readout"), "");
});

test("a disconnected member that had abstained does not lower the spare weight", async (context) => {
  for (const hasReveals of [true, false]) {
    const network = new MockNetwork();
    network.names = network.names.slice(0, 7);
    network.getReport = (_, pair, memberIndex) => (pair === "SOL-USD" && memberIndex < 2 ? undefined : "1");
    network.status = { connected_weight: 6, missing_members: ["validator-0"] };
    network.intercept = ({ searchParams }) => !hasReveals && searchParams.has("transcripts");
    const page = await network.openPage(context, browser);
    await waitForText(page, "#member-rows", hasReveals ? "bps" : "Not connected");
    assert.equal(await page.innerText("#margin"), "0.0%");
  }
});

test("the own node is identified by its key", async (context) => {
  const network = new MockNetwork();
  network.status = { role: "validator", state: "retired", public_key: "key of validator-2" };
  const page = await network.openPage(context, browser);
  await waitForText(page, "#own-report", "is counted");

  network.status = { role: "validator", state: "active", member_name: "validator-2", public_key: "new key" };
  await waitForText(page, "#node-name", "validator-2");
  assert.equal(await page.locator("#member-rows [aria-current=true]").count(), 0);
});

test("a time inside a halt is marked as stale", async (context) => {
  const network = new MockNetwork();
  network.skippedRounds = [21, 22, 23];
  const page = await network.openPage(context, browser, "#?time=2027-01-08T00:11:16Z");
  await waitForText(page, "body.outdated #navigation-note", /Holding round 20,.*stale/);
  await page.evaluate(`location.hash = "?time=2027-01-08T00:11:14Z"`);
  await waitForText(page, "body:not(.outdated) #navigation-note", /Holding round 20,.*00:11:14 UTC\.$/);
});

test("a change is that of the shown price while its base loads", async (context) => {
  for (const [windowSeconds, expected] of [
    [0, /\+100\.0%/],
    [60, /\+300\.0%/],
  ] as const) {
    const network = new MockNetwork();
    network.getReport = (round) => String(2 ** Math.max(0, round - 1324));
    const page = await network.openPage(context, browser, `#?change=${windowSeconds}`);
    await waitForText(page, "#change-detail", "round 1,32");
    network.intercept = ({ pathname }) => pathname === "/v1/rounds";
    network.latestRound++;
    await waitForText(page, "#round", "1,326");
    await waitForText(page, "#price-rows tr", expected);
    await waitForText(page, "#change-detail", windowSeconds === 0 ? "round 1,325" : "round 1,323");
  }
});

test("a time of day just after the last status is today", async (context) => {
  const page = await new MockNetwork().openPage(context, browser);
  await waitForText(page, "#health", "Live");
  await page.fill("#target", "11:02:32");
  await page.keyboard.press("Enter");
  await waitForText(page, "#navigation-note", "Holding round 1,325, the newest at 2027-01-08 11:02:32");
});
