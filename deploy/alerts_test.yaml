# Unit tests of alerts.yaml. scripts/test-alerts runs them with promtool.
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: a source is down only if no watching node reaches it, also across a change of that node
    interval: 1m
    input_series:
      - {series: 'fedsearch_source_up{job="fedsearch", instance="a", source="mail"}', values: 1 1 0 0 0 0 0 stale}
      - {series: 'fedsearch_source_up{job="fedsearch", instance="b", source="mail"}', values: _x8 0 0 1 1}
      - {series: 'fedsearch_source_up{job="fedsearch", instance="a", source="brief"}', values: 1 1 0 1x8}
      - {series: 'fedsearch_source_up{job="fedsearch", instance="a", source="shared"}', values: "0+0x11"}
      - {series: 'fedsearch_source_up{job="fedsearch", instance="b", source="shared"}', values: 1x11}
    alert_rule_test:
      - {alertname: FedsearchSourceDown, eval_time: 3m}
      - alertname: FedsearchSourceDown
        eval_time: 6m
        exp_alerts: &mail_down
          - exp_labels: {job: fedsearch, source: mail, severity: critical}
            exp_annotations: {summary: Source mail is failing. GET /v1/sources/health gives the cause.}
      - {alertname: FedsearchSourceDown, eval_time: 7m, exp_alerts: *mail_down}
      - {alertname: FedsearchSourceDown, eval_time: 8m, exp_alerts: *mail_down}
      - {alertname: FedsearchSourceDown, eval_time: 10m}

  - name: failing requests alert unless they are rare or the source is down
    interval: 1m
    input_series:
      - {series: 'fedsearch_source_requests_total{job="fedsearch", source="mail"}', values: 0+100x20}
      - {series: 'fedsearch_source_failures_total{job="fedsearch", source="mail", code="rate_limited"}', values: 0+10x20}
      - {series: 'fedsearch_source_failures_total{job="fedsearch", source="mail", code="timeout"}', values: 0+1x20}
      - {series: 'fedsearch_source_up{job="fedsearch", source="mail"}', values: 1x20}
      - {series: 'fedsearch_source_requests_total{job="fedsearch", source="down"}', values: 0+100x20}
      - {series: 'fedsearch_source_failures_total{job="fedsearch", source="down", code="timeout"}', values: 0+100x20}
      - {series: 'fedsearch_source_up{job="fedsearch", source="down"}', values: "0+0x20"}
    alert_rule_test:
      - alertname: FedsearchSourceRequestsFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: fedsearch, source: mail, code: rate_limited, severity: warning}
            exp_annotations: {summary: "Source mail is up, but more than 5% of its requests fail with rate_limited."}

  - name: refused pages alert, and invalid queries do not
    interval: 1m
    input_series:
      - {series: 'fedsearch_http_requests_total{job="fedsearch", route="search", status="200"}', values: 0+100x30}
      - {series: 'fedsearch_http_requests_total{job="fedsearch", route="search", status="400"}', values: 0+50x30}
      - {series: 'fedsearch_http_requests_total{job="fedsearch", route="search", status="502"}', values: 0+1x14 20+20x15}
    alert_rule_test:
      - {alertname: FedsearchPagesFailing, eval_time: 14m}
      - alertname: FedsearchPagesFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: fedsearch, severity: critical}
            exp_annotations: {summary: More than 5% of pages are refused with a 5xx status.}

  - name: slow pages alert, and long exports do not
    interval: 1m
    input_series:
      - {series: 'fedsearch_http_request_duration_seconds_bucket{job="fedsearch", route="search", le="2.5"}', values: 0+100x14 1500+95x20}
      - {series: 'fedsearch_http_request_duration_seconds_bucket{job="fedsearch", route="search", le="5"}', values: 0+100x35}
      - {series: 'fedsearch_http_request_duration_seconds_bucket{job="fedsearch", route="search", le="+Inf"}', values: 0+100x35}
      - {series: 'fedsearch_http_request_duration_seconds_bucket{job="fedsearch", route="export", le="+Inf"}', values: 0+50x35}
    alert_rule_test:
      - {alertname: FedsearchPagesSlow, eval_time: 14m}
      - alertname: FedsearchPagesSlow
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: fedsearch, severity: warning}
            exp_annotations: {summary: More than 1% of pages take longer than 2.5 s. The slow page log names the cause and the source.}

  - name: each fault of a node names that node
    interval: 1m
    input_series:
      - {series: 'up{job="fedsearch", instance="a"}', values: "0+0x20"}
      - {series: 'up{job="fedsearch", instance="b"}', values: 1x20}
      - {series: 'up{job="other", instance="c"}', values: "0+0x20"}
      - {series: 'fedsearch_limiter_refusals_total{job="fedsearch", instance="a", class="scan"}', values: 0+3x20}
      - {series: 'fedsearch_limiter_refusals_total{job="fedsearch", instance="b", class="scan"}', values: 0+0x16 9x3}
      - {series: 'fedsearch_admission_refusals_total{job="fedsearch", instance="a"}', values: 0+3x20}
      - {series: 'fedsearch_admission_refusals_total{job="fedsearch", instance="b"}', values: 0+0x16 9x3}
      - {series: 'fedsearch_config_last_reload_successful{job="fedsearch", instance="a"}', values: "0+0x20"}
      - {series: 'fedsearch_config_last_reload_successful{job="fedsearch", instance="b"}', values: 1x20}
    alert_rule_test:
      - alertname: FedsearchNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: &node_a {job: fedsearch, instance: a, severity: warning}
            exp_annotations: {summary: Node a cannot be scraped.}
      - alertname: FedsearchNodeOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: *node_a
            exp_annotations: {summary: Node a refuses requests for lack of memory.}
      - alertname: FedsearchNodeSaturated
        eval_time: 20m
        exp_alerts:
          - exp_labels: *node_a
            exp_annotations: {summary: Node a refuses requests for lack of CPU.}
      - alertname: FedsearchReloadFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: *node_a
            exp_annotations: {summary: "Node a serves an old configuration, and would not start with the present files."}

  - name: a new key alerts only once a node seals with it while another lacks it
    interval: 1m
    input_series:
      - {series: 'fedsearch_token_key_info{job="fedsearch", instance="a", fingerprint="old", role="seal"}', values: 1x9 stale}
      - {series: 'fedsearch_token_key_info{job="fedsearch", instance="a", fingerprint="new", role="open"}', values: 1x9 stale}
      - {series: 'fedsearch_token_key_info{job="fedsearch", instance="a", fingerprint="old", role="open"}', values: _x10 1x10}
      - {series: 'fedsearch_token_key_info{job="fedsearch", instance="a", fingerprint="new", role="seal"}', values: _x10 1x10}
      - {series: 'fedsearch_token_key_info{job="fedsearch", instance="b", fingerprint="old", role="seal"}', values: 1x20}
      - {series: 'fedsearch_token_key_info{job="fedsearch", instance="b", fingerprint="new", role="open"}', values: _x16 1x4}
    alert_rule_test:
      - {alertname: FedsearchTokenKeyMissing, eval_time: 9m}
      - alertname: FedsearchTokenKeyMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: fedsearch, fingerprint: new, severity: critical}
            exp_annotations: {summary: "Some nodes lack the token key new, so they refuse the bookmarks of other nodes."}
      - {alertname: FedsearchTokenKeyMissing, eval_time: 20m}
