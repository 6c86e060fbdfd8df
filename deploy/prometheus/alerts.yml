# Each alert has a section in docs/operations/runbook.md, which `runbook` links to.
groups:
  - name: fleetbrain
    rules:
      # The recording rules read their own output, so they last through an outage of any length.
      # The window covers only an outage of Prometheus. A site that the running brains no longer
      # list ends with the value 0.
      - record: site:fleetbrain:known
        expr: >-
          group by (site) (fleetbrain_configured_site or fleetbrain_replica_leader)
          or (last_over_time(site:fleetbrain:known[2h]) == 1)
             * scalar(absent(fleetbrain_configured_site) or vector(0))

      - record: site:fleetbrain:task_alarms
        expr: >-
          max by (site) (fleetbrain_site_task_alarms)
          or (last_over_time(site:fleetbrain:task_alarms[2h]) and site:fleetbrain:known == 1)

      - alert: FleetbrainSiteWithoutLeader
        expr: site:fleetbrain:known == 1 unless max by (site) (fleetbrain_replica_leader) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has no ledger leader, so no task can start."
          runbook: runbook.md#fleetbrainsitewithoutleader

      - alert: FleetbrainLedgerStalled
        expr: max by (site) (fleetbrain_replica_healthy and fleetbrain_replica_leader == 1) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The ledger of site {{ $labels.site }} has a leader, but its writes time out."
          runbook: runbook.md#fleetbrainledgerstalled

      - alert: FleetbrainSiteReplicaMissing
        # Before release 0.4.0, a brain exports only the role.
        expr: >-
          sum by (site) (fleetbrain_replica_healthy
                         or (fleetbrain_replica_recovering + fleetbrain_replica_stopped == bool 0))
          < max by (site) (fleetbrain_replica_members)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has only {{ $value }} working replicas."
          runbook: runbook.md#fleetbrainsitereplicamissing

      - alert: FleetbrainStorageFailure
        # increase() misses a failure before the first scrape of a process.
        expr: >-
          increase(fleetbrain_ledger_storage_failures_total[15m]) > 0
          or (fleetbrain_ledger_storage_failures_total > 0 and fleetbrain_uptime_seconds < 900)
          or (fleetbrain_ledger_storage_failures_total > 0
              unless fleetbrain_ledger_storage_failures_total offset 15m)
        labels: {severity: critical}
        annotations:
          summary: "A ledger read, write or sync failed on {{ $labels.instance }}."
          runbook: runbook.md#fleetbrainstoragefailure

      - alert: FleetbrainDiskAlmostFull
        expr: fleetbrain_data_available_bytes < 5e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize }}B free for its data."
          runbook: runbook.md#fleetbraindiskalmostfull

      - alert: FleetbrainSlowDisk
        expr: >-
          rate(fleetbrain_ledger_sync_seconds_total[5m])
          / rate(fleetbrain_ledger_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          runbook: runbook.md#fleetbrainslowdisk

      - alert: FleetbrainSiteAwaitingResume
        expr: max by (site) (fleetbrain_site_awaiting_resume) == 1
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} assigns no task until `fleetbrain ledger resume`."
          description: >-
            Unreported robots:
            {{- range printf "fleetbrain_site_unreported_robot{site='%s'}" $labels.site | query }}
            {{ .Labels.robot }} ({{ .Labels.reason }}, SDK {{ or .Labels.sdk_version "unknown" }})
            {{- else }} none{{ end }}
          runbook: runbook.md#fleetbrainsiteawaitingresume

      - alert: FleetbrainTasksInDoubt
        expr: max by (site) (fleetbrain_site_tasks{state="in_doubt"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} tasks in doubt."
          runbook: runbook.md#fleetbraintasksindoubt

      - alert: FleetbrainTaskAlarm
        expr: site:fleetbrain:task_alarms > min_over_time(site:fleetbrain:task_alarms[1h])
        labels: {severity: critical}
        annotations:
          summary: "A robot's report contradicted a resolved task at {{ $labels.site }}."
          runbook: runbook.md#fleetbraintaskalarm

      - alert: FleetbrainTasksFailed
        expr: >-
          max by (site) (fleetbrain_site_tasks{state="failed"})
          - min by (site) (min_over_time(fleetbrain_site_tasks{state="failed"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks have failed at {{ $labels.site }} in 15 minutes."
          runbook: runbook.md#fleetbraintasksfailed

      - alert: FleetbrainRobotSuspended
        expr: max by (site) (fleetbrain_site_suspended_robots) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} robots at {{ $labels.site }} fail grasps that others complete."
          runbook: runbook.md#fleetbrainrobotsuspended

      - alert: FleetbrainRobotsInFallback
        expr: >-
          sum by (site) (fleetbrain_site_robots{mode=~"no_reply|refused|offline"})
          / sum by (site) (fleetbrain_site_robots{mode!~"disabled|unknown"}) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the robots at {{ $labels.site }} are local."
          runbook: runbook.md#fleetbrainrobotsinfallback

      - alert: FleetbrainRobotsShed
        expr: sum(fleetbrain_shed_robots) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} robots are sent local for lack of capacity."
          runbook: runbook.md#fleetbrainrobotsshed

      - alert: FleetbrainPolicyTooSlow
        expr: max(fleetbrain_required_horizon_seconds) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The policy is too slow, and needs a horizon of {{ $value }} s."
          runbook: runbook.md#fleetbrainpolicytooslow

      - alert: FleetbrainPoolNearCapacity
        expr: >-
          sum(fleetbrain_load_ratio * fleetbrain_capacity_hertz)
          / sum(fleetbrain_capacity_hertz * fleetbrain_can_serve) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The pool is at {{ $value | humanizePercentage }} of its capacity."
          runbook: runbook.md#fleetbrainpoolnearcapacity

      - alert: FleetbrainBrainDown
        expr: up{job="fleetbrain"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: runbook.md#fleetbrainbraindown

      - alert: FleetbrainPolicyUnavailable
        expr: fleetbrain_can_serve == 0 and fleetbrain_draining == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no ready policy worker."
          runbook: runbook.md#fleetbrainpolicyunavailable

      - alert: FleetbrainRobotQuarantined
        expr: max_over_time(fleetbrain_quarantined_robots[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A robot's input keeps making the policy of {{ $labels.instance }} fail."
          runbook: runbook.md#fleetbrainrobotquarantined

      - alert: FleetbrainAccessPointSaturated
        expr: max by (site) (avg_over_time(fleetbrain_site_saturated_access_points[2m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An access point of {{ $labels.site }} lacks airtime."
          runbook: runbook.md#fleetbrainaccesspointsaturated

      - alert: FleetbrainAccessPointBypassed
        expr: max by (site) (fleetbrain_site_bypassed_access_points) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "All arms of an access point of {{ $labels.site }} are on a backup interface."
          runbook: runbook.md#fleetbrainaccesspointbypassed

      - alert: FleetbrainReloadFailed
        expr: fleetbrain_config_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused its new configuration."
          runbook: runbook.md#fleetbrainreloadfailed

      - alert: FleetbrainConfigMismatch
        expr: max by (file) (fleetbrain_config_digest) != min by (file) (fleetbrain_config_digest)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The brains have loaded different copies of {{ $labels.file }}."
          runbook: runbook.md#fleetbrainconfigmismatch

      - alert: FleetbrainVersionMismatch
        expr: >-
          rate(fleetbrain_peer_version_mismatches_total[2m])
          + rate(fleetbrain_packet_version_mismatches_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ignores a brain or a robot of another version."
          runbook: runbook.md#fleetbrainversionmismatch

      # The aggregations join the series of successive leaders.

      - alert: FleetbrainQueueStalled
        expr: >-
          sum by (site) (fleetbrain_site_tasks{state=~"queued|assigned"}) > 0
          and max by (site) (fleetbrain_site_tasks{state="picked"})
          == min by (site) (min_over_time(fleetbrain_site_tasks{state="picked"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks of {{ $labels.site }} wait, and none was picked in 10 minutes."
          runbook: runbook.md#fleetbrainqueuestalled

      # A rollout stays stopped, so this fires for its first hour.
      - alert: FleetbrainRolloutStopped
        expr: >-
          max by (pool, model_version, rollout) (fleetbrain_site_rollout_stopped) == 1
          unless max by (pool, model_version, rollout)
          (max_over_time(fleetbrain_site_rollout_stopped[1d] offset 1h)) == 1
        labels: {severity: warning}
        annotations:
          summary: "Pool {{ $labels.pool }} has stopped its rollout of {{ $labels.model_version }}."
          runbook: runbook.md#fleetbrainrolloutstopped

      - alert: FleetbrainRolloutBlocked
        expr: max by (pool, model_version) (fleetbrain_site_rollout_blocked) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A brain of pool {{ $labels.pool }} cannot change its model version."
          runbook: runbook.md#fleetbrainrolloutblocked

      - alert: FleetbrainBackupOverdue
        expr: >-
          time() - max by (site) (max_over_time(fleetbrain_site_last_backup_timestamp_seconds[5m]))
          > 25 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has no backup from the last 26 hours."
          runbook: runbook.md#fleetbrainbackupoverdue

      - alert: FleetbrainCertificateExpiring
        expr: floor((min(fleetbrain_certificate_expiry_timestamp_seconds) - time()) / 86400) < 30
        labels: {severity: warning}
        annotations:
          summary: "The API's certificate expires in {{ $value }} days."
          runbook: runbook.md#fleetbraincertificateexpiring
