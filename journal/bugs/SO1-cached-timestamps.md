# SO1: the timestamps of a cache pass as event times

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTimestampsOfACacheDoNotRenewAlternatingReplicas` (`internal/feed`)

Two polls of one cached response proved event times for ever, so frozen replicas set 100 for 80. The proof now takes a timestamp that is kept while another is 30 s newer. The migration of quotes.bin discards the old proof.
