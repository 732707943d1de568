import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, waitForText } from "../support/browser.js";
import { MockNetwork } from "./mock-network.js";

const browser = await launchBrowser();

test("a validator's proposals appear with their approvers, and markup in them is shown as text", async (context) => {
  const markup = "<img src=x>";
  const proposal = {
    id: "ab".repeat(32),
    state: "open",
    expiry_round: 2000,
    edits: ["add pair SOL-USD", markup],
    edit_count: 12,
    proposers: ["carol"],
    approvers: ["alice", markup],
    approving_weight: 20,
    note: markup,
  };
  const network = new MockNetwork();
  network.intercept = (url, response) => {
    if (url.pathname !== "/v1/proposals") return false;
    response.end(JSON.stringify({ total_weight: 40, quorum_weight: 27, proposal_count: 1, proposals: [proposal] }));
    return true;
  };
  const page = await network.openPage(context, browser);
  await waitForText(page, "#health", "Live");
  assert.equal(await page.isVisible("#proposals"), false);

  network.status = { proposal_count: 1 };
  await waitForText(page, "#proposal-rows", /SOL-USD\s<img src=x>\sand 10 more\sID abab/);
  await waitForText(page, "#proposal-rows", /Weight 20 of 40, needs 27\sApproved by alice, <img src=x>\sProposed by carol/);
  assert.equal(await page.isVisible("#proposals"), true);
  assert.equal(await page.locator("img[src=x]").count(), 0);

  network.status = {};
  await page.waitForSelector("#proposals", { state: "hidden" });
});
