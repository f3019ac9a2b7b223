# Prometheus rules for one cluster, scraped as the job "starling".
groups:
  - name: starling
    rules:
      - alert: StarlingNodeDown
        expr: up{job="starling"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. The end of its log says why it stopped."
      - alert: StarlingNoCuts
        expr: sum(rate(starling_cut_commit_seconds_count[1m])) == 0 or absent(starling_cut_commit_seconds_count)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No snapshot is being committed, so nothing is served. Bring back a majority of the nodes.
      - alert: StarlingCopiesMissing
        expr: max(starling_thin_shards) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have fewer than three copies. Bring a node back, or add one."
      - alert: StarlingResultsStale
        expr: sum(rate(starling_stale_query_seconds_total[5m])) / sum(rate(starling_query_seconds_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Standing queries are stale {{ $value | humanizePercentage }} of the time. See `starling status`."
      - alert: StarlingResultsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(starling_freshness_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "p99 freshness is {{ $value | humanizeDuration }}. Look for a busy thread or a slow disk."
      - alert: StarlingWritesTurnedAway
        expr: sum(rate(starling_writes_refused_total[5m]) + rate(starling_writes_failed_total[5m])) > 0.01 * sum(rate(starling_writes_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of writes are refused or unknown. Add nodes if threads are busy.
      - alert: StarlingMemoryFilling
        expr: max(starling_memory_fullness_ratio) > 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Data takes {{ $value | humanizePercentage }} of a node's memory for it. See `starling status`."
      - alert: StarlingMemoryFull
        expr: max(starling_memory_fullness_ratio) >= 1
        labels: {severity: critical}
        annotations:
          summary: Writes are refused for lack of memory. `starling status` says what to do.
      - alert: StarlingThreadSaturated
        expr: avg_over_time(starling_actor_busy_ratio[5m]) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.actor }} thread of {{ $labels.instance }} has no time to spare. Add nodes."
      - alert: StarlingDiskSlow
        expr: histogram_quantile(0.99, rate(starling_ledger_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }} at p99, which delays acks."
      - alert: StarlingMessagesDropped
        expr: rate(starling_transport_dropped_messages_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A peer of {{ $labels.instance }} does not keep up. Its log names the peer."
      - alert: StarlingCertificateExpiring
        expr: starling_tls_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left."
      - alert: StarlingCertificateNearlyExpired
        expr: starling_tls_certificate_expiry_seconds - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "When the {{ $labels.certificate }} certificate of {{ $labels.instance }} expires, no new connection works."
      - alert: StarlingSubscriberSlow
        expr: starling_slow_streams > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "A subscriber of {{ $labels.instance }} reads too slowly. It delays nobody else."
