# Each alert has a section in docs/runbook.md, which `runbook` links to.
groups:
  - name: fleetbrain
    rules:
      - alert: FleetbrainSiteWithoutLeader
        expr: >-
          max by (site) (last_over_time(fleetbrain_replica_leader[1h]))
          unless max by (site) (fleetbrain_replica_leader) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has no ledger leader, so no task can start."
          runbook: runbook.md#fleetbrainsitewithoutleader

      - alert: FleetbrainSiteReplicaMissing
        expr: >-
          count by (site) (fleetbrain_replica_recovering + fleetbrain_replica_stopped == 0)
          < max by (site) (fleetbrain_replica_members)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has only {{ $value }} working replicas."
          runbook: runbook.md#fleetbrainsitereplicamissing

      - alert: FleetbrainStorageFailure
        expr: increase(fleetbrain_ledger_storage_failures_total[15m]) > 0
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

      - alert: FleetbrainTasksInDoubt
        expr: max by (site) (fleetbrain_site_tasks{state="in_doubt"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} tasks in doubt."
          runbook: runbook.md#fleetbraintasksindoubt

      - alert: FleetbrainTaskAlarm
        expr: >-
          max by (site) (fleetbrain_site_task_alarms)
          > max by (site) (min_over_time(fleetbrain_site_task_alarms[1h]))
        labels: {severity: critical}
        annotations:
          summary: "A robot's report contradicted a resolved task at {{ $labels.site }}."
          runbook: runbook.md#fleetbraintaskalarm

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

      - alert: FleetbrainReloadFailed
        expr: fleetbrain_config_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused its new configuration."
          runbook: runbook.md#fleetbrainreloadfailed
