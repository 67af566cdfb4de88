# An example. The files under tls_config are the directory "monitor" of `epochsink credentials init`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: epochsink
    scheme: https
    tls_config:
      ca_file: monitor/ca.crt
      cert_file: monitor/tls.crt
      key_file: monitor/tls.key
      # Every certificate from `epochsink credentials` has this name.
      server_name: epochsink
    static_configs:
      # The --http-listen address of every coordinator and writer.
      - targets: ["127.0.0.11:7403", "127.0.0.12:7403", "127.0.0.13:7403", "127.0.0.21:7403", "127.0.0.22:7403"]
