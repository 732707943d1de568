// Usage: node examples/watch.js GENESIS_FILE URL...
import { readFile } from "node:fs/promises";
import { NoPriceError, OracleClient, StaleError } from "@pico-markets/oracle";

const [genesisFile = "genesis.json", ...endpoints] = process.argv.slice(2);
const oracle = new OracleClient({ genesis: await readFile(genesisFile, "utf8"), endpoints });

for await (const snapshot of oracle.subscribe({ pairs: ["BTC-USD"] })) {
  try {
    console.log(`round ${snapshot.round}: BTC-USD ${snapshot.getPrice("BTC-USD").value}`);
  } catch (error) {
    if (!(error instanceof NoPriceError || error instanceof StaleError)) throw error;
    console.log(`round ${snapshot.round}: ${error.code}`);
  }
}
