# Each alert must fire for the instance "bad", and not for "good".
rule_files: [relay-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="oracle-relay", instance="good"}', values: 1x10}
      - {series: 'up{job="oracle-relay", instance="bad"}', values: 0x10}
      - {series: 'oracle_relay_balance_ether{instance="good"}', values: 0.5x10}
      - {series: 'oracle_relay_balance_ether{instance="bad"}', values: 0.49x10}
      - {series: 'oracle_relay_last_success_timestamp_seconds{instance="good"}', values: 0+60x10}
      - {series: 'oracle_relay_last_success_timestamp_seconds{instance="bad"}', values: 0x10}
      - {series: 'oracle_relay_overdue_seconds{instance="good"}', values: 30x10}
      - {series: 'oracle_relay_overdue_seconds{instance="bad"}', values: 0+60x10}
      - {series: 'oracle_relay_diverged{instance="good"}', values: 0x9 1}
      - {series: 'oracle_relay_diverged{instance="bad"}', values: 1x10}
      - {series: 'oracle_relay_uncompared_seconds{instance="good"}', values: 30x10}
      - {series: 'oracle_relay_uncompared_seconds{instance="bad"}', values: 0+60x10}
      - {series: 'oracle_relay_min_balance_ether{instance="good"}', values: 0.5x10}
      - {series: 'oracle_relay_verifier_status{instance="good", status="active"}', values: 1x10}
      - {series: 'oracle_relay_min_balance_ether{instance="bad"}', values: 0.5x10}
      - {series: 'oracle_relay_verifier_status{instance="bad", status="forked"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="OracleRelayDown", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleRelayBalanceLow", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleRelayFailing", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleRelayOverdue", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleVerifierDiverged", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleVerifierUncompared", instance="bad"}', value: 1}
          - {labels: '{alertname="OracleVerifierStopped", instance="bad"}', value: 1}
