// Package promapi serves the routes by which Prometheus's clients read series: queries with their certificates, labels,
// exemplars, remote read and the status pages. It also deletes series.
package promapi
