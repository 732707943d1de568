# KN12: the liquidation rule's margin for format 1 was below a measured error

- **State:** the margin is fixed. The rest is an assumption
- **Found by:** a model that read the journal of the released version
- **Test:** `TestNewQuoteConvertsBothFormats` (`examples/liquidator/engine`)

**Symptom.** A price of format 1 counted as bounds of 50 bps, but one had been seen 68 bps off. The Go guide's engine did not implement that row at all: it valued every such price at twice the first one that it had read.

**Fix.** The margin is 200 bps, in the rule and in all three engines. It applies only until a network's switch to format 2.

**What remains.** Collateral that more than doubles without bounds is undervalued, and a debt without bounds counts as zero. No input shows such a move, and only a rule that never liquidates is right in both runs.
That rule lets one dollar shield any account, which is the bug that [the rule](../liquidation-rule.md) was made to remove.
