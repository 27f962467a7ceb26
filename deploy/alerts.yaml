# Prometheus alert rules for fedsearch nodes. docs/reference/monitoring.md explains each alert.
# Each fleet is one scrape job. FedsearchNodeDown expects the name of that job to start with "fedsearch".
groups:
  - name: fedsearch-sources
    rules:
      # The window bridges the gap in the series while another node takes over the source.
      - alert: FedsearchSourceDown
        expr: max by (job, source) (max_over_time(fedsearch_source_up[2m])) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Source {{ $labels.source }} is failing. GET /v1/sources/health gives the cause.

      - alert: FedsearchSourceRequestsFailing
        expr: |
          sum by (job, source, code) (rate(fedsearch_source_failures_total[5m]))
            / on (job, source) group_left sum by (job, source) (rate(fedsearch_source_requests_total[5m])) > 0.05
          unless on (job, source) max by (job, source) (fedsearch_source_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Source {{ $labels.source }} is up, but more than 5% of its requests fail with {{ $labels.code }}.

  - name: fedsearch-pages
    rules:
      - alert: FedsearchPagesFailing
        expr: |
          sum by (job) (rate(fedsearch_http_requests_total{route="search", status=~"5.."}[5m]))
            / sum by (job) (rate(fedsearch_http_requests_total{route="search"}[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 5% of pages are refused with a 5xx status.

      - alert: FedsearchPagesSlow
        expr: |
          histogram_quantile(0.99,
            sum by (job, le) (rate(fedsearch_http_request_duration_seconds_bucket{route="search"}[5m]))) > 2.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of pages take longer than 2.5 s. The slow page log names the cause and the source.

  - name: fedsearch-nodes
    rules:
      - alert: FedsearchNodeDown
        expr: up{job=~"fedsearch.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} cannot be scraped.

      - alert: FedsearchNodeOverloaded
        expr: sum by (job, instance) (rate(fedsearch_limiter_refusals_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} refuses requests for lack of memory.

      - alert: FedsearchNodeSaturated
        expr: rate(fedsearch_admission_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} refuses requests for lack of CPU.

      - alert: FedsearchReloadFailed
        expr: fedsearch_config_last_reload_successful == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} serves an old configuration, and would not start with the present files.

      # During a correct rotation the nodes differ, but each of them holds every key that any of them seals with.
      - alert: FedsearchTokenKeyMissing
        expr: |
          count by (job, fingerprint) (fedsearch_token_key_info)
            < on (job) group_left count by (job) (fedsearch_token_key_info{role="seal"})
          and on (job, fingerprint) fedsearch_token_key_info{role="seal"}
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some nodes lack the token key {{ $labels.fingerprint }}, so they refuse the bookmarks of other nodes.
