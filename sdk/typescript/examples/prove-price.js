// Proves a price to a PriceVerifier with viem, and prints what the contract returns.
// Usage: node examples/prove-price.js GENESIS_FILE ORACLE_URL RPC_URL VERIFIER KEY_FILE PAIR
import { readFile } from "node:fs/promises";
import { OracleClient } from "@pico-markets/oracle";
import { createWalletClient, formatUnits, getAddress, http, parseAbi, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const abi = parseAbi([
  "struct Limits { uint32 toleranceBps; uint32 maxAge; uint32 maxEvidenceAge; }",
  "struct Price { uint256 estimate; uint256 lowerBound; uint256 upperBound; uint256 time; uint256 evidenceAge; }",
  "function provePrice(bytes update, uint256 pairId, Limits limits) returns (Price)",
]);

const [genesisFile = "", oracleUrl = "", rpcUrl = "", verifier = "", keyFile = "", pair = ""] = process.argv.slice(2);
if (pair === "") throw new RangeError("expected the arguments GENESIS_FILE ORACLE_URL RPC_URL VERIFIER KEY_FILE PAIR");
const oracle = new OracleClient({ genesis: await readFile(genesisFile, "utf8"), endpoints: [oracleUrl] });
const account = privateKeyToAccount(`0x${(await readFile(keyFile, "utf8")).trim().replace(/^0x/, "")}`);
const wallet = createWalletClient({ account, transport: http(rpcUrl), pollingInterval: 500 }).extend(publicActions);

// The keys cost gas, but with them the update also works while the verifier has not stored the committee's.
const { update, pairIds } = await oracle.getUpdate([pair], { includeKeys: true });
const { request, result } = await wallet.simulateContract({
  address: getAddress(verifier),
  abi,
  functionName: "provePrice",
  args: [update, BigInt(pairIds[0] ?? 0), { toleranceBps: 50, maxAge: 30, maxEvidenceAge: 240 }],
});
// The cost depends on the updates that precede this one, so a pending one must not lower the estimate.
const gas = ((await wallet.estimateContractGas({ ...request, blockTag: "latest" })) * 5n) / 4n;
const receipt = await wallet.waitForTransactionReceipt({ hash: await wallet.writeContract({ ...request, gas }) });
const [estimate, lower, upper] = [result.estimate, result.lowerBound, result.upperBound].map((value) => formatUnits(value, 36));
console.log(
  `${pair} ${String(estimate)}, bounds ${String(lower)} to ${String(upper)}: ${receipt.status}, ${receipt.gasUsed} gas`,
);
