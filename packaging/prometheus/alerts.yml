# Alert rules for Prometheus. They expect the scrape job of docs/monitoring.md, named lhstore.
groups:
  - name: lhstore
    rules:
      - alert: LhstoreNodeDown
        expr: up{job="lhstore"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: LhstoreNodeUnhealthy
        expr: lhstore_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not healthy: its /health says why"}
      - alert: LhstoreNoLeader
        expr: lhstore_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "replicas on {{ $labels.instance }} know no leader: see lhstore status"}
      - alert: LhstoreDiskFull
        expr: lhstore_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "the disk of {{ $labels.instance }} is full"}
      - alert: LhstoreDiskFilling
        expr: predict_linear(lhstore_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "the disk of {{ $labels.instance }} will be full within a day"}
      - alert: LhstoreDiskStuck
        expr: lhstore_disk_stuck == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "the disk of {{ $labels.instance }} does not answer"}
      - alert: LhstoreErasureLate
        expr: lhstore_erasure_late == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "deleted values stay too long in the files of {{ $labels.instance }}"}
      - alert: LhstoreScrubOverdue
        expr: lhstore_scrub_overdue == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "damage on the disk of {{ $labels.instance }} may go unnoticed: its scrub is overdue"}
      - alert: LhstoreNodeImpaired
        expr: lhstore_impaired == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is given nothing to lead: see lhstore status"}
      - alert: LhstoreNodeBusy
        expr: rate(lhstore_loop_turn_seconds_sum[5m]) / lhstore_loops > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is over 80% busy"}
      - alert: LhstoreRepairHeldUp
        expr: max by (job) (lhstore_held_up_seconds{work="repair"}) > 300
        labels: {severity: critical}
        annotations: {summary: "repair stands still: lhstore status names the cause"}
      - alert: LhstoreWorkHeldUp
        expr: max by (job, work) (lhstore_held_up_seconds{work!="repair"}) > 3600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.work }} stands still: lhstore status names the cause"}
      - alert: LhstoreObserverBehind
        expr: max by (job, observer) (lhstore_observer_age_seconds) > 120
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "observer {{ $labels.observer }} is behind"}
      - alert: LhstoreObserverFailing
        expr: sum by (job, observer) (lhstore_observer_failing_keys) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "runs of observer {{ $labels.observer }} fail: lhstore observers names the keys"}
      - alert: LhstoreFeedBehind
        expr: max by (job, feed) (lhstore_feed_lag_seconds >= lhstore_feed_left_seconds)
        labels: {severity: warning}
        annotations: {summary: "feed {{ $labels.feed }} will soon be too old, or is: see lhstore feed list"}
      - alert: LhstoreStandbyBehind
        expr: quantile by (job) (0.5, lhstore_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "the standby is behind its source: see lhstore standby status"}
      - alert: LhstoreExpiryPaused
        expr: quantile by (job) (0.5, lhstore_expiry_rules_paused) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "expiry rules are paused, so keys stay beyond their time: see lhstore expire list"}
      - alert: LhstoreBackupBehind
        expr: quantile by (job) (0.5, lhstore_backup_lag_seconds - 2 * lhstore_backup_interval_seconds) > 600
        labels: {severity: warning}
        annotations: {summary: "the continuous backup has no recent restore point: see lhstore status"}
      - alert: LhstoreBackupFailing
        expr: max by (job) (lhstore_backup_failing) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "the continuous backup keeps failing: lhstore status says why"}
      - alert: LhstoreCertificateExpiring
        expr: lhstore_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "the certificate of {{ $labels.instance }} ends within 30 days"}
      - alert: LhstoreClientCertificateExpiring
        expr: min by (job) (lhstore_caller_certificate_expiry_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "a certificate that calls the cluster ends within 30 days: see lhstore status"}
      - alert: LhstoreGroupsBenched
        expr: sum by (job) (lhstore_groups_benched) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "buckets are a replica short, and need all their others: see lhstore status"}
