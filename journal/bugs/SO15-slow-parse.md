# SO15: a malformed response delays rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSlowParsingIsNoPauseOfTheProcess`, `TestMembersBeyondTheEntryLimitAreNotParsed` (`internal/feed`)

In `sources/slow_parse_delays_sample`, 4 million zeros took seconds to parse. The poller then missed its due time, which the feed took for a pause of the process, and the protocol loop waited for fresh quotes.

The due time now ends when the body is read. Members beyond the entry limit are only validated, and count whether or not they have a symbol.

Cost: a pause that falls wholly within the parsing of an only source is not detected, so that one sample may abstain.
