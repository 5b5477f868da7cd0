package main

import (
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace/noop"
)

// Prometheus's engine starts a span for each node that it evaluates. Until a provider is set, each
// is allocated in case one comes, which was a tenth of a busy server's garbage.
func init() { otel.SetTracerProvider(noop.NewTracerProvider()) }
