# An example. A site keeps the first job, and a region's operator the second.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Give each replica a job of its own, since each has its own tokens. Watch all
  # that you may: a replica that lies can lie in its metrics too.
  - job_name: tieline-replica-1
    scheme: https
    authorization:
      credentials_file: /etc/prometheus/tieline-replica-1.token
    static_configs:
      - targets: ["one.example.net:7101"]

  - job_name: tieline-agent
    authorization:
      credentials_file: /etc/prometheus/tieline-agent.token
    static_configs:
      - targets: ["127.0.0.1:7121"]
