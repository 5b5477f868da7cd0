package collector

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/clock"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

// A dating is what is needed to put right the scrapes of a collector that has started without the cluster, should its
// wall clock prove to have been wrong. It dates them by the monotonic clock from then on, so all are off by as much.
type dating struct {
	began   time.Time
	uptime  clock.Uptime
	stamped map[uint64]bool // the series that their targets have dated, by clocks that may be right or wrong
}

func newDating() *dating {
	return &dating{began: time.Now(), uptime: clock.ReadUptime(), stamped: map[uint64]bool{}}
}

func (d *dating) see(scrapes map[string]*stream.Scrape) {
	for _, scrape := range scrapes {
		for i := range scrape.Samples {
			if scrape.Samples[i].Stamped {
				d.stamped[labels.StableHash(scrape.Samples[i].Labels)] = true
			}
		}
		for _, lack := range scrape.Lacking {
			if lack.Why != batch.Removed && lack.Why != batch.Left {
				d.stamped[labels.StableHash(lack.Labels)] = true
			}
		}
	}
}

// ranThroughout is false if the machine may have been suspended. The monotonic clock stands still then, and only the later scrapes are off.
func (d *dating) ranThroughout() bool {
	now := clock.ReadUptime()
	return now.Elapsed > 0 && now.Elapsed-d.uptime.Elapsed < time.Since(d.began)+clock.Tolerance
}

// redate moves a spooled batch in time, and leaves out the series that their targets have dated. It returns nil if nothing is left.
func (d *dating) redate(encoded []byte, by int64) []byte {
	var b batch.Batch
	if b.Decode(encoded) != nil {
		return nil
	}
	names, err := b.Samples.SeriesList.Decode()
	if err != nil || len(names) != len(b.Samples.Ends) {
		return nil
	}
	was, places := b.Samples, slices.Repeat([]int{-1}, len(names))
	b.Samples = batch.Samples{}
	for i, l := range names {
		if d.stamped[labels.StableHash(l)] {
			continue
		}
		for j, end := was.Bounds(i); j < end; j++ {
			if was.Histograms == nil {
				b.Samples.Append(was.Times[j]+by, was.Floats[j], nil)
			} else {
				b.Samples.Append(was.Times[j]+by, was.Floats[j], was.Histograms[j])
			}
		}
		places[i] = len(b.Samples.Ends)
		b.Samples.Add(l, nil, nil)
	}
	for _, n := range was.Notes {
		if place := places[n.Series]; place >= 0 {
			n.T += by
			n.Series = uint32(place)
			b.Samples.Notes = append(b.Samples.Notes, n)
		}
	}
	for i := range b.Failing {
		if b.Failing[i] != batch.UnknownTarget {
			b.Failing[i] += by
		}
	}
	if len(b.Samples.Ends) == 0 {
		return nil
	}
	if len(b.Samples.Ends) < len(names) {
		b.Partial = true
	}
	b.Samples.Digest = b.Samples.SeriesList.Digest()
	return b.AppendTo(nil)
}

// A loneRun is one that began without the cluster, and has spooled scrapes by a clock that nobody has checked since.
// The machine's uptime tells a later run whether that was right. After a reboot, any sign of a wrong clock must do.
type loneRun struct {
	Boot    string
	Booted  int64  // when that was by its clock, in Unix milliseconds
	Segment uint64 // its first in the spool
	Suspect bool   // the machine's clock has differed from its own, or from the cluster's
}

func thisRun(c *clock.Clock, segment uint64) loneRun {
	uptime := clock.ReadUptime()
	suspect := c.Misdated() > 0 || time.Since(c.Now()).Abs() > clock.Misdating
	return loneRun{uptime.Boot, c.Now().Add(-uptime.Elapsed).UnixMilli(), segment, suspect}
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

// misdatedRuns returns the first segment and the one after the last of each earlier run whose clock was wrong, given a run whose clock is right.
func misdatedRuns(earlier []loneRun, right loneRun) (segments [][2]uint64) {
	for i, run := range earlier {
		next := slices.Concat(earlier[i+1:], []loneRun{right})[0]
		off := time.Duration(run.Booted-right.Booted) * time.Millisecond
		wrong := off.Abs() > clock.Misdating
		if run.Boot == "" || run.Boot != right.Boot {
			wrong = run.Boot != "" && off > clock.Misdating || right.Suspect || slices.ContainsFunc(earlier[i:], func(r loneRun) bool { return r.Suspect })
		}
		if wrong {
			segments = append(segments, [2]uint64{run.Segment, next.Segment})
		}
	}
	return segments
}
