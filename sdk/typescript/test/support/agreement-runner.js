// Answers the generated cases of client/agreement_test.go with the built package: the cases on stdin, the answers on stdout.
import { json } from "node:stream/consumers";
import { EndpointError, OracleClient, OracleError, StaleError } from "@pico-markets/oracle";

/**
 * @typedef {{kind: string, value: number, from_ms: number, to_ms: number}} Question
 * @typedef {{genesis: unknown, checkpoint: unknown, url: string, now_ms: number, questions: Question[]}} TestCase
 */

const PAIR = "BTC-USD";

/** @param {OracleClient} client @param {Question} question */
function readPrice(client, { kind, value }) {
  if (kind === "latest") return client.getPrice(PAIR);
  if (kind === "round") return client.getPriceAt(PAIR, value);
  return kind === "time" ? client.getPriceAtTime(PAIR, value) : client.getLastPrice(PAIR);
}

/** @param {OracleClient} client @param {Question} question */
async function formatCandles(client, { value, from_ms, to_ms }) {
  let text = "";
  for await (const candle of client.readCandles(PAIR, from_ms, to_ms, value)) {
    const rounds = [candle.open, candle.high, candle.low, candle.close].map((price) => price?.round ?? 0);
    const { noPrice, notListed, skipped, hasUnknown } = candle.gaps;
    text += `${[candle.startMs, ...rounds, candle.pricedCount, noPrice, notListed, skipped, hasUnknown, candle.isComplete].join(" ")}\n`;
  }
  return text;
}

/** @param {unknown} error */
function formatError(error) {
  if (!(error instanceof OracleError)) throw error;
  if (error instanceof StaleError) return String(error.snapshot.round);
  return error instanceof EndpointError ? "refused" : error.code;
}

/** @param {TestCase} testCase */
async function answerCase({ genesis, checkpoint, url, now_ms, questions }) {
  const client = new OracleClient({
    genesis: JSON.stringify(genesis),
    checkpoint: JSON.stringify(checkpoint),
    endpoints: [url],
    now: () => now_ms,
    requestTimeoutMs: 60_000,
  });
  const answers = [];
  for (const question of questions) {
    const answer = await (question.kind === "candles"
      ? formatCandles(client, question)
      : readPrice(client, question).then(({ round }) => String(round), formatError));
    const truncation = client.getTruncation();
    if (truncation === undefined) answers.push(answer);
    else {
      const { restart, baseRound, lostRound } = truncation;
      answers.push(`${answer} after restart ${restart} has dropped rounds ${baseRound + 1} to ${lostRound}`);
    }
  }
  return answers;
}

const answers = [];
for (const testCase of /** @type {TestCase[]} */ (await json(process.stdin))) answers.push(await answerCase(testCase));
process.stdout.write(JSON.stringify(answers), () => process.exit());
