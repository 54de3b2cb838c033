rule_files: [alerts.yml]

scrape_configs:
  - job_name: dunlin
    scrape_interval: 10s
    static_configs:
      - targets: ["127.0.0.1:6432", "127.0.0.1:6433", "127.0.0.1:6434"]
    # With credentials. The user needs no grant.
    # scheme: https
    # tls_config: { ca_file: ca.crt }
    # basic_auth: { username: prometheus, password_file: password }
