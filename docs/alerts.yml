# Example Prometheus alert rules. They assume one scrape job, named cellswarm, for one swarm.
groups:
  - name: cellswarm
    rules:
      - alert: CellswarmRequestsUnavailable
        expr: sum(rate(cellswarm_unavailable_total[2m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Cells have no reachable majority. Run `cellswarm status` and restore nodes.
      - alert: CellswarmDiskUnhealthy
        expr: cellswarm_disk_healthy == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is stalled, full or failed. Free or replace it."
      - alert: CellswarmNodeDegraded
        expr: cellswarm_degraded == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is degraded by {{ $labels.cause }}. Run `cellswarm doctor`."
      - alert: CellswarmTimersParked
        expr: sum(cellswarm_parked_timers) > 0
        labels: { severity: critical }
        annotations:
          summary: Failed timers wait for an operator. Run `cellswarm errors`, then `cellswarm timer`.
      - alert: CellswarmTimersFailing
        expr: sum(cellswarm_failing_timers) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Timers keep failing. Run `cellswarm errors`, then deploy a fix or roll back.
      - alert: CellswarmCellErrors
        expr: sum by (type, source) (increase(cellswarm_cell_errors_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A {{ $labels.source }} has failed. Run `cellswarm errors --since 1h --type {{ $labels.type }}`."
      - alert: CellswarmDamagedValue
        expr: increase(cellswarm_damaged_values_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A cell's value on {{ $labels.instance }} failed its checksum. Its log names the cell."
      - alert: CellswarmNodesDown
        expr: max(cellswarm_members - cellswarm_live_members) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Nodes are down or partitioned. `cellswarm members` names them.
      - alert: CellswarmRepairStalled
        expr: sum(cellswarm_pending_repairs) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Repair is not finishing. Check that enough nodes are alive and have disk space.
      - alert: CellswarmOverloaded
        expr: rate(cellswarm_overloaded_total[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses requests. Reduce the load or add nodes."
      - alert: CellswarmHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(cellswarm_http_latency_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 of HTTP requests is above 250 ms. Check disks and links.
      - alert: CellswarmSlowDisk
        expr: rate(cellswarm_disk_commit_seconds_total[10m]) / rate(cellswarm_disk_commits_total[10m]) > 0.1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Syncs on {{ $labels.instance }} average more than 100 ms. Replace its SD card."
      - alert: CellswarmFlashWear
        expr: increase(cellswarm_disk_written_bytes_total[1d]) > 16e9
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} wrote over 16 GB in a day. Lower its weight or wear budget."
      - alert: CellswarmWrongKey
        expr: sum(rate(cellswarm_wrong_key_handshakes_total[5m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node with another swarm key tries to join. If it is yours, update its key file.
      - alert: CellswarmSinkFails
        expr: sum by (sink) (increase(cellswarm_sink_requests_total{outcome!="succeeded"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Requests to the sink {{ $labels.sink }} fail. See `cellswarm sink list` and the nodes' logs."
      - alert: CellswarmSinkGap
        expr: sum by (sink) (increase(cellswarm_sink_gaps_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The sink {{ $labels.sink }} has missed events that their cells no longer store."
      - alert: CellswarmPublishesLost
        expr: sum(increase(cellswarm_mqtt_lost_publishes_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: MQTT publishes were acknowledged and had no effect. Run `cellswarm route drops`.
      - alert: CellswarmSequencesRefused
        expr: sum(increase(cellswarm_mqtt_refused_sequences_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: A device repeats old sequences. Run `cellswarm route drops`, then `cellswarm client reset-sequence`.
      - alert: CellswarmCommandsMissed
        expr: sum(increase(cellswarm_mqtt_event_gaps_total[15m])) + sum(increase(cellswarm_mqtt_unconfirmed_commands_total[15m])) > 0
        labels: { severity: critical }
        annotations:
          summary: A device has missed events, or may have missed a command. Run `cellswarm route drops`.
      - alert: CellswarmSessionsEvicted
        expr: sum(increase(cellswarm_mqtt_evicted_sessions_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: Offline MQTT sessions were deleted for lack of room. Give each device a stable client ID.
      - alert: CellswarmTimeUnverified
        expr: min(cellswarm_time_verified) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Calendar timers may run at the wrong time. Run `cellswarm time`, then `cellswarm time set`.
      - alert: CellswarmAuditLogUnavailable
        expr: cellswarm_audit_queued_entries > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Audit entries are only on the disk of {{ $labels.instance }}. Run `cellswarm status`."
