package collector

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// redate moves what the collector has dated in a batch, and leaves what its targets have, as it would with a right clock.
// A collector that starts without the cluster dates by the uptime, so all of a run's scrapes are off by as much.
func redate(b *batch.Batch, by int64) {
	s := &b.Samples
	own, stamped := scrapeTimes(s), stampedIn(s)
	for i := range s.Ends {
		for j, end := s.Bounds(i); j < end; j++ {
			if _, isOwn := slices.BinarySearch(own, s.Times[j]); isOwn || !stamped[i] {
				s.Times[j] += by
			}
		}
	}
	for i := range s.Notes {
		s.Notes[i].T += by
	}
	stream.RestateLags(s)
	for i := range b.Failing {
		if b.Failing[i] != batch.UnknownTarget {
			b.Failing[i] += by
		}
	}
}

// stampedIn says which series their targets date. Those have a note for every scrape.
func stampedIn(s *batch.Samples) []bool {
	stamped := make([]bool, len(s.Ends))
	for _, n := range s.Notes {
		stamped[n.Series] = stamped[n.Series] || n.Kind >= batch.Stamped && n.Kind != batch.Left
	}
	return stamped
}

// scrapeTimes returns those of a batch, in order.
func scrapeTimes(s *batch.Samples) (times []int64) {
	for i, stamped := range stampedIn(s) {
		if !stamped {
			first, end := s.Bounds(i)
			times = append(times, s.Times[first:end]...)
		}
	}
	for _, n := range s.Notes {
		times = append(times, n.T)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// A loneRun is one that began without the cluster, and has spooled scrapes by a clock that nobody has checked since.
// The machine's uptime tells a later run whether that was right. After a reboot, any sign of a wrong clock must do.
type loneRun struct {
	Boot    string
	Booted  int64  // when that was by its clock, in Unix milliseconds
	Segment uint64 // its first in the spool
	Suspect bool   // the machine's clock has differed from its own, or from the cluster's
	Even    bool   // it has dated by the uptime, which version 0.4 did not across a suspension
}

func thisRun(c *clock.Clock, segment uint64) loneRun {
	uptime := clock.ReadUptime()
	suspect := c.Misdated() > 0 || time.Since(c.Now()).Abs() > clock.Misdating
	return loneRun{uptime.Boot, c.Now().Add(-uptime.Elapsed).UnixMilli(), segment, suspect, true}
}

func readLoneRuns(dir string) (runs []loneRun) {
	text, _ := os.ReadFile(filepath.Join(dir, loneRunsFile)) // It is missing unless there are any.
	if json.Unmarshal(text, &runs) != nil {
		return nil
	}
	return runs
}

func saveLoneRuns(dir string, runs []loneRun) {
	path := filepath.Join(dir, loneRunsFile)
	text, _ := json.Marshal(runs)
	if len(runs) == 0 || keep(path, string(text)) != nil {
		_ = os.Remove(path) // Their scrapes are then sent as they are.
	}
}

// A misdatedRun has the segments from first up to end. By is what their times lack, in milliseconds, or 0 if that is unknown.
type misdatedRun struct {
	first, end uint64
	by         int64
}

// misdatedRuns returns the earlier runs whose clocks were wrong, given a run whose clock is right.
func misdatedRuns(earlier []loneRun, right loneRun) (runs []misdatedRun) {
	for i, run := range earlier {
		next := slices.Concat(earlier[i+1:], []loneRun{right})[0]
		off := time.Duration(run.Booted-right.Booted) * time.Millisecond
		wrong := off.Abs() > clock.Misdating
		sameBoot := run.Boot != "" && run.Boot == right.Boot
		if !sameBoot {
			wrong = run.Boot != "" && off > clock.Misdating || right.Suspect || slices.ContainsFunc(earlier[i:], func(r loneRun) bool { return r.Suspect })
		}
		if !sameBoot || !run.Even {
			off = 0
		}
		if wrong {
			runs = append(runs, misdatedRun{run.Segment, next.Segment, -off.Milliseconds()})
		}
	}
	return runs
}
