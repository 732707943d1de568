# CL750, CL752: two gaps in the fixes of candles and acknowledgements

- **State:** fixed. No release had the code
- **Found by:** an independent tester (a model), who attacked those fixes
- **Test:** `TestCandlesThatNoEndpointHasHideNoLaterOnes`, `TestAcknowledgementOfAnotherProcessResumesARunningClient` (`client`); `sdk/typescript/test/series.test.ts`

**CL750.** If every endpoint lacked the first candle, both SDKs took the whole page from one of them, and lost later candles that another had. They now take the fuller candle of each interval.

**CL752.** Only reads looked for the acknowledgement of another process, so a consumer that polled `GetTruncation` waited forever. That method now looks too.
