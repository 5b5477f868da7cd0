package scrapes

import "strings"

// IsResult reports whether a metric is the result of a rule. Such a one has its input's job and instance, and is in no scrape.
func IsResult(metric string) bool { return strings.Contains(metric, ":") || IsAlert(metric) }

// IsAlert reports whether a metric is the state of a sender's alerts.
func IsAlert(metric string) bool { return strings.HasPrefix(metric, "ALERTS") }
