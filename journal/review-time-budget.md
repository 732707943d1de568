# Review of the time budget, the scheduling rounds and the large rounds

A model that wrote none of these changes reviewed them at ded254b3.

| Change | Result |
|---|---|
| 0116d181, scheduling rounds | [CO910](bugs/CO910-dropped-change-is-scheduled-unseen.md), fixed |
| 58b9b022, jumps and transcripts | [ST911](bugs/ST911-large-transcripts-are-never-repaired.md), fixed |
