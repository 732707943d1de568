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
          summary: The node does not answer scrapes.

      - alert: OracleRoundStale
        # Two periods plus the tolerated clock skew: the age at which clients reject a price.
        expr: oracle_latest_round_age_seconds > 75
        labels: {severity: critical}
        annotations:
          summary: The newest round is stale. Either this node is cut off, or the network has no quorum.

      - alert: OracleQuorumLost
        expr: oracle_quorum_margin_ratio < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node is connected to two thirds of the weight or less.

      - alert: OracleQuorumMarginLow
        expr: oracle_quorum_margin_ratio >= 0 < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The loss of another tenth of the weight would halt the network.

      - alert: OracleOwnRevealNotCounted
        # A ratio also catches a member that misses every other round.
        expr: |
          sum without (result) (rate(oracle_member_rounds_total{result!="counted"}[10m]))
            / sum without (result) (rate(oracle_member_rounds_total[10m])) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: More than a fifth of the recent rounds left out this member's report.

      - alert: OracleSourceDead
        expr: |
          oracle_feed_quotes{state="live"} == 0
            and ignoring (state) sum without (state) (oracle_feed_quotes) > 0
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

      - alert: OracleFork
        expr: oracle_gateway_conflicts_total > 0
        labels: {severity: critical}
        annotations:
          summary: A gateway received a certified round that contradicts its chain. Stop the consumers.
