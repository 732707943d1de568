# Prometheus alert rules for oracle-relay. They expect the scrape job "oracle-relay".
# Test them with: promtool test rules deploy/relay-alerts_test.yml
groups:
  - name: oracle-relay
    rules:
      - alert: OracleRelayDown
        expr: up{job="oracle-relay"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The relayer does not answer scrapes.

      - alert: OracleRelayBalanceLow
        expr: oracle_relay_balance_ether < oracle_relay_min_balance_ether
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The relayer's account needs funds.

      - alert: OracleRelayFailing
        expr: time() - oracle_relay_last_success_timestamp_seconds > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Every step fails. The relayer's log names the cause.

      - alert: OracleRelayOverdue
        expr: oracle_relay_overdue_seconds > 120
        labels: {severity: critical}
        annotations:
          summary: A due transaction is in no block. Check the fee limit and the balance.

      - alert: OracleVerifierDiverged
        expr: oracle_relay_diverged == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The verifier is on another branch than the oracle's nodes, and still serves prices. Pause its consumers.

      - alert: OracleVerifierUncompared
        expr: oracle_relay_uncompared_seconds > 120
        labels: {severity: critical}
        annotations:
          summary: A header of the verifier could not be compared with the oracle's chain, so a forged one would go unnoticed. The relayer's log names the cause.

      - alert: OracleVerifierStopped
        expr: oracle_relay_verifier_status{status!="active"} == 1
        labels: {severity: critical}
        annotations:
          summary: The verifier has stopped for good, and its consumers need a new one.
