# Prometheus alert rules for a network with 30 s rounds. They expect the scrape job "oracle".
# Test them with: promtool test rules deploy/alerts_test.yml
groups:
  - name: oracle
    rules:
      - alert: OracleNodeDown
        expr: up{job="oracle"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer scrapes. It exits if a write fails, so read its log.

      - alert: OracleRoundStale
        # Two periods plus the tolerated clock skew: the age at which clients reject a price.
        # A round that is dated in the future halts the chain too.
        expr: abs(oracle_latest_round_age_seconds) > 75
        labels: {severity: critical}
        annotations:
          summary: The newest round is stale. Either this node is cut off, the network has no quorum, or clocks are wrong. Run oracle doctor.

      - alert: OracleNoRound
        expr: oracle_latest_round == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The node has no round, which is expected only before the launch. Run oracle doctor.

      - alert: OracleQuorumLost
        expr: oracle_quorum_margin_ratio < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Two thirds of the weight or less has answered this node recently and can vote.
          description: >-
            Needed weight:{{ range printf "oracle_needed_weight{instance=%q}" $labels.instance | query }} {{ .Value }}{{ end }}.
            Missing:{{ range printf "oracle_missing_member_weight{instance=%q}" $labels.instance | query | sortByLabel "member" }} {{ .Labels.member }}{{ end }}.

      - alert: OracleQuorumMarginLow
        expr: oracle_quorum_margin_ratio >= 0 < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of another tenth of the weight would halt the network. Postpone maintenance.

      - alert: OraclePairMarginLow
        expr: oracle_pair_spare_weight_min_ratio < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A pair loses its price if another tenth of the weight stops reporting it. Run oracle members.

      - alert: OraclePairsUnpriced
        # A validator also uses its own trading hours.
        expr: oracle_pair_unbounded unless ignoring (pair) oracle_no_price_open_pairs == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pair }} has neither a price nor bounds. Run oracle members."

      - alert: OraclePairNotFirm
        expr: max without (reason) (oracle_pair_no_price{reason!="market_closed"}) unless ignoring (pair) oracle_no_price_open_pairs == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pair }} has had no firm price for 15 minutes. Run oracle members."

      - alert: OracleNotVoting
        expr: oracle_not_voting == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: This member does not vote. oracle doctor says why.

      - alert: OracleOwnRevealNotCounted
        # A ratio also catches a member that misses every other round.
        expr: |
          sum without (result) (rate(oracle_member_rounds_total{result!="counted"}[10m]))
            / sum without (result) (rate(oracle_member_rounds_total[10m])) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the recent rounds left out this member's report. Check links, CPU and oracle_wal_sync_seconds.

      - alert: OracleSourceDead
        # A source is not dead while the markets of all the pairs that it lists are closed.
        expr: |
          sum without (state) (oracle_feed_quotes{state=~"live|quiet"}) == 0
            and (sum without (state) (oracle_feed_quotes{state!~"closed|unlisted"}) > 0
              or sum without (state) (oracle_feed_quotes{state="unlisted"} > 0) unless ignoring (state) oracle_feed_quotes{state="closed"} > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Source {{ $labels.source }} has no live quote. Run oracle feed check.

      - alert: OracleAbstaining
        expr: oracle_feed_abstained_pairs > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: This member reports no price for some pairs. Run oracle feed check.

      - alert: OracleSourcesFragile
        expr: oracle_feed_fragile_pairs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The outage of one vendor would leave {{ $value }} pairs without this member's price. Run oracle feed check.

      - alert: OracleSourcePolicyInvalid
        expr: oracle_feed_policy_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: The last reload of the policy file failed. The node keeps the old policy, and would not restart.

      - alert: OracleClockOffset
        expr: abs(oracle_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock is more than a second from the members' median. Check NTP.

      - alert: OracleHistoryDamaged
        expr: oracle_damaged_history_runs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Stored rounds are corrupt, and no peer has supplied them yet. Check the disk.

      - alert: OracleDiskSpaceLow
        # At 4,000 pairs and 1 s, 2 GB can await compression.
        expr: oracle_disk_free_bytes < 5 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 5 GiB is free in the data directory. The node exits when a write fails. Add space, or lower storage.reveal_retention.

      - alert: OracleDiskFillingUp
        # Compaction frees space in steps, so the trend needs hours. The second condition skips a node that started within them.
        expr: predict_linear(oracle_disk_free_bytes[6h], 7 * 86400) < 0 and oracle_disk_free_bytes offset 6h
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: At the growth of the last 6 hours, the disk is full within 7 days. Run oracle doctor, then add space, or lower storage.reveal_retention or storage.round_retention.

      - alert: OracleOpenFilesHigh
        expr: process_open_fds{job="oracle"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node uses over 80% of its open-file limit. Raise LimitNOFILE.

      - alert: OracleEquivocation
        expr: oracle_evidence_proofs > min_over_time(oracle_evidence_proofs[6h])
        labels: {severity: critical}
        annotations:
          summary: A member has signed conflicting messages. /v1/evidence has the proof.

      - alert: OracleDuplicateKey
        expr: oracle_duplicate_key == 1
        labels: {severity: critical}
        annotations:
          summary: A second process has run with this node's key. oracle doctor gives its address.

      - alert: OracleSignerUnreachable
        expr: oracle_signer_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The separate signer does not answer this node, or refuses it, so the node cannot vote. Run oracle doctor.

      - alert: OracleStandbyNotReady
        # The active node reports a standby that is not scraped, for a day. A member that has never had one is silent.
        expr: >-
          oracle_signer_has_standby == 0 and oracle_signer_reachable == 1
          and (oracle_signer_active == 0 or max_over_time(oracle_signer_has_standby[1d]) == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No standby is ready to take over from the active node. Run oracle doctor on the standby.

      - alert: OracleFork
        expr: oracle_forks > 0
        labels: {severity: critical}
        annotations:
          summary: The node holds two certified rounds that contradict each other. Stop the consumers.

      - alert: OracleVoteLogLost
        # A single lost log is passed within two rounds.
        expr: oracle_needs_data_loss_acceptance == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: This member has lost its vote log, and no round has followed. Run oracle doctor.

      - alert: OracleHistoryTruncated
        expr: oracle_last_orphan_round > min_over_time(oracle_last_orphan_round[6h])
        labels: {severity: critical}
        annotations:
          summary: A restart has dropped certified rounds from the chain. /v1/orphans lists them. Tell the consumers.

      - alert: OracleFrequentRestarts
        expr: changes(oracle_incarnation[1h]) > 2
        labels: {severity: warning}
        annotations:
          summary: The committee has repeatedly needed a restart. Find the members that crash, or whose clocks step.

      - alert: OracleLogLinesDropped
        expr: increase(oracle_log_dropped_lines_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The validator cannot write to its standard error. Check the program or disk that receives it.
