# Designs that were built and not adopted

Their patches apply to 0fe89c5, and "today" in their pages means that commit. Source files end in `.txt`, so that they are not built.

| Design | Verdict |
|---|---|
| [Overlapping rounds](overlap/README.md) | No gain at a 30 s period, 650 more lines, and a slower recovery from outages |
| [Majority view](majority-view/README.md), and [its repair](majority-view/CHECK.md) (`check/combined.patch`) | It halves the margin of inclusion, and has no lower p99 than the [union view](../union-view.md) |
