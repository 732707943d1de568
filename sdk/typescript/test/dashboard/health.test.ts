import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "playwright-core";
import { launchBrowser, waitForText } from "../support/browser.js";
import { sendError } from "../support/mock-node.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

const setHidden = (page: Page, isHidden: boolean) =>
  page.evaluate(`{
    Object.defineProperty(document, "hidden", { value: ${String(isHidden)}, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }`);

/** Reloads the page with a `fetch` that counts a request as pending until the page has processed its whole response. */
async function countPendingRequests(page: Page): Promise<void> {
  await page.addInitScript(`{
    window.pendingCount = 0;
    const originalFetch = fetch;
    window.fetch = async (...parameters) => {
      pendingCount++;
      try {
        const response = await originalFetch(...parameters);
        const body = await response.arrayBuffer();
        return Object.assign(response, { arrayBuffer: async () => body });
      } finally {
        setTimeout(() => pendingCount--);
      }
    };
  }`);
  await page.reload();
}

test("broken sources give a warning, and unpriced pairs a red banner", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health.good", "Live");
  await waitForText(page, "#margin.good", "+30.0%");

  network.getReport = (round, _, memberIndex) => (memberIndex < 3 ? undefined : String(round));
  network.latestRound++;
  await waitForText(page, "#banner .warning", "No weight is spare");
  await waitForText(page, "#health.warning", "At risk");
  await waitForText(page, "#margin.warning", "0.0%");

  network.uncountedIndexes = [3];
  network.latestRound++;
  await waitForText(page, "#banner .bad", "No price for 4 of 4 pairs");
  await waitForText(page, "#margin.bad", "None");

  // The alerts are about the present, also while a healthy past round is held.
  network.uncountedIndexes = [];
  await page.click("#previous-round");
  await waitForText(page, "#priced", "4 / 4");
  await waitForText(page, "#health.bad", "Unpriced pairs");
});

test("one unpriced pair of many is named", async (context) => {
  const network = new MockNetwork();
  network.pairs = Array.from({ length: 40 }, (_, index) => `T${index}-USD`);
  network.getReport = (_, pair) => (pair === "T7-USD" ? undefined : "1");
  const page = await network.openPage(context, browser);
  await waitForText(page, "#banner .warning", /No price for 1 of 40 pairs.*T7-USD/);
  await waitForText(page, "#health", "Unpriced pairs");
});

test("an unpriced pair hides neither the spare weight nor the risk of the others", async (context) => {
  const network = new MockNetwork();
  network.pairs = Array.from({ length: 40 }, (_, index) => `T${index}-USD`);
  network.getReport = (_, pair) => (pair === "T7-USD" ? undefined : "1");
  const page = await network.openPage(context, browser);
  await waitForText(page, "#margin.good", "+30.0%");

  network.status = { connected_weight: 7, missing_members: network.names.slice(7) };
  await waitForText(page, "#banner .warning", /No weight is spare.*validator-7, validator-8, validator-9/);
  network.uncountedIndexes = [7, 8, 9];
  network.latestRound++;
  await waitForText(page, "#banner .warning", "weight 7 priced 39 of 40 pairs.");
  await waitForText(page, "#margin.warning", /^0\.0%/);
  await waitForText(page, "#health", "At risk");
  await waitForText(page, "#banner .warning", "No price for 1 of 40 pairs. No sources: T7-USD.");

  // A crash can leave no firm price at all.
  network.getBounds = () => [150, 150, 1];
  network.latestRound++;
  await waitForText(page, "#banner .warning", /No weight is spare.*weight 7 was counted/);
  await waitForText(page, "#margin-detail", "No pair has a firm price");
});

test("a closed market and a few wide bounds raise no alert", async (context) => {
  const network = new MockNetwork();
  network.pairs.push(...Array.from({ length: 36 }, (_, index) => `T${index}-USD`));
  network.getBounds = (_, pair) => [2, pair === "T7-USD" ? 51 : 2, 1];
  network.status = { role: "validator", state: "active", member_name: "validator-2" };
  network.closedPairs = ["EUR-USD"];
  const page = await network.openPage(context, browser, "#EUR-USD");
  await waitForText(page, "#health.good", "Live");
  await waitForText(page, "#priced-detail", "Market closed: 1 · Too uncertain: 1");
  await waitForText(page, "#member-rows tr", "Market closed");
  assert.equal(await page.innerText("#banner"), "");

  network.getBounds = (_, pair) => [2, pair === "T7-USD" ? 255 : 2, 1];
  network.latestRound++;
  await waitForText(page, "#banner .warning", "No price for 1 of 40 pairs. Too uncertain: T7-USD.");
});

test("a node that has just started does not call a recent round stale", async (context) => {
  const network = new MockNetwork();
  network.status = { state: "syncing", stale: true, wait_reason: "this gateway has just started" };
  const page = await network.openPage(context, browser);
  await waitForText(page, "#round-age", "1 s ago");
  await waitForText(page, "body.outdated #health.warning", "Syncing");
  const expectedText = "This node may not have the latest round yet. Cause: this gateway has just started.";
  assert.equal(await page.innerText("#banner"), expectedText);

  network.status.time_ms = network.getTimeMs(1328);
  await waitForText(page, "#banner .bad", "Prices are stale");
});

test("a validator that waits names the cause, and keeps showing current prices", async (context) => {
  const network = new MockNetwork();
  network.status = { role: "validator", state: "active", member_name: "validator-2", wait_reason: "it is fenced" };
  const page = await network.openPage(context, browser);
  await waitForText(page, "body:not(.outdated) #banner .warning", "This node is waiting. Cause: it is fenced.");
  await waitForText(page, "#health.warning", "Waiting");
  network.status.wait_reason = undefined;
  await waitForText(page, "#health.good", "Live");
});

test("a fork is the only alert for a recent round, and marks the prices as outdated", async (context) => {
  const network = new MockNetwork();
  network.status = { fork_round: 1300, stale: true };
  const page = await network.openPage(context, browser);
  await waitForText(page, "#round", "1,325");
  await waitForText(page, "body.outdated #health.bad", "Fork");
  assert.deepEqual(await page.locator("#banner strong").allInnerTexts(), ["The chain has forked at round 1,300."]);
});

test("a validator's page has its name, and says why it is not counted", async (context) => {
  const network = new MockNetwork();
  network.status = { role: "validator", state: "active", member_name: "validator-2" };
  network.uncountedIndexes = [2];
  const page = await network.openPage(context, browser);
  await waitForText(page, "#node-name", "validator-2");
  await waitForText(page, "#banner .bad", "validator-2 is not counted. Round 1,325 lacks its commit");
  await waitForText(page, "#health.bad", "Not counted");

  network.uncountedIndexes = [];
  network.getReport = (_, __, memberIndex) => (memberIndex === 2 ? undefined : "1");
  network.latestRound++;
  await waitForText(page, "#banner .bad", "abstained on every pair");
  await waitForText(page, "#health.bad", "Abstaining");
  await waitForText(page, "#participation", "10 / 10");
  assert.doesNotMatch(await page.innerText("#banner"), /counted/);
  await page.click("#previous-round");
  await waitForText(page, "#reveal-detail", "Round 1,325");
  await waitForText(page, "#banner .bad", "abstained on every pair");

  network.status = { role: "validator", state: "observer", wait_reason: "votes were lost" };
  await waitForText(page, "#banner", /votes were lost.*not a member/);
});

test("disconnected members leave the spare weight before the next round", async (context) => {
  const network = new MockNetwork();
  network.names = network.names.slice(0, 7);
  const page = await network.openPage(context, browser);
  await waitForText(page, "#margin.good", "+28.6%");

  network.status = { connected_weight: 5, missing_members: ["validator-5", "validator-6"] };
  await waitForText(page, "#banner .warning", /No weight is spare.*validator-5, validator-6/);
  await waitForText(page, "#margin.warning", /^0\.0%/);

  // Members that the round already lacks are not subtracted twice.
  network.uncountedIndexes = [5, 6];
  network.latestRound++;
  await waitForText(page, "#participation", "5 / 7");
  assert.equal(await page.innerText("#margin"), "0.0%");

  // A connected member that abstains does not replace a disconnected one.
  network.uncountedIndexes = [];
  network.getReport = (_, __, memberIndex) => (memberIndex === 0 ? undefined : "1");
  network.latestRound++;
  await waitForText(page, "#margin.bad", "None");
  await waitForText(page, "#health.bad", "At risk");
});

test("a gateway without an upstream says so before its next round is overdue", async (context) => {
  const network = new MockNetwork();
  network.status = { wait_reason: "no upstream is reachable" };
  const page = await network.openPage(context, browser);
  await waitForText(page, "body.outdated #banner .bad", "This gateway receives no rounds. Cause: no upstream is reachable.");
  await waitForText(page, "#health.bad", "No upstream");
});

test("a validator's page confirms a healthy report, warns of a deviating one, and admits an unknown one", async (context) => {
  const network = new MockNetwork();
  network.status = { role: "validator", state: "active", member_name: "validator-7" };
  network.getReport = () => "100";
  const page = await network.openPage(context, browser);
  await waitForText(page, "#own-report", "validator-7 is counted, and reported every open market in round 1,325.");
  await waitForText(page, "#member-rows tr:first-child[aria-current=true]", "validator-7");
  await waitForText(page, "#health.good", "Live");

  network.getReport = (_, pair, memberIndex) => (memberIndex === 7 && pair === "SOL-USD" ? "105" : "100");
  network.latestRound++;
  await waitForText(page, "#banner .warning", /far from the median on 1 of 4 pairs.*SOL-USD \(\+500\.0 bps\)/);
  await waitForText(page, "#health.warning", "Deviating");
  assert.equal(await page.innerText("#own-report"), "");

  network.intercept = ({ searchParams }, response) => searchParams.has("transcripts") && sendError(response, 503, "overloaded");
  network.latestRound++;
  await waitForText(page, "#health.warning", "Report unknown");
  await page.reload();
  await waitForText(page, "#banner .warning", "It is unknown whether validator-7 reports prices");
  assert.equal(await page.innerText("#own-report"), "");
});

test("a halt shows the overdue round, the missing members and the needed weight, and a fork its round", async (context) => {
  const network = new MockNetwork();
  network.status = { time_ms: network.getTimeMs(1326) + 6000 };
  const page = await network.openPage(context, browser);
  await waitForText(page, "#banner .warning", "Round 1,326 is overdue by 6 s");
  Object.assign(network.status, { connected_weight: 6, needed_weight: 1, missing_members: network.names.slice(6) });
  await waitForText(
    page,
    "body.outdated #banner .bad",
    /6 of 10 is connected, and 1 more is needed.*validator-6, validator-7, validator-8, validator-9/,
  );
  await waitForText(page, "#member-rows tr:first-child", /validator-6.*Not connected/);
  assert.equal(await page.innerText("#margin"), "None");
  assert.doesNotMatch(await page.innerText("#banner"), /spare/);
  network.status = { fork_round: 1300 };
  await waitForText(page, "body.outdated #banner .bad", "forked at round 1,300");
});

test("the end of a fork discards the rounds that the page holds", async (context) => {
  const network = new MockNetwork();
  network.status = { fork_round: 1300 };
  const page = await network.openPage(context, browser, "#BTC-USD?round=1310");
  await waitForText(page, "#pair-price", "1,310");
  await waitForText(page, "#banner .bad", "forked at round 1,300");
  const request = page.waitForRequest(/v1\/rounds.*1310/, { timeout: 20_000 });
  network.status = {};
  assert.equal((await request).method(), "GET");
});

test("a tab that was hidden discards its rounds, because it may have missed a fork", async (context) => {
  const page = await new MockNetwork().openPage(context, browser, "#BTC-USD?round=1310");
  await waitForText(page, "#pair-price", "1,310");
  await setHidden(page, true);
  await setTimeout(3500);
  const request = page.waitForRequest(/v1\/rounds(?!.*transcripts).*1310/, { timeout: 20_000 });
  await setHidden(page, false);
  assert.equal((await request).method(), "GET");
});

test("a hidden tab sends nothing, and returns to current prices without a false alert", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser, "#?change=0");
  await countPendingRequests(page);
  await waitForText(page, "#change-detail", "round 1,324");
  await waitForText(page, "#member-rows", "bps");
  await page.locator("#chart .median").waitFor({ state: "attached" });
  await setHidden(page, true);
  assert.match(await page.title(), /^Paused/);
  while ((await page.evaluate<number>("pendingCount")) > 0) await setTimeout(10, undefined, { signal: context.signal });
  const { requestCount } = network;
  network.latestRound += 50;
  await setTimeout(3500);
  assert.equal(network.requestCount, requestCount);

  await page.evaluate(`{
    window.alerts = [];
    const banner = document.getElementById("banner");
    new MutationObserver(() => alerts.push(banner.textContent)).observe(banner, { childList: true });
  }`);
  await setHidden(page, false);
  await waitForText(page, "#pair-price", "1,375");
  await waitForText(page, "#price-rows tr", /BTC-USD.*\+0\.073%/);
  await waitForText(page, "#reveal-detail", "Round 1,375");
  await waitForText(page, "#health", "Live");
  assert.deepEqual(await page.evaluate("alerts"), []);
});

const panels: [string, string, (query: URLSearchParams) => boolean][] = [
  ["reveal", "Reveals", (query) => query.has("transcripts")],
  ["history", "History", (query) => query.has("pairs")],
  ["change", "Changes", (query) => query.has("from") && !query.has("transcripts") && !query.has("pairs")],
];

for (const [id, subject, matchesQuery] of panels) {
  test(`a failing or hung request affects only its panel: ${subject}`, async (context) => {
    const network = new MockNetwork();
    const page = await network.openPage(context, browser);
    await waitForText(page, "#member-rows", "bps");
    network.intercept = ({ searchParams }, response) => matchesQuery(searchParams) && sendError(response, 503, "overloaded");
    network.latestRound += 2;
    await waitForText(page, `#${id}-note`, `${subject} did not load: mock error`);
    network.intercept = () => false;
    await page.locator(`#${id}-note`).waitFor({ state: "hidden" });

    network.intercept = ({ searchParams }) => matchesQuery(searchParams);
    network.latestRound += 2;
    await waitForText(page, `#${id}-note`, "no answer for");
    network.latestRound++;
    await waitForText(page, "#pair-price", "1,330");
    await waitForText(page, "#reveal-detail", "Round 1,330");
    await waitForText(page, "#health", "Live");
    assert.equal(await page.locator(".note:visible").count(), 1);
  });
}

test("a failing round or status request marks the prices as outdated", async (context) => {
  const network = new MockNetwork();
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health", "Live");
  network.intercept = ({ pathname }) => pathname.startsWith("/v1/rounds/");
  network.latestRound++;
  await waitForText(page, "body.outdated #banner .bad", /latest round did not load.*1,325/);
  network.intercept = (_, response) => Boolean(response.writeHead(502).end("<html>"));
  await waitForText(page, "body.outdated #banner .bad", "unreachable: HTTP status 502");
  network.intercept = (_, response) => Boolean(response.destroy());
  await waitForText(page, "#banner .bad", "This node is unreachable: the connection failed.");
  network.intercept = () => true;
  await waitForText(page, "#banner .bad", "This node is unreachable: the node sent no answer for 5 s.");
  network.intercept = () => false;
  await waitForText(page, "body:not(.outdated) #health", "Live");
});
