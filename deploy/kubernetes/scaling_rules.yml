# The metric of the chart's autoscaler. See docs/guides/kubernetes.md.
groups:
  - name: fleetbrain_scaling
    rules:
      - record: site:fleetbrain:zone_desired_brains
        expr: max by (site, zone, pool) (fleetbrain_site_zone_desired_brains)

      # A site that is unreachable keeps its last value, and a removed one ends after an hour.
      - record: fleetbrain_zone_desired_brains
        expr: ceil(sum by (zone, pool) (last_over_time(site:fleetbrain:zone_desired_brains[1h])))
