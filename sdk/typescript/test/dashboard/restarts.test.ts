import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

test("a round or time that a restart has lost is unknown, and a later gap is skipped", async (context) => {
  const network = new MockNetwork();
  network.restart = { baseRound: 20, incarnation: 25, isBaseCertified: true };
  network.skippedRounds = [25];
  const page = await network.openPage(context, browser, "#?time=2027-01-08T00:10:30Z");
  await waitForText(page, "#navigation-note", "00:10:30 UTC is unknown: a restart may have lost it. Holding the next, round 26.");
  for (const [query, expectedNote] of Object.entries({
    "time=2027-01-08T00:10:29Z": "Holding round 20, the newest at",
    "round=24": "Round 24 is unknown",
    "round=25": "Round 25 was skipped. Holding round 26.",
  })) {
    await page.evaluate(`location.hash = "?${query}"`);
    await waitForText(page, "#navigation-note", expectedNote);
  }
});

test("the results of an uncertified base are never shown", async (context) => {
  const network = new MockNetwork();
  network.restart = { baseRound: 20, incarnation: 25, isBaseCertified: false };
  for (const fragment of ["#?round=20", "#?time=2027-01-08T00:10:01Z"]) {
    const page = await network.openPage(context, browser, fragment);
    await waitForText(page, "#navigation-note", /is unknown.*Holding the next, round 25\./);
    assert.equal(await page.innerText("#pair-price"), "25");
    await page.click("#previous-round");
    await waitForText(page, "#navigation-note", "Holding round 19.");
  }

  const page = await network.openPage(context, browser, "#?round=30&change=300");
  await waitForText(page, "#change-detail", "since round 19");
});

test("a truncation discards the dropped rounds, and raises an alert for a day", async (context) => {
  const network = new MockNetwork();
  const heldPage = await network.openPage(context, browser, "#?round=1324");
  const page = await network.openPage(context, browser);
  await waitForText(heldPage, "#pair-price", "1,324");
  await waitForText(page, "#chart-readout", "Round 1,325");

  network.restart = { baseRound: 1322, incarnation: 1328, isBaseCertified: true };
  network.latestRound = 1328;
  network.status = { last_orphan_round: 1325 };
  await waitForText(heldPage, "#navigation-note", "Round 1,324 is unknown");
  await waitForText(page, "#banner .warning", "The restart of round 1,328 has dropped the certified rounds 1,323 to 1,325.");
  await waitForText(page, "#health", "Truncated");
  await waitForText(page, "#chart-readout", "Round 1,328");
  await page.press("#chart", "ArrowLeft");
  await waitForText(page, "#chart-readout", "Round 1,322");

  network.latestRound += 2880;
  await waitForText(page, "#health", "Live");
});
