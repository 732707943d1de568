// Prints one verified price from the node at the URL in its argument.
import assert from "node:assert";
import { readFileSync } from "node:fs";
import { OracleClient } from "@pico-markets/oracle";

const oracle = new OracleClient({ genesis: readFileSync("genesis.json", "utf8"), endpoints: process.argv.slice(2) });
const { value } = await oracle.getPrice("BTC-USD");
assert.ok(Number(value) > 0);
console.log("TypeScript SDK: BTC-USD", value);
