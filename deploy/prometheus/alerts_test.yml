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
