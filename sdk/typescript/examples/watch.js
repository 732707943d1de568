// Usage: node examples/watch.js GENESIS_FILE URL...
import { existsSync } from "node:fs";
import { readFile, rename, writeFile } from "node:fs/promises";
import { OracleClient, StaleError, UnavailableError } from "@pico-markets/oracle";

const [genesisFile = "genesis.json", ...endpoints] = process.argv.slice(2);
const checkpointFile = `${genesisFile}.checkpoint`;
const oracle = new OracleClient({
  genesis: await readFile(genesisFile, "utf8"),
  checkpoint: existsSync(checkpointFile) ? await readFile(checkpointFile, "utf8") : undefined,
  endpoints,
});

/** @type {Promise<void> | undefined} */
let saving;

/** Runs beside the loop, so that a full or slow disk stops no read. */
async function saveCheckpoint() {
  try {
    await writeFile(`${checkpointFile}.new`, oracle.exportCheckpoint(), { flush: true });
    await rename(`${checkpointFile}.new`, checkpointFile);
  } catch (error) {
    console.error(`checkpoint not saved: ${String(error)}`);
  }
  saving = undefined;
}

const view = oracle.openView({ pairs: ["BTC-USD"] });
for (let round = 0; ;) {
  try {
    ({ round } = await view.waitForRound(round));
    saving ??= saveCheckpoint();
    const { price, reason = "no_price", lowerBound = "none", upperBound = "none" } = view.getResult("BTC-USD");
    console.log(`round ${round}: BTC-USD ${price ?? reason}, bounds ${lowerBound} to ${upperBound}`);
  } catch (error) {
    // These can pass. A fork or an expired checkpoint needs an operator.
    if (!(error instanceof StaleError || error instanceof UnavailableError)) throw error;
    console.log(`round ${round}: ${error.code}`);
  }
}
