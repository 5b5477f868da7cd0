// Package fleet simulates the hosts of Tallowmere Logistics, a freight network. Only the
// workload is simulated: each host serves real metrics to a real collector.
package fleet

import (
	"fmt"
	"math/rand/v2"
)

type depot struct {
	name, region string
	hours        float64 // ahead of UTC, which shifts its working day
	size         float64 // its share of hosts and of traffic
}

var depots = []depot{
	{"ashgrove", "north", 0, 8}, {"coldharbour", "north", 0, 3}, {"wick-fen", "north", 0, 1},
	{"saltmarsh", "coast", 1, 6}, {"pelican-quay", "coast", 1, 2},
	{"dunmarrow", "uplands", 2, 3}, {"high-tarn", "uplands", 2, 1},
	{"redwater", "plains", -6, 5}, {"long-acre", "plains", -6, 2},
}

type service struct {
	name     string
	size     float64  // its share of hosts
	rate     float64  // requests a second on a middling host
	latency  float64  // the median, in seconds
	handlers []string // the busiest first
}

var services = []service{
	{"tracking", 5, 60, 0.02, []string{"/parcel", "/events", "/subscribe"}},
	{"scanning", 4, 35, 0.008, []string{"/scan", "/manifest"}},
	{"routing", 2, 8, 0.25, []string{"/route", "/eta", "/replan"}},
	{"billing", 1, 3, 0.09, []string{"/quote", "/invoice"}},
	{"customs", 0.5, 1, 0.6, []string{"/declare", "/status"}},
}

// A Host is one machine's place in the network.
type Host struct {
	Name    string
	index   int
	depot   depot
	service service
	share   float64 // of a middling host's traffic
}

// NewHost always puts the same index in the same place.
func NewHost(index int) Host {
	rng := rand.New(rand.NewPCG(uint64(index), 0x7a110))
	h := Host{Name: fmt.Sprintf("host-%d", index), index: index}
	h.depot = pick(rng, depots, func(d depot) float64 { return d.size })
	h.service = pick(rng, services, func(s service) float64 { return s.size })
	h.share = (0.5 + h.depot.size/8) * logNormal(rng, 0.5)
	return h
}

func pick[T any](rng *rand.Rand, items []T, weight func(T) float64) (picked T) {
	total := 0.0
	for _, item := range items {
		if total += weight(item); rng.Float64()*total < weight(item) {
			picked = item
		}
	}
	return picked
}
