# ST601: after one reconnection, most of 10,000 subscribers never catch up

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** None yet

**Symptom.** At 16,384 pairs and 1 s, 96% of the subscribers of one pair receive almost no further round after an outage of 24 s. At 4,000 pairs that needs an outage of 50 s, and 400 pairs recover.

**Cause.** Subscribers that are behind saturate the gateway's workers. No fix has been tried.
