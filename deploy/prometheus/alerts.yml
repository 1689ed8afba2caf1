# A group for each promise of docs/guarantees.md, by its number, for the default settings.
# `critical` should wake somebody. `warning` is a spare that has gone, or trouble for a few workers.
# The rules assume that their Prometheus watches one cluster.

groups:
  - name: 1. Published means safe
    rules:
      - alert: WeightrelayVersionUnsafe
        expr: weightrelay_fleet_promise_at_risk{promise="safe"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A published version has fewer than two copies, or is not whole in the bucket.
          action: "`weightrelay status` says which store lacks it. Start or replace that store."
      - alert: WeightrelayPublishingAtRisk
        expr: weightrelay_fleet_promise_at_risk{promise="publishable"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A store, a member of etcd or the bucket is out or short of room, so publishing may stop.
          action: "`weightrelay status` names it. Start it, give it room, or replace it by docs/operations.md."
      - alert: WeightrelayCannotPublish
        expr: weightrelay_fleet_able_stores < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The trainer can't publish, as too many stores or members of etcd are out, or the bucket is.
          action: Start those that `weightrelay status` shows out. If etcd is lost, restore the log.
      - alert: WeightrelayDiskRotting
        expr: increase(weightrelay_damaged_files_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has found damaged files."
          action: It fetches them again by itself. If this recurs, replace the disk.

  - name: 2. Exactly the trainer's bits
    rules:
      - alert: WeightrelayWrongHash
        expr: weightrelay_fleet_mismatched_workers > 0
        labels: {severity: critical}
        annotations:
          summary: A worker gives the head's number with another hash.
          action: Find it with `weightrelay status --json`, stop it, and discard its samples.
      - alert: WeightrelayMemoryRotting
        expr: sum without (found_by) (increase(weightrelay_bad_chunks_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has found chunks with the wrong hash, and repaired them."
          action: Distrust its samples from just before. Test its memory, and see what writes to it.

  - name: 3. Forward only
    rules:
      - alert: WeightrelayWentBack
        expr: (weightrelay_active_version > 0) < max_over_time(weightrelay_active_version[15m])
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} serves an older version than it did."
          action: Stop it. See whether its configuration names another cluster, or etcd was reset.
      - alert: WeightrelayLogRefused
        expr: sum(rate(weightrelay_failures_total{error="BadLog"}[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Nodes refuse the log, which has gone backwards or is another cluster's.
          action: Point the stores at the right etcd, or run `weightrelay restore`.

  # No metric can see a wrong tag, but for WeightrelayWrongHash. This is what keeping them true costs.
  - name: 4. Every rollout is tagged
    rules:
      - alert: WeightrelayRolloutsCut
        expr: |
          sum by (region) (rate(weightrelay_cut_rollouts_total[10m]))
            > 0.2 * sum by (region) (rate(weightrelay_rollouts_total{outcome="admitted"}[10m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over a fifth of the rollouts in {{ $labels.region }} end unfinished at a swap.
          action: Raise drain_s and pin_limit_s, or publish less often.

  - name: 5. Never more than 3 behind
    rules:
      - alert: WeightrelayWorkersStale
        expr: weightrelay_fleet_promise_at_risk{promise="fresh"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some workers refuse rollouts, or their region has no relay.
          action: "`weightrelay status` names each, with its reason."
      - alert: WeightrelayRegionStale
        expr: |
          sum by (region) (weightrelay_fleet_nodes{role="worker", state=~"stale|unreachable|unknown"})
            > 0.1 * sum by (region) (weightrelay_fleet_nodes{role="worker", state!="stopped"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over a tenth of the workers in {{ $labels.region }} are stale or silent.
          action: Look at its relays and its link in `weightrelay status`, and `forget` workers that are gone.
      # A keyframe and an engine's load may take minutes, and with no version no worker can start.
      # One that crashes again and again is silent in between, but too briefly for RegionStale.
      # Only relays know of the workers that have joined, so without one there are none to count.
      - alert: WeightrelayRegionCutOff
        expr: sum by (region) (weightrelay_fleet_nodes{role="relay", state="up"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No relay of {{ $labels.region }} works or can be reached, so all its workers refuse.
          action: Repair its link, or start a relay. Workers come back by themselves.
      # The head of a minute ago, since the two are not scraped at the same moment.
      - alert: WeightrelayServingOldWeights
        expr: |
          (weightrelay_active_version and weightrelay_ready == 1)
            < scalar(max(weightrelay_fleet_head_version offset 1m)) - 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} is more than 3 versions behind, and does not refuse."
          action: Stop it, and discard its samples. See whether it follows another cluster.

  - name: 6. Within 30 seconds
    rules:
      - alert: WeightrelayWorkersLate
        expr: weightrelay_fleet_promise_at_risk{promise="timely"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Some workers are late or silent, or a region is short of workers or of a relay.
          action: "`weightrelay status` names them, and what each is waiting for. `forget` any that are gone."
      # Silent workers leave the list of a region that expects a number, and so RegionStale ends.
      - alert: WeightrelayRegionShort
        expr: |
          0.5 * weightrelay_fleet_expected_workers
            > on (region) sum by (region) (weightrelay_fleet_nodes{role="worker", state=~"serving|starting"})
            or on (region) weightrelay_fleet_expected_workers > 0
            unless on (region) weightrelay_fleet_nodes{role="worker"}
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has under half of the workers that it expects."
          action: Start more hosts, or lower its expected_workers.
      - alert: WeightrelayVersionsSlow
        expr: weightrelay_fleet_time_to_fleet_seconds > 30
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: One version after another takes over 30 s to reach the whole fleet.
          action: "`weightrelay explain VERSION` shows the stage and the node that take the time."

  - name: 7. Once over each link
    rules:
      # Not 1.1, as a version that is under way counts on one side only.
      - alert: WeightrelayLinkCrossedTwice
        expr: |
          sum by (region) (rate(weightrelay_link_bytes_total{kind="version"}[30m]))
            > 1.2 * max by (region) (rate(weightrelay_version_bytes_total[30m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Versions cross the link to {{ $labels.region }} more than once.
          action: See that its relays reach each other, and look for "passing over" in their logs.

  - name: 8. Everything is bounded
    rules:
      # The earliest warning: without compaction the disk will fill, however empty it is now.
      - alert: WeightrelayNoRoomToCompact
        expr: weightrelay_compaction_shortfall_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value | humanize }}B for its next compaction."
          action: Free that much, or raise disk_limit_bytes, before the deltas fill the disk.
      # What is free is the less of what disk_limit_bytes and the file system allow.
      - alert: WeightrelayDiskFilling
        expr: |
          weightrelay_disk_free_bytes
            < 0.25 * (weightrelay_disk_used_bytes + weightrelay_disk_free_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.node }} is over three quarters full.
          action: Free some space, raise disk_limit_bytes, or lower keyframe_every.
      # A relay evicts its oldest versions, and publishing needs only two stores.
      - alert: WeightrelayStoresNearlyFull
        expr: |
          count(
            weightrelay_disk_free_bytes{role="store"}
              <= 0.1 * (weightrelay_disk_used_bytes + weightrelay_disk_free_bytes)
          ) >= scalar(clamp(min(weightrelay_fleet_able_stores) - 1, 1, 2) or vector(2))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Two stores' disks are nine tenths full, or one is and another store is out. When they fill, publishing stops.
          action: "`weightrelay status` shows each disk. Free some space, or raise disk_limit_bytes."
      - alert: WeightrelayOutOfSpace
        expr: sum by (node) (rate(weightrelay_failures_total{error="NoSpace"}[2m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has run out of disk or shared memory."
          action: Its log says which. Free some, or raise the limit.

  - name: 9. Workers carry their own weight
    rules:
      - alert: WeightrelayRelaySwamped
        expr: |
          rate(weightrelay_sent_bytes_total[30m])
            > 4 * (rate(weightrelay_version_bytes_total[30m]) > 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} sends more than 4 copies of each version."
          action: See that the region's workers reach each other, and that none keeps restarting.

  - name: 10. An engine is held to the same
    rules:
      - alert: WeightrelayEngineFailing
        expr: increase(weightrelay_engine_failures_total[10m]) > 2.5
        labels: {severity: warning}
        annotations:
          summary: The engine on {{ $labels.node }} keeps failing to load, or losing what it loaded.
          action: The worker's log has the engine's error.

  - name: 11. The version is what the trainer gave
    rules:
      - alert: WeightrelayPublishFailing
        expr: increase(weightrelay_publish_failures_total[10m]) > 1.5
        labels: {severity: warning}
        annotations:
          summary: The trainer's publish has raised more than once in ten minutes.
          action: Read the error in the trainer's log. It says what to change.

  - name: 12. It can be run and secured
    rules:
      - alert: WeightrelayUnexpectedError
        # The second half is for an error that came before the node's first scrape.
        expr: |
          increase(weightrelay_unexpected_errors_total[15m]) > 0
            or (weightrelay_unexpected_errors_total > 0
              unless weightrelay_unexpected_errors_total offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has met a bug in weightrelay, and has carried on."
          action: Find `unexpected error` in its log, and report the traceback.

  - name: 13. A replica is one worker
    rules:
      - alert: WeightrelayReplicaIncomplete
        expr: weightrelay_fleet_replicas_refusing > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A replica refuses rollouts, for want of a host or of a tensor.
          action: "`weightrelay status` names the host. Start it, or another with the same part."

  - name: 14. A restart begins from what is at hand
    rules:
      - alert: WeightrelayRegionNotStarting
        expr: |
          sum by (region) (max_over_time(weightrelay_fleet_nodes{role="worker", state="starting"}[3m]))
            > 0.1 * sum by (region) (weightrelay_fleet_nodes{role="worker", state!="stopped"})
            and on () weightrelay_fleet_head_version
            unless sum by (region) (weightrelay_fleet_nodes{role="worker", state="serving"})
              > 0.9 * sum by (region) (weightrelay_fleet_nodes{role="worker", state!="stopped"})
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Over a tenth of the workers in {{ $labels.region }} don't get started.
          action: "`weightrelay status` gives their reasons: look at the engine and shared memory."

  - name: What the promises rest on
    rules:
      - alert: WeightrelayNoNewVersion
        expr: weightrelay_fleet_head_age_seconds > 15 * 60
        labels: {severity: warning}
        annotations:
          summary: Nothing has been published for a quarter of an hour.
          action: Look at the trainer. Between runs, silence this.
      - alert: WeightrelayMonitorDown
        expr: absent(weightrelay_fleet_promise_at_risk)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The monitor is not being scraped, so most of these alerts can't fire.
          action: Start `weightrelay monitor`. Prometheus's page of targets shows any error of TLS.
      - alert: WeightrelayScrapesFailing
        expr: avg by (job) (up{job=~"weightrelay-(store|relay|worker)"}) < 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Most nodes of {{ $labels.job }} can't be scraped, so their alerts can't fire.
          action: Prometheus's page of targets shows why. After a rotation, copy its keys again.
