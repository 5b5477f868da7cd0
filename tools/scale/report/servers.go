package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"vouch/tools/scale/record"
)

// servers holds each server's readings during the run, in order.
type servers [][]record.Reading

// A gauge picks one figure out of a reading.
type gauge func(record.Reading) float64

func serversOf(r *record.Record) (all servers) {
	byName := map[string][]record.Reading{}
	for _, reading := range r.Readings {
		if !reading.At.Before(r.Start) && reading.Pid != 0 {
			byName[reading.Server] = append(byName[reading.Server], reading)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		all = append(all, slices.SortedFunc(slices.Values(byName[name]), func(a, b record.Reading) int { return a.At.Compare(b.At) }))
	}
	return all
}

// outages returns the times when a server had no process, up to the run's end.
func (s servers) outages(end time.Time) (marks []record.Mark) {
	for _, readings := range s {
		if last := readings[len(readings)-1]; end.Sub(last.At) > 2*record.Tick {
			marks = append(marks, record.Mark{Name: last.Server + " is gone", From: last.At, To: last.At.Add(record.Tick)})
		}
		for i, r := range readings[1:] {
			if last := readings[i]; r.Pid != last.Pid {
				marks = append(marks, record.Mark{Name: r.Server + " is down", From: last.At, To: r.At})
			}
		}
	}
	return marks
}

// increase is how much a counter grew in one server's readings that end in (from, to], and in how
// many seconds. A figure that is NaN was not read, and nothing is known across a restart.
func increase(readings []record.Reading, g gauge, from, to time.Time) (grown, seconds float64) {
	var last record.Reading
	for _, r := range readings {
		if math.IsNaN(g(r)) {
			continue
		}
		if r.Pid == last.Pid && r.At.After(from) && !r.At.After(to) {
			grown, seconds = grown+g(r)-g(last), seconds+r.At.Sub(last.At).Seconds()
		}
		last = r
	}
	return grown, seconds
}

// rate is a counter's growth in a second, summed over the servers while each was up.
func (s servers) rate(g gauge, from, to time.Time) (sum float64) {
	for _, readings := range s {
		grown, seconds := increase(readings, g, from, to)
		sum += grown / cmp.Or(seconds, 1)
	}
	return sum
}

// peak is the sum of each server's highest reading in (from, to], and the highest of those.
func (s servers) peak(g gauge, from, to time.Time) (sum, highest float64) {
	for _, readings := range s {
		own := 0.0
		for _, r := range readings {
			if r.At.After(from) && !r.At.After(to) {
				own = max(own, g(r))
			}
		}
		sum, highest = sum+own, max(highest, own)
	}
	return sum, highest
}

// shared is the rate of a counter that each server keeps for the whole cluster. It goes by a
// server that was there for longest.
func (s servers) shared(g gauge, from, to time.Time) (rate float64) {
	longest := 0.0
	for _, readings := range s {
		if grown, seconds := increase(readings, g, from, to); seconds > longest {
			rate, longest = grown/seconds, seconds
		}
	}
	return rate
}

// searches counts how often a view was tried with a producer since the servers started, and how often that fed it.
func (s servers) searches() (tried, matched float64) {
	for _, readings := range s {
		for _, r := range slices.Backward(readings) {
			if r.Metrics != nil {
				tried += r.Metrics["vouch_shard_producers_tried_total"]
				matched += r.Metrics["vouch_shard_producers_matched_total"]
				break
			}
		}
	}
	return tried, matched
}

func metric(name string) gauge {
	return func(r record.Reading) float64 {
		if v, ok := r.Metrics[name]; ok {
			return v
		}
		return math.NaN()
	}
}

// decisionQuantile is the bound of the bucket that holds a quantile of the rules' latency.
func (s servers) decisionQuantile(q float64, from, to time.Time) float64 {
	const prefix = `vouch_rule_decision_seconds_bucket{le="`
	all, least := s.rate(metric("vouch_rule_decision_seconds_count"), from, to), math.Inf(1)
	if all == 0 {
		return math.NaN()
	}
	for _, readings := range s[:1] {
		for name := range readings[len(readings)/2].Metrics {
			text, ok := strings.CutPrefix(name, prefix)
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
			if ok && s.rate(metric(name), from, to) >= q*all {
				least = min(least, bound)
			}
		}
	}
	return least
}

func cpu(r record.Reading) float64        { return r.CPU }
func machineCPU(r record.Reading) float64 { return r.MachineCPU }
func resident(r record.Reading) float64   { return r.Resident }
func private(r record.Reading) float64    { return r.Private }
func received(r record.Reading) float64   { return r.Received }
func sent(r record.Reading) float64       { return r.Sent }
func disk(r record.Reading) float64       { return r.Disk }
func written(r record.Reading) float64    { return r.Written }

func (s servers) peakText(g gauge, from, to time.Time) string {
	sum, highest := s.peak(g, from, to)
	return fmt.Sprintf("%.1f GiB, and %.1f on the fullest", sum/gib, highest/gib)
}
