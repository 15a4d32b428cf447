# Alert rules for Prometheus. docs/monitoring.md says what to do about each.
groups:
  # These come from `fablock serve --metrics`.
  - name: fablock-servers
    rules:
      - alert: FablockStripeHasNoLeader
        expr: max by (region, stripe) (fablock_stripe_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No server leads stripe {{ $labels.stripe }}"}
      - alert: FablockCommitsAreSlow
        expr: histogram_quantile(0.99, sum by (region, stripe, phase, le) (rate(fablock_commit_seconds_bucket{phase!=""}[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Rows of stripe {{ $labels.stripe }} wait long to be {{ $labels.phase }}"}
      - alert: FablockServerStalls
        expr: rate(fablock_server_delay_seconds_sum[5m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} stands still for over 5% of the time"}
      - alert: FablockDiskIsSlow
        expr: histogram_quantile(0.99, rate(fablock_disk_seconds_bucket{operation="write"}[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is slow to take writes"}
      - alert: FablockReplicationIsSlow
        expr: histogram_quantile(0.99, rate(fablock_replication_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The mirrors of stripe {{ $labels.stripe }} are slow to commit"}
      - alert: FablockMirrorIsSlow
        expr: fablock_mirror_slowness_ratio > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The machine of {{ $labels.instance }} loses time, or is too full"}
      - alert: FablockColumnIsHogged
        expr: fablock_column_lock_wait_seconds > 0.1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A client keeps rows out of {{ $labels.domain }}, and the log of {{ $labels.instance }} names it"}

  # These come from `fablock metrics`.
  - name: fablock-region
    rules:
      - alert: FablockMirrorIsDown
        expr: fablock_mirror_up == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Mirror {{ $labels.mirror }} of stripe {{ $labels.stripe }} is down"}
      - alert: FablockDomainIsDamaged
        expr: fablock_domains_damaged > 0
        labels: {severity: critical}
        annotations: {summary: "Run `fablock check`"}
      - alert: FablockRevocationIsHeldUp
        expr: fablock_peer_revocation_held_up == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The domains of seat {{ $labels.seat }} stay locked"}
      - alert: FablockRowsAreRefused
        expr: rate(fablock_refused_rows_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A column refuses rows, as when it is full"}
      - alert: FablockColumnIsNearlyFull
        expr: fablock_fullest_column_ratio > 0.9
        labels: {severity: warning}
        annotations: {summary: "A column will soon refuse rows"}
      - alert: FablockConsumerWillLoseRows
        expr: fablock_consumer_retention_used_ratio >= 0.75
        labels: {severity: warning}
        annotations: {summary: "Retention will soon drop rows that {{ $labels.consumer }} has not read"}
      - alert: FablockConsumerIsOvertaken
        expr: fablock_consumer_domains_overtaken > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Rows have been dropped that {{ $labels.consumer }} had not read"}
      - alert: FablockPeersAreRevoked
        expr: rate(fablock_revocations_total{cause="silent"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Peers stall for longer than their leases"}
      - alert: FablockHasNoFreeSeat
        expr: fablock_peers == fablock_peers_max
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "No further peer can join"}
