# The manual's layout and style

## Problem

The manual had been shortened under a word limit until sentences lost their subjects. A model-made adoption trial of 0.2.2 quoted nine passages that its reader could not act on,
and a model-made design review rewrote three more. Both found the same causes:

- A pronoun stood for a noun of an earlier sentence ("after a slow one waits only until `HedgeDelay` after its start").
- A page listed the exceptions before the rule, or used a term that no page had introduced ("replica", "book", "home").
- 26 pages shared one directory, so an operator in an outage had to tell `recovery.md` from `protocol.md`, `storage.md` and `tuning.md`.
- Nothing showed a whole round with numbers.

## Layout

| Option | Cost | Result |
|---|---|---|
| Keep one directory, and add an index | No path changes | Rejected: a directory listing, which is what a repository's browser shows, still mixes procedures with proofs |
| `guides/`, `reference/` and `internals/`, with the same file names | 125 files changed in one mechanical commit | **Chosen** |
| `integrate/`, `operate/` and `recover/` as directories | The same | Rejected: `recover/` would have one page, and `sources.md` and `sdk.md` serve two tasks each. The index groups the guides by task instead |
| Split each guide into a tutorial and a reference page | About 20 more pages, and most anchors change | Rejected: the tests run the guides' commands by heading, and error messages name headings |

The pages that a risk team reads (guarantees, known issues, performance and the glossary) stay at the top, beside the two introductions.
File names stay unique, because the Debian package installs the manual into one directory. For the same reason the index is `index.md`: a second `README.md` would collide there.
The patches in `variants/` keep the old paths, because they apply to older commits.

## Style

Each section gives the purpose, the rule, an example and then the exceptions. A procedure is a numbered list. A list of cases became a table or bullets under a condition that a reader can recognize,
such as "After a restart or an outage".

The rewrite made the manual longer: from 60,400 to 72,600 words with the README and the changelog, of which the four new pages have 3,700. No mechanism was deleted from the product, so the remaining way to shorten the manual was to drop limits that still hold.
The reader's path is shorter instead: `how-it-works.md` and the worked example explain a round and a price without any other page.

The rules and proofs of `protocol.md` and `tuning.md` got their nouns and definitions back, but kept their structure. They still need a reader who knows consensus protocols.

## Keeping it true

| Page | Check |
|---|---|
| `worked-example.md` | A test polls four mock vendors with the real feed, builds and certifies the round with `chain`, reads it through the API and the SDK, and requires each computed row and hash in the page. The running sums in its prose were checked once, and not by the test |
| `liquidation-engine.md` | The test of the snippets builds its three files. It requires the exact equity of one liquidation without bounds, and of one with bounds |
| "Rehearse on one machine" | It has fixed ports, so no test runs it. It was run once, followed by the procedure for a third of the disks |

The earlier engine in `sdk.md` had one position and a threshold. It could not show the part of the rule that integrators get wrong, a position without bounds, so the guide's engine replaced it.

The rewrite also found three errors: the changelog listed the contracts under 0.2.1 as well as 0.3.0, `architecture.md` omitted the safety package `absence`,
and a sentence about retired nodes in `protocol.md` had become separated from the paragraph that its pronoun referred to.
