// Runs one read of BenchmarkSeries in bench/series_test.go, and prints its number of rows and its nanoseconds.
import { readFileSync } from "node:fs";
import { OracleClient } from "../src/index.js";

const [url = "", genesisFile = "", checkpointFile = "", pair = "", from, to, interval, mode] = process.argv.slice(2);
const [fromMs, toMs, intervalMs, isVerified] = [Number(from), Number(to), Number(interval), mode === "true"];
const checkpoint = readFileSync(checkpointFile, "utf8");
const { header } = JSON.parse(checkpoint) as { header: { timestamp_ms: number } };
const genesis = readFileSync(genesisFile, "utf8");
const client = new OracleClient({ genesis, checkpoint, endpoints: [url], now: () => header.timestamp_ms });
await client.getLatestRound({ pairs: [pair] });

const startTime = process.hrtime.bigint();
const rows =
  intervalMs === 0
    ? client[isVerified ? "readPriceHistory" : "readUnverifiedPriceHistory"](pair, fromMs, toMs)
    : client[isVerified ? "readCandles" : "readUnverifiedCandles"](pair, fromMs, toMs, intervalMs);
let rowCount = 0;
while (!(await rows.next()).done) rowCount++;
console.log(`${rowCount} ${process.hrtime.bigint() - startTime}`);
