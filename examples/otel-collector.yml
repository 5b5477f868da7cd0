# For an OpenTelemetry Collector. Vouch refuses delta temporality, so sums are made cumulative here.
# Version 0.165 takes these names, but would rather have otlp_http and delta_to_cumulative.
receivers:
  otlp:
    protocols:
      grpc: {endpoint: 127.0.0.1:4317}

processors:
  deltatocumulative: {}
  batch: {timeout: 1s, send_batch_max_size: 8192} # Histograms take most room; see docs/otlp.md.

exporters:
  otlphttp/vouch:
    endpoint: https://push.example.com:9190
    headers: {Authorization: "Bearer ${env:VOUCH_WRITE_TOKEN}"}
    tls: {ca_file: /etc/vouch/write/ca.crt}
    retry_on_failure: {max_elapsed_time: 0s} # By default it drops what an outage of 5 minutes has held up.
    sending_queue:
      num_consumers: 1 # in order, so that samples are not late
      queue_size: 7200 # two hours of batches, in memory

service:
  pipelines:
    metrics:
      receivers: [otlp]
      processors: [deltatocumulative, batch]
      exporters: [otlphttp/vouch]
