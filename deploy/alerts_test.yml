# Each alert must fire for the instance "bad", and not for "good".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="oracle", instance="good"}', values: 1x30}
      - {series: 'up{job="oracle", instance="bad"}', values: 0x30}
      - {series: 'oracle_latest_round_age_seconds{instance="good"}', values: 31x30}
      - {series: 'oracle_latest_round_age_seconds{instance="bad"}', values: 0+60x30}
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
      - {series: 'oracle_clock_offset_seconds{instance="good"}', values: 0.02x30}
      - {series: 'oracle_clock_offset_seconds{instance="bad"}', values: -4x30}
      - {series: 'oracle_damaged_history_runs{instance="good"}', values: 0x30}
      - {series: 'oracle_damaged_history_runs{instance="bad"}', values: 1x30}
      - {series: 'oracle_gateway_conflicts_total{instance="good"}', values: 0x30}
      - {series: 'oracle_gateway_conflicts_total{instance="bad"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="OracleNodeDown", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleRoundStale", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleQuorumLost", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleQuorumMarginLow", instance="bare-quorum"}', value: 1}
          - {labels: '{alertname="OracleOwnRevealNotCounted", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleSourceDead", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleAbstaining", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleClockOffset", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleHistoryDamaged", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleFork", instance="bad"}', value: 1}
