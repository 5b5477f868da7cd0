// Package world defines a run: its hosts, their samples, their troubles, and the dashboards and
// rules that watch them. All of it is a function of a seed and a scale, so that programs on
// hundreds of machines agree without talking, and a checker can compute any sample again.
//
// Times are Unix milliseconds, unless they are a time.Time.
package world

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// The whole fleet, at scale 1.
const (
	fullHosts    = 40_000
	fullDepots   = 400
	fullServices = 160
	fullRegions  = 8
)

// Interval is the time between a host's scrapes.
const Interval = 6000

// A Fleet is some fraction or multiple of the whole. Depots and services keep their size.
type Fleet struct {
	Seed  uint64
	Scale float64
	// Shapes, if there are any, take the place of this package's own panels and rules.
	Shapes Shapes

	Size             int // in hosts
	depots, services zipf
	regions          int
}

// NewFleet is cheap, since every host calls it.
func NewFleet(seed uint64, scale float64) *Fleet {
	f := &Fleet{Seed: seed, Scale: scale}
	f.Size = f.scaled(fullHosts, 4)
	f.depots, f.services = newZipf(f.scaled(fullDepots, 3), 0.4), newZipf(f.scaled(fullServices, 2), 0.7)
	f.regions = min(fullRegions, len(f.depots))
	return f
}

func (f *Fleet) scaled(full, least int) int {
	return max(least, int(math.Round(float64(full)*f.Scale)))
}

// A Host is one producer.
type Host struct {
	Index                        int
	Name, Region, Depot, Service string
	release                      string
	key                          uint64
}

// Host returns the host with an index under f.Size.
func (f *Fleet) Host(index int) Host {
	key := mix(f.Seed, uint64(index))
	depot := f.depots.pick(mix(key, saltDepot))
	return Host{
		Index: index, key: key, release: name("v", int(mix(key, saltRelease)%6)), Name: name("host", index), Region: name("region", depot%f.regions),
		Depot: name("depot", depot), Service: name("service", f.services.pick(mix(key, saltService))),
	}
}

// Hosts returns those of one share of the fleet.
func (f *Fleet) Hosts(share Share) (hosts []Host) {
	for i := range share.Of(f.Size) {
		hosts = append(hosts, f.Host(i))
	}
	return hosts
}

func name(kind string, i int) string { return fmt.Sprintf("%s-%d", kind, i) }

// Label returns one of the labels that describe the host. ok is false for other names.
func (h Host) Label(name string) (value string, ok bool) {
	switch name {
	case "instance":
		return h.Name, true
	case "region":
		return h.Region, true
	case "depot":
		return h.Depot, true
	case "service":
		return h.Service, true
	case "release": // of release_info alone
		return h.release, true
	}
	return "", false
}

// TimeOf returns the timestamp of a scrape. Scrapes are numbered from 1970.
func (h Host) TimeOf(scrape int64) int64 {
	return scrape*Interval + int64(mix(h.key, saltPhase)%Interval)
}

// ScrapeAt returns the newest scrape at or before t.
func (h Host) ScrapeAt(t int64) int64 { return (t - h.TimeOf(0)) / Interval }

// Lead is the most that a sample's timestamp is ahead of the scrape that finds it. Samples bring
// their own timestamps, so that they can be computed again, and these lie ahead so that none is
// under a seal that the collector has already given.
const Lead = Interval*time.Millisecond + time.Second

// A zipf picks among ranks, the first most often. It holds their cumulative weights.
type zipf []float64

func newZipf(ranks int, skew float64) zipf {
	z, total := make(zipf, ranks), 0.0
	for i := range z {
		total += math.Pow(float64(i+1), -skew)
		z[i] = total
	}
	return z
}

func (z zipf) pick(random uint64) int {
	rank, _ := slices.BinarySearch(z, unit(random)*z[len(z)-1])
	return rank
}

// Salts keep apart the draws that are made from one key.
const (
	saltDepot uint64 = iota + 1<<40
	saltService
	saltPhase
	saltAge
	saltLatency
	saltRelease
	saltLink
	saltStall
	saltRollout
	saltDashboard
	saltRush
)

// mix hashes two numbers into one, with SplitMix64's finalizer.
func mix(a, b uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 + (b+1)*0xd1342543de82ef95
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unit is in [0, 1).
func unit(random uint64) float64 { return float64(random>>11) / (1 << 53) }
