# A scrape job for the hubs. Make its token with `concordance token issue prometheus`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: concordance
    scheme: https
    tls_config:
      ca_file: authority.crt
    authorization:
      credentials_file: concordance.token
    static_configs:
      - targets: [hub0.example.org:7443, hub1.example.org:7443, hub2.example.org:7443]
