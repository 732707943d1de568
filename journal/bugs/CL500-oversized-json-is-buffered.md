# CL500: every JSON answer could take 8 MiB before any check

## How it showed

`TestGoSDKBesideAFaultyEndpoint/old_keys/seed=8` failed in CI with a peak of 256.05 MB against its limit of 256 MB. The runner has about 16 clients.
The endpoint inflated `/v1/handovers`, whose honest pages are at most 256 headers. `schema.Decode` read up to 8 MiB, the size of the largest committee
document, on every route, and counted the elements only afterwards. The peak depended on when the collector ran, so the test had passed locally.

## Options

Peak resident memory of the runner over 80 cases (`old_keys` and `retired_keys`, seeds 1 to 40, two cores), one run each:

| Option | p90, MB | Maximum, MB |
|---|--:|--:|
| Read the body, then count its elements | 141 | 247 |
| Count while reading, with a byte limit from the route's largest element count | 28 | 276 |
| Count while reading, with a byte limit from the elements **seen so far** (chosen) | 27 | 83 |

I expected the second option to suffice. It stops long lists at once, but an endless run of spaces has no elements, and the streaming decoder keeps
its own copy of that run, so the worst case got worse. With the third, a body may take 256 KiB, and 16 KiB more for each element.

Not built: a slot for large responses, as in the TypeScript SDK. Shared by a process, it would let a slow endpoint delay an honest one.

## What remains

A false committee document with many plausible members is read up to 8 MiB, because only its hash refutes it.

## Changed tests

`TestOversizedAndRedirectedAnswersAreRefused` sent the byte 1 endlessly, which is now refused as malformed before any size limit, so it sends spaces to the JSON route.
`TestAverageRetainsNoPaddingOfItsPages` padded 40 pages with 1 MiB each, which is now refused, so it pads 160 pages with 256 KiB each, under the same bound.

RV6 and KN29 are the intermittent failure that this bug caused.
