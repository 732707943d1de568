# Packages

**Problem.** The only way to build a release was a comment in `.goreleaser.yaml`, no check ran it, and `npm install` of a Git URL failed.

**Decision.** `make package` calls `go build`, nfpm, `tar`, `git archive` and `npm pack`. `make test-package` installs each result outside the checkout, and reads a verified price with it.

| Option | Result |
|---|---|
| Keep GoReleaser | It would build only two of the four packages, and it uses nfpm for the Debian one anyway |
| npm's `::path:` in a Git URL | It depends on the npm version, so I did not try it |
| A `package.json` at the root, whose `prepare` builds the SDK | Chosen. A test keeps its dependencies equal to the SDK's |

The first Git install had no code in it: npm honors a `.gitignore` in a subdirectory even for paths that `files` lists, so `dist/` is now ignored at the root.
The first check also passed while it printed `undefined`, and now asserts the value.
