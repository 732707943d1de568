import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { describeResult, formatPriceCell } from "../../../../internal/api/dashboard/assets/results.js";
import type { Round } from "../../src/chain/schema.js";
import { launchBrowser, readRows, waitForText } from "../support/browser.js";
import { startDevnet } from "../support/devnet.js";
import { getItem } from "../support/vectors.js";

test("the dashboard follows a live devnet", { timeout: 600_000 }, async (context) => {
  const devnet = await startDevnet(context, "--validators 4 --pairs 400 --epoch-rounds 4 --period 1s");
  const gateway = devnet.getNode("gateway-0");
  const browser = await launchBrowser();
  const openPage = async (url: string, prepare?: (page: Page) => Promise<unknown>) => {
    const newPage = await browser.newPage({ viewport: { width: 1280, height: 860 } });
    newPage.setDefaultTimeout(90_000);
    await prepare?.(newPage);
    await newPage.goto(url);
    return newPage;
  };
  const problems: string[] = [];
  const page = await openPage(gateway.api_url, async (newPage) => {
    newPage.on("pageerror", (error) => problems.push(error.message));
    newPage.on("console", (message) => /Content.Security.Policy|Trusted/i.test(message.text()) && problems.push(message.text()));
    newPage.on("request", (request) => request.url().startsWith(gateway.api_url) || problems.push(request.url()));
    await newPage.clock.setSystemTime(0); // Staleness must not depend on the browser's clock.
  });

  await context.test("search, paging and selection work", async () => {
    await waitForText(page, "#health", "Live");
    await page.click("#next-page");
    await waitForText(page, "#page-range", "101–200 of 400");
    await page.fill("#search", " eth usd");
    await page.getByRole("button", { name: "ETH-USD", exact: true }).click();
    await waitForText(page, "#pair-name", "ETH-USD");
    await page.locator("#chart .median").first().waitFor({ state: "attached" });
    await page.fill("#search", "<b>");
    await waitForText(page, "#price-message", "No pair matches");
    await page.fill("#search", "");
  });

  await context.test("a link to a time holds that round, with its reveals", async () => {
    const { rounds } = (await (await fetch(`${gateway.api_url}/v1/rounds?from=1&limit=1`)).json()) as { rounds: [Round] };
    const [{ round, timestamp_ms }] = rounds;
    const heldPage = await openPage(`${gateway.api_url}/#ETHUSD?time=${new Date(timestamp_ms + 1).toISOString()}`);
    await waitForText(heldPage, "#navigation-note", new RegExp(`Holding round ${round}, the newest at .* UTC\\.`));
    await waitForText(heldPage, "#member-rows", /bps|Abstained/);
    await waitForText(heldPage, "#reveal-detail", `Round ${round} `);
    await heldPage.close();
  });

  await context.test("a phone width needs no horizontal scrolling", async () => {
    const phonePage = await openPage(devnet.getNode("validator-0").api_url, (newPage) =>
      newPage.setViewportSize({ width: 375, height: 740 }),
    );
    await waitForText(phonePage, "#member-rows", "bps");
    assert.equal(await phonePage.evaluate("document.documentElement.scrollWidth"), 375);
    assert.ok(await phonePage.locator("#price-scroller").evaluate((element) => element.scrollWidth <= element.clientWidth));
    await phonePage.close();
  });

  await context.test("markup from the node is shown as text", async () => {
    const markup = "<img src=x>";
    const markupPage = await openPage(gateway.api_url, (newPage) =>
      newPage.route(/v1\/(status|committees)/, async (route) => {
        const text = await (await route.fetch()).text();
        await route.fulfill({ body: text.replace(/"(devnet|validator-1|ETH-USD)"/g, JSON.stringify(markup)) });
      }),
    );
    for (const selector of ["#network", "#member-rows", "#price-rows"]) await waitForText(markupPage, selector, markup);
    assert.equal(await markupPage.locator("img[src=x]").count(), 0);
    await assert.rejects(markupPage.evaluate("document.body.innerHTML = 'text'"), /TrustedHTML/);
    await markupPage.unrouteAll({ behavior: "ignoreErrors" });
    await markupPage.close();
  });

  await context.test("a new pair without a source shows no price", async () => {
    await devnet.approveChange("--add-pair", "UNSOURCED-USD");
    await page.check("#unpriced-only");
    await page.locator("#price-rows tr", { hasText: /UNSOURCED-USD\s*No sources/ }).click();
    await waitForText(page, "#pair-price", "No price");
    await waitForText(page, "#pair-detail", "No sources · never priced since its listing");
    await waitForText(page, "#member-rows", "Abstained");
    assert.equal(await page.locator("#chart .median").count(), 0);
    await waitForText(page, "#banner", /No price for \d+ of 401 pairs\. No sources: UNSOURCED-USD\./);
    await devnet.approveChange("--remove-pair", "UNSOURCED-USD");
    await waitForText(page, "#pair-price", "Removed");
    await waitForText(page, "#health", "Live");
    await page.uncheck("#unpriced-only");
    await page.getByRole("button", { name: "BTC-USD", exact: true }).click();
  });

  await context.test("a stopped member lowers the participation and the margin", async () => {
    process.kill(devnet.getNode("validator-3").pid, "SIGKILL");
    await waitForText(page, "#participation", "3 / 4");
    await waitForText(page, "#margin-detail", "weight 3, quorum 3");
    await waitForText(page, "#member-rows tr", /validator-3.*No commit/);
    // The pointer rests on a row, so the alert overlaps the page until it leaves.
    await waitForText(page, "#banner p", "No weight is spare");
    await page.mouse.move(0, 0);
  });

  await context.test("without a quorum, the stale banner shows above the last round", async () => {
    const { pid } = devnet.getNode("validator-2");
    process.kill(pid, "SIGSTOP");
    try {
      await waitForText(page, "#banner", "Prices are stale");

      // The chain is halted, so the decoded frames can be compared with the JSON API.
      const round = (await (await fetch(`${gateway.api_url}/v1/rounds/latest`)).json()) as Round;
      await waitForText(page, "#banner", `The latest round is ${round.round},`);
      const priceRows = await readRows(page, "#price-rows tr");
      assert.deepEqual(
        priceRows.map((row) => row.slice(0, 2)),
        round.prices.slice(0, 100).map((result) => [result.pair, formatPriceCell(result).replaceAll(",", "")]),
      );
      const pairIndex = round.prices.findIndex(({ pair }) => pair === "BTC-USD");
      assert.equal(await page.innerText("#pair-detail"), describeResult(getItem(round.prices, pairIndex)));
      await waitForText(page, "#reveal-detail", `Round ${round.round} `);
      const { reveals } = (await (await fetch(`${gateway.api_url}/v1/rounds/${round.round}/reveals`)).json()) as {
        reveals: { member_index: number; prices: (string | null)[] }[];
      };
      const memberRows = await readRows(page, "#member-rows tr");
      assert.ok(reveals.length > 0);
      for (const { member_index, prices } of reveals) {
        assert.equal(memberRows.find(([name]) => name === `validator-${member_index}`)?.[3], prices[pairIndex] ?? "Abstained");
      }
    } finally {
      process.kill(pid, "SIGCONT");
    }
    await waitForText(page, "#health", "At risk");
  });

  await context.test("in a halt, a validator and a gateway name the missing members", async () => {
    process.kill(devnet.getNode("validator-2").pid, "SIGKILL");
    const validatorPage = await openPage(devnet.getNode("validator-0").api_url);
    await waitForText(validatorPage, "#node-name", "validator-0");
    for (const view of [validatorPage, page]) await waitForText(view, "#banner", /1 more is needed.*validator-2, validator-3/);
  });

  await context.test("a gateway without an upstream names that cause", async () => {
    for (const name of ["validator-0", "validator-1"]) process.kill(devnet.getNode(name).pid, "SIGKILL");
    await waitForText(page, "#banner .bad", /This gateway receives no rounds.*no upstream/);
  });

  await context.test("an unreachable node raises the banner", async () => {
    process.kill(gateway.pid, "SIGKILL");
    await waitForText(page, "#banner", "unreachable");
  });

  assert.deepEqual(problems, []);
});
