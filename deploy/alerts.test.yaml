# Run with `promtool test rules alerts.test.yaml`. In each case the trouble begins after ten minutes.
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  - name: stale results fire within 30 s
    interval: 10s
    input_series:
      - {series: starling_query_seconds_total, values: 0+1000x70}
      - {series: starling_stale_query_seconds_total, values: 0+0x60 500+500x9}
    alert_rule_test:
      - {eval_time: 10m, alertname: StarlingResultsStale}
      - eval_time: 10m30s
        alertname: StarlingResultsStale
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "50% of the standing queries are stale. See `starling status`."}
  - name: one stale second of a failover wakes nobody
    interval: 10s
    input_series:
      - {series: starling_query_seconds_total, values: 0+1000x70}
      - {series: starling_stale_query_seconds_total, values: 0+0x60 100+0x9}
    promql_expr_test:
      - {eval_time: 11m, expr: 'count_over_time(ALERTS{alertname="StarlingResultsStale", alertstate="firing"}[5m])'}
  - name: reports that stop fire within 45 s, and stay so
    interval: 10s
    input_series:
      - {series: starling_writes_total, values: 0+50x60 3000+0x400}
    alert_rule_test:
      - {eval_time: 10m, alertname: StarlingReportsStopped}
      - eval_time: 10m45s
        alertname: StarlingReportsStopped
        exp_alerts: &stopped
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 0 writes a second arrive. Results show old places, so see to the senders."}
      - {eval_time: 1h, alertname: StarlingReportsStopped, exp_alerts: *stopped}
  - name: so do reports that fall to a tenth
    interval: 10s
    input_series:
      - {series: starling_writes_total, values: 0+50000x60 3005000+5000x9}
    alert_rule_test:
      - eval_time: 10m45s
        alertname: StarlingReportsStopped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 500 writes a second arrive. Results show old places, so see to the senders."}
  - name: a cluster that has had no reports misses none
    interval: 10s
    input_series:
      - {series: starling_writes_total, values: 0+0x70}
    alert_rule_test:
      - {eval_time: 11m, alertname: StarlingReportsStopped}
  - name: a full disk fires within 30 s, and a node that has not looked at its disk does not
    interval: 10s
    input_series:
      - {series: 'starling_disk_room_bytes{instance="a"}', values: 5e9+0x60 0+0x9}
      - {series: 'starling_disk_capacity_bytes{instance="a"}', values: 2e10+0x70}
      - {series: 'starling_disk_room_bytes{instance="b"}', values: 0+0x70}
      - {series: 'starling_disk_capacity_bytes{instance="b"}', values: 0+0x70}
    alert_rule_test:
      - {eval_time: 10m, alertname: StarlingDiskFull}
      - eval_time: 10m30s
        alertname: StarlingDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The disk of a is too full to store writes. Enlarge it, or free some room."}
  - name: any problem of the status fires once it has lasted
    interval: 10s
    input_series:
      - {series: starling_problems, values: 0+0x60 1+0x40}
    alert_rule_test:
      - {eval_time: 14m, alertname: StarlingHasProblems}
      - eval_time: 15m30s
        alertname: StarlingHasProblems
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The cluster has had problems for five minutes. `starling status` and the leader's log name them."
