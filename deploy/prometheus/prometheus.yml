# Copy keys/trust and keys/prometheus to a folder `keys` beside this file, and put your monitor's
# address in place of localhost:7403. Nodes are found through it, so none is listed here.
# For a cluster without keys, write http for https, and delete each tls_config.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: weightrelay-monitor
    scheme: https
    # A certificate names a role, so that a worker needs none of its own to join.
    tls_config: &monitor
      ca_file: keys/trust/ca.pem
      cert_file: keys/prometheus/tls.pem
      key_file: keys/prometheus/tls.pem
      server_name: operator.weightrelay
    static_configs:
      - targets: ["localhost:7403"]
        labels: {node: monitor}  # No role or region: its series have those of the nodes they count.

  - job_name: weightrelay-store
    scheme: https
    tls_config: {<<: *monitor, server_name: store.weightrelay}
    http_sd_configs:
      - {url: "https://localhost:7403/targets/store", tls_config: *monitor}

  - job_name: weightrelay-relay
    scheme: https
    tls_config: {<<: *monitor, server_name: relay.weightrelay}
    http_sd_configs:
      - {url: "https://localhost:7403/targets/relay", tls_config: *monitor}

  - job_name: weightrelay-worker
    scheme: https
    tls_config: {<<: *monitor, server_name: worker.weightrelay}
    http_sd_configs:
      - {url: "https://localhost:7403/targets/worker", tls_config: *monitor}

  # If rank 0 of the trainer calls prometheus_client.start_http_server(7404):
  # - job_name: weightrelay-trainer
  #   static_configs:
  #     - targets: ["trainer:7404"]
  #       labels: {role: trainer, node: trainer}
