// Compiles src/ and test/ into build/NAME.json. The relayer embeds two of those files: `--write` updates its copies, and
// otherwise an outdated copy is an error.
import fs from 'node:fs';
import solc from 'solc';

const EMBEDDED_DIRECTORY = '../relay/internal/contract/artifacts';
const EMBEDDED_CONTRACTS = ['PriceVerifier', 'PriceAdapter'];

const paths = ['src', 'test'].flatMap((directory) => fs.readdirSync(directory).map((name) => `${directory}/${name}`));
const sources = Object.fromEntries(paths.map((path) => [path, { content: fs.readFileSync(path, 'utf8') }]));
// The manual's example must compile too.
const [, example] = /```solidity\n(.*?)```/s.exec(fs.readFileSync('../docs/guides/contracts.md', 'utf8'));
sources['Example.sol'] = { content: `// SPDX-License-Identifier: Apache-2.0\npragma solidity ^0.8.28;\n${example}` };
const settings = {
  viaIR: true,
  evmVersion: 'prague',
  optimizer: { enabled: true, runs: 10_000 },
  // Without the hash of the sources, a changed comment leaves the bytecode unchanged.
  metadata: { bytecodeHash: 'none' },
  outputSelection: { '*': { '*': ['abi', 'evm.bytecode.object'] } },
};
const output = JSON.parse(solc.compile(JSON.stringify({ language: 'Solidity', sources, settings })));

// Warning 2394 says that transient storage lasts until the end of the transaction, which PriceVerifier relies on.
const errors = (output.errors ?? []).filter((error) => error.errorCode !== '2394');
if (errors.length > 0) {
  console.error(errors.map((error) => error.formattedMessage).join('\n'));
  process.exit(1);
}

fs.mkdirSync('build', { recursive: true });
for (const [name, { abi, evm }] of Object.values(output.contracts).flatMap(Object.entries)) {
  const text = `${JSON.stringify({ abi, bytecode: `0x${evm.bytecode.object}` })}\n`;
  fs.writeFileSync(`build/${name}.json`, text);
  if (!EMBEDDED_CONTRACTS.includes(name)) continue;
  const embeddedPath = `${EMBEDDED_DIRECTORY}/${name}.json`;
  if (process.argv.includes('--write')) {
    fs.writeFileSync(embeddedPath, text);
  } else if (fs.readFileSync(embeddedPath, 'utf8') !== text) {
    console.error(`${embeddedPath} is outdated: run "node compile.js --write" in contracts/`);
    process.exitCode = 1;
  }
}
