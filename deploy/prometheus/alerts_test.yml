# Unit tests of the rules with joins: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  # North keeps its leader, south loses it, and all of east's replicas disappear.
  - interval: 15s
    input_series:
      - {series: 'fleetbrain_replica_leader{site="north",instance="a"}', values: 1x20}
      - {series: 'fleetbrain_replica_leader{site="north",instance="b"}', values: 0x20}
      - {series: 'fleetbrain_replica_leader{site="south",instance="a"}', values: 1x4 0x15}
      - {series: 'fleetbrain_replica_leader{site="east",instance="c"}', values: 1x4 stale}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="FleetbrainSiteWithoutLeader",alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{site="south"}', value: 1}
          - {labels: '{site="east"}', value: 1}

  # South is removed from the configuration after 10 minutes. North's replicas then go down, and
  # the last other brain after 3 hours.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_replica_leader{site="north",instance="a"}', values: 1x20 stale}
      - {series: 'fleetbrain_replica_leader{site="south",instance="a"}', values: 1x10 stale}
      - {series: 'fleetbrain_configured_site{site="north",instance="b"}', values: 1x180 stale}
      - {series: 'fleetbrain_configured_site{site="south",instance="b"}', values: 1x10 stale}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="FleetbrainSiteWithoutLeader",alertstate="firing"})
        eval_time: 2h
        exp_samples: [{labels: '{site="north"}', value: 1}]
      - expr: count by (site) (ALERTS{alertname="FleetbrainSiteWithoutLeader",alertstate="firing"})
        eval_time: 6h
        exp_samples: [{labels: '{site="north"}', value: 1}]

  # A store is quarantined at the first start of "a", and at a restart of "b", whose counter was
  # already 1. The failure of "c" is old.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_ledger_storage_failures_total{instance="a"}', values: _x30 1x10}
      - {series: 'fleetbrain_ledger_storage_failures_total{instance="b"}', values: 1x40}
      - {series: 'fleetbrain_ledger_storage_failures_total{instance="c"}', values: 1x40}
      - {series: 'fleetbrain_uptime_seconds{instance="b"}', values: 0+60x29 0+60x10}
      - {series: 'fleetbrain_uptime_seconds{instance="c"}', values: 0+60x40}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="FleetbrainStorageFailure",alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{instance="a"}', value: 1}, {labels: '{instance="b"}', value: 1}]

  # After two hours without a leader, north has a new alarm at the first scrape.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_configured_site{site="north"}', values: 1x140}
      - {series: 'fleetbrain_configured_site{site="south"}', values: 1x140}
      - {series: 'fleetbrain_site_task_alarms{site="north"}', values: 2x5 _x120 3x10}
      - {series: 'fleetbrain_site_task_alarms{site="south"}', values: 2x5 _x120 2x10}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="FleetbrainTaskAlarm",alertstate="firing"})
        eval_time: 130m
        exp_samples: [{labels: '{site="north"}', value: 1}]

  # Brain "b" has a stale tokens.toml and gets packets of another version. "a" got one stray packet.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_config_digest{file="tokens.toml",instance="a"}', values: 5x15}
      - {series: 'fleetbrain_config_digest{file="tokens.toml",instance="b"}', values: 6x15}
      - {series: 'fleetbrain_config_digest{file="tls.crt",instance="a"}', values: 7x15}
      - {series: 'fleetbrain_config_digest{file="tls.crt",instance="b"}', values: 7x15}
      - {series: 'fleetbrain_peer_version_mismatches_total{instance="a"}', values: 0x15}
      - {series: 'fleetbrain_peer_version_mismatches_total{instance="b"}', values: 0x15}
      - {series: 'fleetbrain_packet_version_mismatches_total{instance="a"}', values: 0x10 1x4}
      - {series: 'fleetbrain_packet_version_mismatches_total{instance="b"}', values: 0+9x15}
    promql_expr_test:
      - expr: count by (alertname, file, instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="FleetbrainConfigMismatch",file="tokens.toml"}', value: 1}
          - {labels: '{alertname="FleetbrainVersionMismatch",instance="b"}', value: 1}

  # North has both members; one of south's is recovering.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_replica_members{site="north",instance="a"}', values: 2x15}
      - {series: 'fleetbrain_replica_members{site="south",instance="a"}', values: 2x15}
      - {series: 'fleetbrain_replica_recovering{site="north",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_recovering{site="north",instance="b"}', values: 0x15}
      - {series: 'fleetbrain_replica_recovering{site="south",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_recovering{site="south",instance="b"}', values: 1x15}
      - {series: 'fleetbrain_replica_stopped{site="north",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_stopped{site="north",instance="b"}', values: 0x15}
      - {series: 'fleetbrain_replica_stopped{site="south",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_stopped{site="south",instance="b"}', values: 0x15}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="FleetbrainSiteReplicaMissing",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{site="south"}', value: 1}]

  # North's leader is healthy. South's has the role, but cannot commit.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_replica_members{site="north",instance="a"}', values: 1x15}
      - {series: 'fleetbrain_replica_members{site="south",instance="a"}', values: 1x15}
      - {series: 'fleetbrain_replica_leader{site="north",instance="a"}', values: 1x15}
      - {series: 'fleetbrain_replica_leader{site="south",instance="a"}', values: 1x15}
      - {series: 'fleetbrain_replica_recovering{site="north",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_recovering{site="south",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_stopped{site="north",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_stopped{site="south",instance="a"}', values: 0x15}
      - {series: 'fleetbrain_replica_healthy{site="north",instance="a"}', values: 1x15}
      - {series: 'fleetbrain_replica_healthy{site="south",instance="a"}', values: 0x15}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="FleetbrainLedgerStalled",alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{site="south"}', value: 1}]
      - expr: count by (site) (ALERTS{alertname="FleetbrainSiteReplicaMissing",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{site="south"}', value: 1}]

  # At south, tasks fail and a robot is suspended. North's failed tasks are old.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_site_tasks{site="north",state="failed"}', values: 7x5}
      - {series: 'fleetbrain_site_tasks{site="south",state="failed"}', values: 7+1x5}
      - {series: 'fleetbrain_site_suspended_robots{site="north"}', values: 0x5}
      - {series: 'fleetbrain_site_suspended_robots{site="south"}', values: 1x5}
    promql_expr_test:
      - expr: >-
          count by (site)
          (ALERTS{alertname=~"FleetbrainTasksFailed|FleetbrainRobotSuspended",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{site="south"}', value: 2}]

  # An access point is saturated for one minute at north, and throughout at south.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_site_saturated_access_points{site="north"}', values: 0x6 1 0x1}
      - {series: 'fleetbrain_site_saturated_access_points{site="south"}', values: 1x9}
    promql_expr_test:
      - expr: >-
          count by (site) (ALERTS{alertname="FleetbrainAccessPointSaturated",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{site="south"}', value: 1}]

  # An access point reboots at north, and has failed at south.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_site_bypassed_access_points{site="north"}', values: 0x2 1 0}
      - {series: 'fleetbrain_site_bypassed_access_points{site="south"}', values: 1x4}
    promql_expr_test:
      - expr: >-
          count by (site) (ALERTS{alertname="FleetbrainAccessPointBypassed",alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{site="south"}', value: 1}]

  # 4% of north's robots are local, and 10% of south's.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_site_robots{site="north",mode="cloud"}', values: 96x5}
      - {series: 'fleetbrain_site_robots{site="north",mode="offline"}', values: 4x5}
      - {series: 'fleetbrain_site_robots{site="north",mode="disabled"}', values: 50x5}
      - {series: 'fleetbrain_site_robots{site="south",mode="cloud"}', values: 90x5}
      - {series: 'fleetbrain_site_robots{site="south",mode="refused"}', values: 10x5}
    promql_expr_test:
      - expr: count by (site) (ALERTS{alertname="FleetbrainRobotsInFallback",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{site="south"}', value: 1}]

  # Version v2 is stopped, and a brain cannot return from it for a while.
  - interval: 1m
    input_series:
      - series: 'fleetbrain_site_rollout_stopped{site="north",pool="default",model_version="v2",rollout="1"}'
        values: 0x4 1x90
      - series: 'fleetbrain_site_rollout_blocked{site="north",pool="default",model_version="v2",rollout="1"}'
        values: 0x4 1x20 0x70
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FleetbrainRolloutStopped"}', value: 1}
          - {labels: '{alertname="FleetbrainRolloutBlocked"}', value: 1}
      - expr: ALERTS
        eval_time: 70m
        exp_samples: []

  # South was restored, and waits for a robot.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_site_awaiting_resume{site="north"}', values: 0x2}
      - {series: 'fleetbrain_site_awaiting_resume{site="south"}', values: 1x2}
      - series: 'fleetbrain_site_unreported_robot{site="south",robot="7",reason="old_sdk",sdk_version="0.1.0"}'
        values: 1x2
    alert_rule_test:
      - alertname: FleetbrainSiteAwaitingResume
        eval_time: 1m
        exp_alerts:
          - exp_labels: {site: south, severity: critical}
            exp_annotations:
              summary: "Site south assigns no task until `fleetbrain ledger resume`."
              description: "Unreported robots: 7 (old_sdk, SDK 0.1.0)"
              runbook: runbook.md#fleetbrainsiteawaitingresume

  # North picks, and a task fails while its leader changes. South picks nothing; east has no work.
  - interval: 1m
    input_series:
      - {series: 'fleetbrain_site_tasks{site="north",state="failed",instance="a"}', values: 7x5 stale}
      - {series: 'fleetbrain_site_tasks{site="north",state="failed",instance="b"}', values: _x6 8x30}
      - {series: 'fleetbrain_site_tasks{site="north",state="queued"}', values: 9x30}
      - {series: 'fleetbrain_site_tasks{site="north",state="picked"}', values: 0+1x30}
      - {series: 'fleetbrain_site_tasks{site="south",state="failed"}', values: 3x30}
      - {series: 'fleetbrain_site_tasks{site="south",state="queued"}', values: 9x30}
      - {series: 'fleetbrain_site_tasks{site="south",state="picked"}', values: 5x30}
      - {series: 'fleetbrain_site_tasks{site="east",state="queued"}', values: 0x30}
      - {series: 'fleetbrain_site_tasks{site="east",state="picked"}', values: 5x30}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="FleetbrainTasksFailed",site="north"}', value: 1}
          - {labels: '{alertname="FleetbrainQueueStalled",site="south"}', value: 1}
      - expr: ALERTS{alertname="FleetbrainTasksFailed"}
        eval_time: 25m
        exp_samples: []

  # At the start, north's backup is new, south's is a day old, and the certificate has 30 days and
  # two hours left.
  - interval: 2m
    input_series:
      - {series: 'fleetbrain_site_last_backup_timestamp_seconds{site="north"}', values: 0x90}
      - {series: 'fleetbrain_site_last_backup_timestamp_seconds{site="south"}', values: -86400x90}
      - {series: fleetbrain_certificate_expiry_timestamp_seconds, values: 2599200x90}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 110m
        exp_samples: []
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="FleetbrainBackupOverdue",site="south"}', value: 1}
          - {labels: '{alertname="FleetbrainCertificateExpiring"}', value: 1}
