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
