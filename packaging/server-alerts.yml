# Prometheus rules for one feed's servers, scraped under the job name "kestrel".
groups:
  - name: kestrel-server
    rules:
      - alert: FeedOffAir
        expr: (max(kestrel_server_on_air) or vector(0)) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No server commits versions that a monitor hears. Run `kestrel status`.
      - alert: FeedUnhealthy
        expr: min(kestrel_server_healthy) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The feed is not healthy. `kestrel status` and any server's page say why.
      - alert: BatchesRefused
        expr: sum(rate(kestrel_server_batches_total{receipt=~"try_again|unknown"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Publishers are being refused. Their error replies give the cause.
      - alert: PublisherSilent
        expr: max(kestrel_server_silent_publishers) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A publisher is past its silence deadline. `kestrel status` names it.
      - alert: ServerNotReady
        expr: up{job="kestrel"} == 0 or kestrel_server_ready == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down or catching up, so the feed has less slack."
      - alert: StorageRunningOut
        expr: kestrel_server_disk_full == 1 or kestrel_server_log_quota_used_ratio > 0.25
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk or the log of {{ $labels.instance }} is filling. Publishing will be refused."
      - alert: CheckpointsStopped
        expr: changes(kestrel_server_checkpoint_version[15m]) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} writes no checkpoints."
      - alert: FrequentTakeovers
        expr: sum(increase(kestrel_server_takeovers_total[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: The broadcast keeps moving. Look in the servers' logs for slow versions or an unheard sender.
      - alert: AirNearlyFull
        expr: max(kestrel_server_air_backlog_seconds) > 1 or max(kestrel_server_air_cycle_seconds) > 160
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Changes are crowding out the disks, so terminals wait longer.
      - alert: MarketNearlyOutgrowsCache
        # It still fits, but with under a fiftieth of its size to spare, or not for another day at this pace.
        expr: >-
          min(kestrel_server_air_headroom_bytes) >= 0 and (
            min(kestrel_server_air_headroom_bytes) < 0.02 * max(kestrel_server_air_market_bytes)
            or min(kestrel_server_air_headroom_bytes) < 86400 * max(
              deriv(kestrel_server_air_market_bytes[6h]) and kestrel_server_air_market_bytes offset 6h))
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The market is about to outgrow terminals' caches. `kestrel plan` says what to change.
      - alert: MarketOutgrewCache
        # A market that was planned to be beyond the cache has never fitted, and raises no alert.
        expr: >-
          max(kestrel_server_air_headroom_bytes) < 0
          and max(quantile_over_time(0.9, kestrel_server_air_headroom_bytes[1d])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The market no longer fits terminals' caches, so first reads wait. `kestrel status` says how long.
      - alert: SendsFailing
        expr: rate(kestrel_server_air_failed_sends_total[5m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot send to one of its destinations."
      - alert: MonitorDeaf
        expr: rate(kestrel_server_monitor_events_total{event="blocks"}[2m]) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not hear the air, so it cannot vouch for a batch."
      - alert: ClockSkew
        expr: abs(kestrel_server_clock_skew_seconds) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value }} s from feed time."
