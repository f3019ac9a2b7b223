# Prometheus rules for one cluster, scraped as the job "starling". The urgent ones look at the last two scrapes, so they
# fire within one scrape interval and 20 to 35 s. Scrape every 5 to 15 s.
groups:
  - name: starling
    interval: 5s
    rules:
      - alert: StarlingNodeDown
        expr: up{job="starling"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. The end of its log says why it stopped."
      - alert: StarlingNoCuts
        expr: sum(irate(starling_cut_commit_seconds_count[3m])) == 0 or absent(starling_cut_commit_seconds_count)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No snapshot is being committed, so nothing is served. Bring back a majority of the nodes.
      - alert: StarlingHasProblems
        # Whatever `status` lists, such as lost events, or too many copies in one zone.
        expr: max(starling_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has had problems for five minutes. `starling status` and the leader's log name them."
      - alert: StarlingCopiesMissing
        expr: max(starling_thin_shards) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have fewer than three copies. Bring a node back, or add one."
      - alert: StarlingResultsStale
        expr: sum(irate(starling_stale_query_seconds_total[3m])) / sum(irate(starling_query_seconds_total[3m])) > 0.01
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the standing queries are stale. See `starling status`."
      - alert: StarlingResultsOftenStale
        expr: sum(rate(starling_stale_query_seconds_total[5m])) / sum(rate(starling_query_seconds_total[5m])) > 0.01
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: "Standing queries are stale {{ $value | humanizePercentage }} of the time. See `starling status`."
      - alert: StarlingReportsStopped
        # Far fewer come than would have, at the rate of the last ten minutes or, if none comes, of the last day.
        expr: >-
          (sum(irate(starling_writes_total[3m])) < 0.2 * (sum(rate(starling_writes_total[10m])) > 100))
          or (sum(irate(starling_writes_total[3m])) == 0 and sum(increase(starling_writes_total[1d])) > 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanize }} writes a second arrive. Results show old places, so see to the senders."
      - alert: StarlingSourceBehind
        expr: starling_source_behind_seconds > 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A source is {{ $value | humanizeDuration }} behind. `starling sources` names it."
      - alert: StarlingResultsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(starling_freshness_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "p99 freshness is {{ $value | humanizeDuration }}. Look for a busy thread or a slow disk."
      - alert: StarlingWritesTurnedAway
        expr: sum(irate(starling_writes_refused_total[3m]) + irate(starling_writes_failed_total[3m])) > 0.01 * sum(irate(starling_writes_total[3m]))
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Over 1% of writes are refused or unknown. See `starling status`.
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
      - alert: StarlingDiskFilling
        expr: starling_disk_room_bytes < 0.1 * starling_disk_capacity_bytes and starling_ledger_copies > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has room for only {{ $value | humanize1024 }}B of writes. Enlarge it."
      - alert: StarlingDiskFull
        expr: starling_disk_room_bytes == 0 and starling_disk_capacity_bytes > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is too full to store writes. Enlarge it, or free some room."
      - alert: StarlingFilesDamaged
        expr: increase(starling_ledger_damaged_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged files, which its log names. Check its disk."
      - alert: StarlingDiskSlow
        expr: histogram_quantile(0.99, rate(starling_ledger_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }} at p99, which delays acks."
      - alert: StarlingLinkAtLimit
        expr: max by (node) (max_over_time(starling_short_of_link[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The link of {{ $labels.node }} keeps reaching its limit. Add machines, or use larger ones."
      - alert: StarlingCpuAtLimit
        expr: max by (node) (max_over_time(starling_short_of_cpu[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The CPU of {{ $labels.node }} keeps reaching its limit. Add machines, or use larger ones."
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
      - alert: StarlingForwarderBehind
        expr: starling_forwarder_behind_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: "The forwarder {{ $labels.forwarder }} is {{ $value | humanizeDuration }} behind. Old events are deleted."
      - alert: StarlingBackupOverdue
        # For the job in kubernetes.yaml. The metrics are those of kube-state-metrics.
        expr: >-
          time() - (max(kube_cronjob_status_last_successful_time{namespace="starling", cronjob="backup"})
          or max(kube_cronjob_created{namespace="starling", cronjob="backup"})) > 3 * 3600
        labels: {severity: warning}
        annotations:
          summary: "No backup has been made for {{ $value | humanizeDuration }}. See the log of the job."
      - alert: StarlingUpgradeUncommitted
        expr: max(starling_release_level) > max(starling_level)
        for: 7d
        labels: {severity: info}
        annotations:
          summary: "An upgrade began a week ago. Commit it with `starling upgrade`, or the next release cannot roll."
      - alert: StarlingSubscriberSlow
        expr: starling_slow_streams > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "A subscriber of {{ $labels.instance }} reads too slowly. It delays nobody else."
