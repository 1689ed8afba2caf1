# For `promtool test rules`. A value is a minute, and `1x9` is ten of them. Each case is quiet through
# something that looks like its trouble, then fires its own alert and no other, and then clears.

rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'weightrelay_fleet_promise_at_risk{promise="safe"}', values: 0x4 1 0x4 1x9 0x9}
    promql_expr_test:
      - eval_time: 5m
        expr: &firing count by (alertname) (ALERTS{alertstate="firing", alertname!~".*MonitorDown"})
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayVersionUnsafe"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - series: 'weightrelay_fleet_promise_at_risk{promise="publishable"}'
        values: 0x4 1 0x4 1x9 0x9
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayPublishingAtRisk"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_publish_failures_total, values: 0x9 1x19 2 3x30}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing}
      - eval_time: 35m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayPublishFailing"}', value: 1}]
      - {eval_time: 50m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_damaged_files_total{node="store-1"}', values: 0x9 1x90}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayDiskRotting"}', value: 1}]
      - {eval_time: 80m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_mismatched_workers, values: 0x9 1x9 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayWrongHash"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_bad_chunks_total{found_by="build"}', values: 0x100}
      - {series: 'weightrelay_bad_chunks_total{found_by="scrub"}', values: 0x9 1x90}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayMemoryRotting"}', value: 1}]
      - {eval_time: 80m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_active_version, values: 7 8 0 0 8 9x4 8x9 10x9}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayWentBack"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_failures_total{error="Unavailable"}', values: 0+60x30}
      - {series: 'weightrelay_failures_total{error="BadLog"}', values: _x10 1+60x9 541x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayLogRefused"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_rollouts_total{outcome="admitted",region="eu"}', values: 0+100x90}
      - {series: 'weightrelay_cut_rollouts_total{region="eu"}', values: 0+15x29 450+50x29 1950x30}
    promql_expr_test:
      - {eval_time: 25m, expr: *firing}
      - eval_time: 55m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayRolloutsCut"}', value: 1}]
      - {eval_time: 80m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_fleet_promise_at_risk{promise="fresh"}', values: 0x4 1 0x4 1x9 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayWorkersStale"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="serving"}'
        values: 280x9 260x9 300x9
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="stale"}'
        values: 20x9 20x9 0x9
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="unreachable"}'
        values: 0x9 20x9 0x9
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="stopped"}'
        values: 500x29
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayRegionStale"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  # `eu` loses most of its workers, and then all of them, whose series end.
  - interval: 1m
    input_series:
      - {series: 'weightrelay_fleet_expected_workers{region="eu"}', values: 40x39}
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="serving"}'
        values: 30x9 10x9 stale _x9 40x9
    promql_expr_test:
      - {eval_time: 9m, expr: *firing}
      - eval_time: 18m
        expr: *firing
        exp_samples: &short [{labels: '{alertname="WeightrelayRegionShort"}', value: 1}]
      - eval_time: 28m
        expr: *firing
        exp_samples: *short
      - {eval_time: 35m, expr: *firing}

  # Workers wait for the first version, and then never get started. Those of `us` keep crashing.
  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_head_version, values: _x20 1x39}
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="starting"}'
        values: 300x39 0x19
      - series: 'weightrelay_fleet_nodes{role="worker",region="eu",state="serving"}'
        values: 0x39 300x19
      - series: 'weightrelay_fleet_nodes{role="worker",region="us",state="starting"}'
        values: 9x18 9 9 0 9 9 0 9 9 0 9 9 0 9 9 0 9 9 0 9 9 0 0x19
      - series: 'weightrelay_fleet_nodes{role="worker",region="us",state="unreachable"}'
        values: 0x18 0 0 9 0 0 9 0 0 9 0 0 9 0 0 9 0 0 9 0 0 9 0x19
      - series: 'weightrelay_fleet_nodes{role="worker",region="us",state="serving"}'
        values: 0x39 9x19
    promql_expr_test:
      - {eval_time: 29m, expr: *firing}
      - eval_time: 35m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayRegionNotStarting"}', value: 2}]
      - {eval_time: 41m, expr: *firing}

  - interval: 1m
    input_series:
      - series: 'weightrelay_fleet_nodes{role="relay",region="eu",state="up"}'
        values: 1x9 0x9 2x9
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayRegionCutOff"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_head_version, values: 13x9 14x19}
      - {series: 'weightrelay_active_version{node="a"}', values: 10x29}
      - {series: 'weightrelay_ready{node="a"}', values: 1x19 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayServingOldWeights"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_fleet_promise_at_risk{promise="timely"}', values: 0x4 1 0x4 1x9 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayWorkersLate"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_time_to_fleet_seconds, values: 5 5 40 40 40 5x4 40x9 5x9}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing}
      - eval_time: 17m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayVersionsSlow"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_version_bytes_total{region="eu",node="a"}', values: 0+100x180}
      - {series: 'weightrelay_version_bytes_total{region="eu",node="b"}', values: 0+100x180}
      - series: 'weightrelay_link_bytes_total{region="eu",node="a",kind="keyframe"}'
        values: 0+900x180
      - series: 'weightrelay_link_bytes_total{region="eu",node="a",kind="version"}'
        values: 0+55x180
      - series: 'weightrelay_link_bytes_total{region="eu",node="b",kind="version"}'
        values: 0+55x59 3300+100x59 9300+50x60
    promql_expr_test:
      - {eval_time: 55m, expr: *firing}
      - eval_time: 115m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayLinkCrossedTwice"}', value: 1}]
      - {eval_time: 170m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_compaction_shortfall_bytes, values: 0x4 9x1 0x2 9x9 0x9}
    promql_expr_test:
      - {eval_time: 6m, expr: *firing}
      - eval_time: 18m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayNoRoomToCompact"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  # At first a store and a relay are full, which doesn't stop publishing.
  - interval: 1m
    input_series:
      - {series: 'weightrelay_disk_used_bytes{role="store",node="a"}', values: 95x8 30x9}
      - {series: 'weightrelay_disk_free_bytes{role="store",node="a"}', values: 5x8 70x9}
      - {series: 'weightrelay_disk_used_bytes{role="relay",node="r"}', values: 95x8 30x9}
      - {series: 'weightrelay_disk_free_bytes{role="relay",node="r"}', values: 5x8 70x9}
      - {series: 'weightrelay_disk_used_bytes{role="store",node="b"}', values: 30x18}
      - {series: 'weightrelay_disk_free_bytes{role="store",node="b"}', values: 70x3 0x4 70x9}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing}
      - eval_time: 8m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayStoresNearlyFull"}', value: 1}]
      - {eval_time: 15m, expr: *firing}

  # One store is full, and then another goes down.
  - interval: 1m
    input_series:
      - {series: 'weightrelay_disk_used_bytes{role="store",node="a"}', values: 95x12}
      - {series: 'weightrelay_disk_free_bytes{role="store",node="a"}', values: 5x12}
      - {series: weightrelay_fleet_able_stores, values: 3x3 2x4 3x3}
    promql_expr_test:
      - eval_time: 3m
        expr: &full count(ALERTS{alertstate="firing", alertname=~".*StoresNearlyFull"})
      - {eval_time: 8m, expr: *full, exp_samples: [{labels: '{}', value: 1}]}
      - {eval_time: 10m, expr: *full}

  # The limit is far off, and something else fills the file system.
  - interval: 1m
    input_series:
      - {series: weightrelay_disk_limit_bytes, values: 1000x60}
      - {series: weightrelay_disk_used_bytes, values: 70x60}
      - {series: weightrelay_disk_free_bytes, values: 30x19 20x19 70x19}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing}
      - eval_time: 35m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayDiskFilling"}', value: 1}]
      - {eval_time: 45m, expr: *firing}

  - interval: 1m
    input_series:
      - series: 'weightrelay_failures_total{error="NoSpace",node="a"}'
        values: _x3 1x6 2+60x9 542x9
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayOutOfSpace"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_version_bytes_total{node="a"}', values: 0+100x210}
      - series: 'weightrelay_sent_bytes_total{node="a"}'
        values: 0+390x69 27300+900x69 90300+200x70
      - {series: 'weightrelay_sent_bytes_total{node="worker"}', values: 0+900x210}
    promql_expr_test:
      - {eval_time: 65m, expr: *firing}
      - eval_time: 135m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayRelaySwamped"}', value: 1}]
      - {eval_time: 200m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_engine_failures_total, values: 0 0 1x7 2+1x9 11x20}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayEngineFailing"}', value: 1}]
      - {eval_time: 35m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_replicas_refusing, values: 0x3 1 0x4 1x9 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayReplicaIncomplete"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_able_stores, values: 2x9 1x9 3x9}
      - {series: 'weightrelay_fleet_nodes{role="relay",state="up"}', values: 9x29}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing}
      - eval_time: 15m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayCannotPublish"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_head_age_seconds, values: 0+60x20 0x9}
    promql_expr_test:
      - {eval_time: 10m, expr: *firing}
      - eval_time: 18m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayNoNewVersion"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: 'up{job="weightrelay-worker",node="a"}', values: 0x29}
      - {series: 'up{job="weightrelay-worker",node="b"}', values: 1x9 0x9 1x9}
    promql_expr_test:
      - {eval_time: 9m, expr: *firing}
      - eval_time: 17m
        expr: *firing
        exp_samples: [{labels: '{alertname="WeightrelayScrapesFailing"}', value: 1}]
      - {eval_time: 25m, expr: *firing}

  - interval: 1m
    input_series:
      - {series: weightrelay_fleet_promise_at_risk, values: 0x4 stale 0x3 stale _x9 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: &all 'count by (alertname) (ALERTS{alertstate="firing"})'}
      - eval_time: 15m
        expr: *all
        exp_samples: [{labels: '{alertname="WeightrelayMonitorDown"}', value: 1}]
      - {eval_time: 25m, expr: *all}

  - interval: 1m
    input_series:
      - {series: 'weightrelay_unexpected_errors_total{node="a"}', values: 0x19 1x80}
      - {series: 'weightrelay_unexpected_errors_total{node="b"}', values: _x50 1x50}
    promql_expr_test:
      - {eval_time: 15m, expr: *firing}
      - eval_time: 25m
        expr: *firing
        exp_samples: &unexpected [{labels: '{alertname="WeightrelayUnexpectedError"}', value: 1}]
      - {eval_time: 45m, expr: *firing}
      - {eval_time: 55m, expr: *firing, exp_samples: *unexpected}
      - {eval_time: 75m, expr: *firing}
