// Package collectorapi serves collectors and gateways: it takes their batches, and tells them the servers, the time and their views.
// Nothing here is forwarded, since a collector knows the other servers.
package collectorapi
