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
  - name: rejects that a successor closed stay closed during its outage
    interval: 1m
    input_series:
      - series: tallystream_ledger_open_rejects{instance="ledger-0"}
        values: 1000x5 stale
      - series: tallystream_ledger_open_rejects{instance="ledger-1"}
        values: 0x5 1000x5 0x10 stale
    alert_rule_test:
      - { eval_time: 40m, alertname: TallystreamRecordsRejected, exp_alerts: [] }
  - name: rejects in a node's last sample stay open while the nodes stop in turn
    interval: 15s
    input_series:
      - series: tallystream_ledger_open_rejects{instance="ledger-0"}
        values: 0x20 1000 stale
      - series: tallystream_ledger_open_rejects{instance="ledger-1"}
        values: 0x30 stale
    alert_rule_test:
      - eval_time: 40m
        alertname: TallystreamRecordsRejected
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Acknowledged records were rejected and are not billed.
