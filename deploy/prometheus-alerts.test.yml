# promtool test rules deploy/prometheus-alerts.test.yml
rule_files: [prometheus-alerts.yml]
tests:
  - name: rejects that precede the first sample after an outage
    interval: 1m
    input_series:
      - series: tallystream_ledger_rejected_records_total
        values: _x20 1000x5
      - series: tallystream_ledger_open_rejects
        values: _x20 1000x5
    alert_rule_test:
      - eval_time: 23m
        alertname: TallystreamRecordsRejected
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Acknowledged records were rejected and are not billed.
  - name: rejects stay open during an outage, until they are closed
    interval: 1m
    input_series:
      - series: tallystream_ledger_open_rejects
        values: 1000x5 stale _x30 0x5 stale
    alert_rule_test:
      - eval_time: 30m
        alertname: TallystreamRecordsRejected
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Acknowledged records were rejected and are not billed.
      - { eval_time: 39m, alertname: TallystreamRecordsRejected, exp_alerts: [] }
      - { eval_time: 60m, alertname: TallystreamRecordsRejected, exp_alerts: [] }
