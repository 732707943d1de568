# Each alert must fire for the instance "bad", and not for "good".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="oracle", instance="good"}', values: 1x30}
      - {series: 'up{job="oracle", instance="bad"}', values: 0x30}
      - {series: 'oracle_latest_round_age_seconds{instance="good"}', values: 31x30}
      - {series: 'oracle_latest_round_age_seconds{instance="bad"}', values: 0+60x30}
      - {series: 'oracle_latest_round_age_seconds{instance="future"}', values: -3600+60x30}
      - {series: 'oracle_quorum_margin_ratio{instance="good"}', values: 0.325x30}
      - {series: 'oracle_quorum_margin_ratio{instance="bad"}', values: -0.01x30}
      - {series: 'oracle_quorum_margin_ratio{instance="bare-quorum"}', values: 0x30}
      - {series: 'oracle_member_rounds_total{instance="good", result="counted"}', values: 0+2x30}
      - {series: 'oracle_member_rounds_total{instance="good", result="commit_missed"}', values: 0x15 1x15}
      - {series: 'oracle_member_rounds_total{instance="bad", result="counted"}', values: 0+1x30}
      - {series: 'oracle_member_rounds_total{instance="bad", result="reveal_missed"}', values: 0+1x30}
      - {series: 'oracle_feed_quotes{instance="good", source="a", state="live"}', values: 390x30}
      - {series: 'oracle_feed_quotes{instance="good", source="a", state="unchanged"}', values: 10x30}
      - {series: 'oracle_feed_quotes{instance="observer", source="a", state="live"}', values: 0x30}
      - {series: 'oracle_feed_quotes{instance="bad", source="a", state="live"}', values: 0x30}
      - {series: 'oracle_feed_quotes{instance="bad", source="a", state="unchanged"}', values: 400x30}
      - {series: 'oracle_feed_abstained_pairs{instance="good"}', values: 0x30}
      - {series: 'oracle_feed_abstained_pairs{instance="bad"}', values: 3x30}
      - {series: 'oracle_feed_fragile_pairs{instance="good"}', values: 0x10 5x15}
      - {series: 'oracle_feed_fragile_pairs{instance="bad"}', values: 5x30}
      - {series: 'oracle_clock_offset_seconds{instance="good"}', values: 0.02x30}
      - {series: 'oracle_clock_offset_seconds{instance="bad"}', values: -4x30}
      - {series: 'oracle_damaged_history_runs{instance="good"}', values: 0x30}
      - {series: 'oracle_damaged_history_runs{instance="bad"}', values: 1x30}
      - {series: 'oracle_needs_data_loss_acceptance{instance="good"}', values: 0x18 1x1 0x10}
      - {series: 'oracle_needs_data_loss_acceptance{instance="bad"}', values: 1x30}
      - {series: 'oracle_last_orphan_round{instance="good"}', values: 7x30}
      - {series: 'oracle_last_orphan_round{instance="bad"}', values: 0x10 7x20}
      - {series: 'oracle_incarnation{instance="good"}', values: 0x10 20x20}
      - {series: 'oracle_incarnation{instance="bad"}', values: 0+2x30}
      - {series: 'oracle_log_dropped_lines_total{instance="good"}', values: 5x30}
      - {series: 'oracle_log_dropped_lines_total{instance="bad"}', values: 0x10 5x20}
      - {series: 'oracle_forks{instance="good"}', values: 0x30}
      - {series: 'oracle_forks{instance="bad"}', values: 1x30}
      - {series: 'oracle_pair_spare_weight_min_ratio{instance="good"}', values: 0.3x30}
      - {series: 'oracle_pair_spare_weight_min_ratio{instance="bad"}', values: 0.05x30}
      - {series: 'oracle_no_price_pairs{instance="good"}', values: 80x30}
      - {series: 'oracle_no_price_pairs{instance="bad"}', values: 81x30}
      - {series: 'oracle_feed_closed_pairs{instance="good"}', values: 80x30}
      - {series: 'oracle_feed_closed_pairs{instance="bad"}', values: 80x30}
      - {series: 'oracle_pair_no_price{instance="good", pair="EUR-USD"}', values: 1x30}
      - {series: 'oracle_pair_unbounded{instance="good", pair="EUR-USD"}', values: 1x30}
      - {series: 'oracle_pair_unbounded{instance="bad", pair="BTC-USD"}', values: 1x30}
      - {series: 'oracle_pair_unbounded{instance="local-holiday", pair="BTC-USD"}', values: 1x30}
      - {series: 'oracle_pair_unbounded{instance="gateway", pair="BTC-USD"}', values: 1x30}
      - {series: 'oracle_pair_no_price{instance="thin", pair="BTC-USD", reason="too_uncertain"}', values: 1x30}
      - {series: 'oracle_no_price_open_pairs{instance="thin"}', values: 1x30}
      - {series: 'oracle_no_price_open_pairs{instance="good"}', values: 0x30}
      - {series: 'oracle_no_price_open_pairs{instance="bad"}', values: 1x30}
      - {series: 'oracle_no_price_pairs{instance="local-holiday"}', values: 1x30}
      - {series: 'oracle_feed_closed_pairs{instance="local-holiday"}', values: 1x30}
      - {series: 'oracle_no_price_open_pairs{instance="local-holiday"}', values: 1x30}
      - {series: 'oracle_latest_round{instance="good"}', values: 0x17 1x12}
      - {series: 'oracle_latest_round{instance="empty"}', values: 0x30}
      - {series: 'oracle_no_price_pairs{instance="gateway"}', values: 1x30}
      - {series: 'oracle_pair_no_price{instance="gateway", pair="BTC-USD"}', values: 1x30}
      - {series: 'oracle_no_price_pairs{instance="good-gateway"}', values: 0x30}
      - {series: 'oracle_not_voting{instance="good"}', values: 0x17 1x2 0x10}
      - {series: 'oracle_not_voting{instance="bad"}', values: 1x30}
      - {series: 'oracle_feed_policy_reload_failed{instance="good"}', values: 0x30}
      - {series: 'oracle_feed_policy_reload_failed{instance="bad"}', values: 1x30}
      - {series: 'oracle_disk_free_bytes{instance="good"}', values: 6e9x30}
      - {series: 'oracle_disk_free_bytes{instance="bad"}', values: 5e9x30}
      - {series: 'oracle_evidence_proofs{instance="good"}', values: 3x30}
      - {series: 'oracle_evidence_proofs{instance="bad"}', values: 3x10 4x20}
      - {series: 'oracle_duplicate_key{instance="good"}', values: 0x30}
      - {series: 'oracle_duplicate_key{instance="bad"}', values: 0x18 1x10}
      - {series: 'process_open_fds{instance="good", job="oracle"}', values: 700x30}
      - {series: 'process_open_fds{instance="bad", job="oracle"}', values: 900x30}
      - {series: 'process_max_fds{instance="good", job="oracle"}', values: 1024x30}
      - {series: 'process_max_fds{instance="bad", job="oracle"}', values: 1024x30}
      - {series: 'oracle_needed_weight{instance="bad"}', values: 7x30}
      - {series: 'oracle_missing_member_weight{instance="bad", member="dave"}', values: 10x30}
      - {series: 'oracle_missing_member_weight{instance="bad", member="carol"}', values: 10x30}
      - {series: 'oracle_missing_member_weight{instance="good", member="erin"}', values: 10x30}
      - {series: 'oracle_feed_quotes{instance="weekend", source="a", state="live"}', values: 0x30}
      - {series: 'oracle_feed_quotes{instance="weekend", source="a", state="closed"}', values: 80x30}
      - {series: 'oracle_feed_quotes{instance="weekend", source="a", state="unlisted"}', values: 320x30}
      - {series: 'oracle_feed_quotes{instance="wrong-symbols", source="a", state="live"}', values: 0x30}
      - {series: 'oracle_feed_quotes{instance="wrong-symbols", source="a", state="closed"}', values: 0x30}
      - {series: 'oracle_feed_quotes{instance="wrong-symbols", source="a", state="unlisted"}', values: 400x30}
    alert_rule_test:
      - alertname: OracleQuorumLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Two thirds of the weight or less has answered this node recently and can vote.
              description: "Needed weight: 7. Missing: carol dave."
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="OracleNodeDown", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleRoundStale", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleRoundStale", instance="future"}', value: 1}
          - {labels: '{alertname="OracleQuorumLost", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleQuorumMarginLow", instance="bare-quorum"}', value: 1}
          - {labels: '{alertname="OracleOwnRevealNotCounted", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleSourceDead", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleAbstaining", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleSourcesFragile", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleClockOffset", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleHistoryDamaged", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleVoteLogLost", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleHistoryTruncated", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleFrequentRestarts", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleLogLinesDropped", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleFork", instance="bad"}', value: 1}
          - {labels: '{alertname="OraclePairMarginLow", instance="bad"}', value: 1}
          - {labels: '{alertname="OraclePairsUnpriced", instance="bad"}', value: 1}
          - {labels: '{alertname="OraclePairsUnpriced", instance="gateway"}', value: 1}
          - {labels: '{alertname="OraclePairsUnpriced", instance="local-holiday"}', value: 1}
          - {labels: '{alertname="OraclePairNotFirm", instance="thin"}', value: 1}
          - {labels: '{alertname="OraclePairNotFirm", instance="gateway"}', value: 1}
          - {labels: '{alertname="OracleNoRound", instance="empty"}', value: 1}
          - {labels: '{alertname="OracleNotVoting", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleSourcePolicyInvalid", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleDiskSpaceLow", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleOpenFilesHigh", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleEquivocation", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleDuplicateKey", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleSourceDead", instance="wrong-symbols"}', value: 1}

  # A gateway has just started on a weekend. A pair has a series only while it has no price, and its reason can alternate.
  - interval: 1m
    input_series:
      - {series: 'oracle_pair_no_price{instance="gateway", pair="EUR-USD", reason="market_closed"}', values: 1x4}
      - {series: 'oracle_pair_no_price{instance="gateway", pair="BTC-USD", reason="no_sources"}', values: 1 stale 1 stale 1}
      - {series: 'oracle_pair_no_price{instance="gateway", pair="BTC-USD", reason="too_uncertain"}', values: _ 1 stale 1 stale}
      - {series: 'oracle_pair_unbounded{instance="gateway", pair="BTC-USD"}', values: 1x4}
    promql_expr_test:
      - expr: count by (pair) (ALERTS{alertname="OraclePairsUnpriced", alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{pair="BTC-USD"}', value: 1}
  # "good" has a sawtooth of 1 GB and lasts 40 days, "bad" lasts 4 days, and "new" has just filled its uncompressed files.
  - interval: 5m
    input_series:
      - {series: 'oracle_disk_free_bytes{instance="good"}', values: 100e9-5e7x20 99.8e9-5e7x20 99.6e9-5e7x20 99.4e9-5e7x20 99.2e9-5e7x20}
      - {series: 'oracle_disk_free_bytes{instance="bad"}', values: 120e9-1e8x100}
      - {series: 'oracle_disk_free_bytes{instance="new"}', values: _x75 100e9 98e9x24}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8h
        exp_samples:
          - {labels: '{alertname="OracleDiskFillingUp", instance="bad"}', value: 1}
  # "alone" has never had a standby, "left" has lost one, "lagging" is a standby that is not ready, and "switched" has just taken over.
  - interval: 1m
    input_series:
      - {series: 'oracle_signer_reachable{instance="good"}', values: 1x20}
      - {series: 'oracle_signer_active{instance="good"}', values: 1x20}
      - {series: 'oracle_signer_has_standby{instance="good"}', values: 1x20}
      - {series: 'oracle_signer_reachable{instance="alone"}', values: 1x20}
      - {series: 'oracle_signer_active{instance="alone"}', values: 1x20}
      - {series: 'oracle_signer_has_standby{instance="alone"}', values: 0x20}
      - {series: 'oracle_signer_reachable{instance="left"}', values: 1x20}
      - {series: 'oracle_signer_active{instance="left"}', values: 1x20}
      - {series: 'oracle_signer_has_standby{instance="left"}', values: 1x5 0x14}
      - {series: 'oracle_signer_reachable{instance="lagging"}', values: 1x20}
      - {series: 'oracle_signer_active{instance="lagging"}', values: 0x20}
      - {series: 'oracle_signer_has_standby{instance="lagging"}', values: 0x20}
      - {series: 'oracle_signer_reachable{instance="switched"}', values: 1x19 0}
      - {series: 'oracle_signer_active{instance="switched"}', values: 0x16 1x3}
      - {series: 'oracle_signer_has_standby{instance="switched"}', values: 1x16 0x3}
      - {series: 'oracle_signer_reachable{instance="cut-off"}', values: 1x5 0x14}
      - {series: 'oracle_signer_active{instance="cut-off"}', values: 1x5 0x14}
      - {series: 'oracle_signer_has_standby{instance="cut-off"}', values: 1x5 0x14}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="OracleSignerUnreachable", instance="cut-off"}', value: 1}
          - {labels: '{alertname="OracleStandbyNotReady", instance="left"}', value: 1}
          - {labels: '{alertname="OracleStandbyNotReady", instance="lagging"}', value: 1}
