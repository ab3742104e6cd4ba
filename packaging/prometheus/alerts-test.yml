# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: one alert for an observer, however many nodes have its backlog, and none for a short lag
    interval: 1m
    input_series:
      - {series: 'lhstore_observer_age_seconds{job="lhstore", instance="a", observer="links"}', values: 0+60x20}
      - {series: 'lhstore_observer_age_seconds{job="lhstore", instance="b", observer="links"}', values: 0+60x20}
      - {series: 'lhstore_observer_age_seconds{job="lhstore", instance="a", observer="score"}', values: 0 200 200 0x17}
    alert_rule_test:
      - {eval_time: 4m, alertname: LhstoreObserverBehind, exp_alerts: []}
      - eval_time: 10m
        alertname: LhstoreObserverBehind
        exp_alerts:
          - exp_labels: {job: lhstore, observer: links, severity: warning}
            exp_annotations: {summary: observer links is behind}
  - name: a restart is no alert, and a node that stays away is
    interval: 1m
    input_series:
      - {series: 'up{job="lhstore", instance="a"}', values: 1 1 0 1 1}
      - {series: 'up{job="lhstore", instance="b"}', values: 1 0 0 0 0}
    alert_rule_test:
      - eval_time: 2m
        alertname: LhstoreNodeDown
        exp_alerts:
          - exp_labels: {job: lhstore, instance: b, severity: warning}
            exp_annotations: {summary: b does not answer}
  - name: a continuous backup that stands still, and not an hourly one between its points
    interval: 1m
    input_series:
      - {series: 'lhstore_backup_lag_seconds{job="lhstore", instance="a"}', values: 900 960}
      - {series: 'lhstore_backup_interval_seconds{job="lhstore", instance="a"}', values: 60 60}
      - {series: 'lhstore_backup_lag_seconds{job="hourly", instance="b"}', values: 3500 3560}
      - {series: 'lhstore_backup_interval_seconds{job="hourly", instance="b"}', values: 3600 3600}
    alert_rule_test:
      - eval_time: 1m
        alertname: LhstoreBackupBehind
        exp_alerts:
          - exp_labels: {job: lhstore, severity: warning}
            exp_annotations: {summary: "the continuous backup has no recent restore point: see lhstore status"}
  - name: a feed that has used up half of its time, and not one that keeps up
    interval: 1m
    input_series:
      - {series: 'lhstore_feed_lag_seconds{job="lhstore", instance="a", feed="old"}', values: 400000 400060}
      - {series: 'lhstore_feed_left_seconds{job="lhstore", instance="a", feed="old"}', values: 204800 204740}
      - {series: 'lhstore_feed_lag_seconds{job="lhstore", instance="a", feed="search"}', values: 1 1}
      - {series: 'lhstore_feed_left_seconds{job="lhstore", instance="a", feed="search"}', values: 604799 604799}
    alert_rule_test:
      - eval_time: 1m
        alertname: LhstoreFeedBehind
        exp_alerts:
          - exp_labels: {job: lhstore, feed: old, severity: warning}
            exp_annotations: {summary: "feed old will soon be too old, or is: see lhstore feed list"}
  - name: one alert for a client's certificate, however many nodes it calls, and none a year ahead
    interval: 1m
    input_series:
      - {series: 'lhstore_caller_certificate_expiry_seconds{job="lhstore", instance="a"}', values: 864000x2}
      - {series: 'lhstore_caller_certificate_expiry_seconds{job="lhstore", instance="b"}', values: 864000x2}
      - {series: 'lhstore_caller_certificate_expiry_seconds{job="fresh", instance="c"}', values: 31536000x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: LhstoreClientCertificateExpiring
        exp_alerts:
          - exp_labels: {job: lhstore, severity: warning}
            exp_annotations: {summary: "a certificate that calls the cluster ends within 30 days: see lhstore status"}
  - name: a bench that lasts, also while its leader changes, and not that of a restart
    interval: 1m
    input_series:
      - {series: 'lhstore_groups_benched{job="lhstore", instance="a"}', values: 3x5 0x10}
      - {series: 'lhstore_groups_benched{job="lhstore", instance="b"}', values: 0x5 3x10}
      - {series: 'lhstore_groups_benched{job="restarted", instance="c"}', values: 0x9 3 3 0x5}
    alert_rule_test:
      - eval_time: 11m
        alertname: LhstoreGroupsBenched
        exp_alerts:
          - exp_labels: {job: lhstore, severity: warning}
            exp_annotations: {summary: "buckets are a replica short, and need all their others: see lhstore status"}
