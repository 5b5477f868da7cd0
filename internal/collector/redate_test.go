package collector

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/spool"
	"vouch/internal/collector/stream"
	"vouch/internal/wire/batch"
)

func TestRedatingMovesAllButWhatTargetsHaveDated(t *testing.T) {
	b := batch.Batch{Producer: "h", Kind: batch.Resend, Failing: []int64{20}}
	b.Samples.Add(labels.FromStrings("__name__", "stamped"), []promql.FPoint{{T: 1005, F: 1}, {T: 20}}, nil) // The second is a marker's time.
	b.Samples.Add(labels.FromStrings("__name__", "plain"), []promql.FPoint{{T: 10, F: 2}, {T: 20, F: 3}}, nil)
	b.Samples.Notes = []batch.Note{{T: 10, Kind: batch.Stamped, Lag: 99_000}, {T: 10, Series: 1, Interval: 10}}
	if err := b.Decode(mendBatch(b.AppendTo(nil), 1000, "")["h"].AppendTo(nil)); err != nil {
		t.Fatal(err)
	}
	names, _ := b.Samples.SeriesList.Decode()
	got := fmt.Sprint(names, b.Samples.Times, b.Samples.Floats, b.Samples.Notes, b.Failing, b.Partial)
	if want := `[{__name__="stamped"} {__name__="plain"}] [1005 1020 1010 1020] [1 0 2 3] [{1010 0 0 2000 0 2} {1010 1 10 0 0 0}] [1020] false`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// Three exporters of two hosts are spooled by instance, in two runs whose clocks may be wrong.
func TestAMendedSpoolHasEverySampleAtItsTimeAndWithItsProducer(t *testing.T) {
	const start, scrapes = 1_800_000_000_000, 6
	for _, by := range [][2]int64{{0, 0}, {-60_000, 0}, {0, 300_000}, {300_000, -3600_000}} {
		for _, label := range []string{"", "host"} {
			m, dir := mending{label: label}, t.TempDir()
			for run, off := range by {
				var err error
				if m.spool, err = spool.Open(dir, 1<<20, start, slog.New(slog.DiscardHandler)); err != nil {
					t.Fatal(err)
				}
				for i := range int64(3 * scrapes) {
					at, b := start+int64(run)*100_000+i*1000, batch.Batch{Producer: fmt.Sprint(i % 3), Kind: batch.Resend}
					b.Samples.Add(labels.FromStrings("instance", b.Producer, "host", fmt.Sprint(i%3/2)), []promql.FPoint{{T: at - off, F: float64(at)}}, nil)
					m.spool.Queue(b.Producer).Append(b.AppendTo(nil), stream.SpanOf(&b.Samples))
				}
				m.runs = append(m.runs, misdatedRun{m.spool.FirstOfThisRun(), m.spool.Next(), off})
			}
			m.rewrite()
			found := 0
			for _, producer := range m.spool.Producers() {
				q := m.spool.Queue(producer)
				if named, mayHavePaused := q.Lost() != nil, max(by[0], by[1]) > 0; named != mayHavePaused {
					t.Errorf("%v, %q: %v is named", by, label, q.Lost())
				}
				for id, encoded, ok := q.Oldest(); ok; id, encoded, ok = q.Oldest() {
					q.Remove(id, true)
					for _, one := range encoded {
						var b batch.Batch
						err := b.Decode(one)
						names, _ := b.Samples.SeriesList.Decode()
						found++
						if err != nil || names[0].Get(cmp.Or(label, "instance")) != producer || float64(b.Samples.Times[0]) != b.Samples.Floats[0] {
							t.Errorf("%v, %q: %s has %v at %v: %v", by, label, producer, names, b.Samples.Times, err)
						}
					}
				}
			}
			if found != 2*3*scrapes {
				t.Errorf("%v, %q: %d samples are left", by, label, found)
			}
		}
	}
}

func TestAnUncheckedSpoolIsDroppedAfterARebootIfAnyClockWasSeenToBeWrong(t *testing.T) {
	const hour = 3600_000
	for name, c := range map[string]struct {
		before, now loneRun
		dropped     bool
	}{
		"nothing is amiss":                 {loneRun{Boot: "1"}, loneRun{Boot: "2", Booted: hour}, false},
		"the clock was set during the run": {loneRun{Boot: "1", Suspect: true}, loneRun{Boot: "2", Booted: hour}, true},
		"the next boot's clock is wrong":   {loneRun{Boot: "1"}, loneRun{Boot: "2", Booted: hour, Suspect: true}, true},
		"it began after the next boot":     {loneRun{Boot: "1", Booted: 2 * hour}, loneRun{Boot: "2", Booted: hour}, true},
		"the uptime shows it to be right":  {loneRun{Boot: "1", Suspect: true}, loneRun{Boot: "1", Suspect: true}, false},
	} {
		if dropped := misdatedRuns([]loneRun{c.before}, c.now) != nil; dropped != c.dropped {
			t.Errorf("%s: dropped is %v", name, dropped)
		}
	}
}

// A run leaves only what its own clock said of its boot, so one that was slow is like one that began earlier. It is a limit of docs/known-issues.md.
func TestTheSpoolOfAClockThatWasSlowUntilARebootIsSentLikeAnyOther(t *testing.T) {
	const minute = 60_000
	left := func(booted, skew int64) loneRun { return loneRun{Boot: "1", Booted: booted + skew} }
	slow, earlier := left(10*minute, -5*minute), left(5*minute, 0)
	if slow != earlier || misdatedRuns([]loneRun{slow}, loneRun{Boot: "2", Booted: 60 * minute}) != nil {
		t.Errorf("the spool of %+v is dropped, or differs from that of %+v", slow, earlier)
	}
}

// No one correction is right for both.
func TestAClockThatIsSlowInTwoBootsLooksLikeOneThatTheRebootMadeSlow(t *testing.T) {
	const minute = 60_000
	left := func(booted, skew int64) []loneRun {
		return []loneRun{{Boot: "1", Booted: booted + skew, Even: true}, {Boot: "2", Booted: 55 * minute, Segment: 1, Even: true}}
	}
	slow, right := left(10*minute, -5*minute), left(5*minute, 0)
	runs := misdatedRuns(slow, loneRun{Boot: "2", Booted: 60 * minute, Segment: 2, Suspect: true})
	if !slices.Equal(slow, right) || !slices.Equal(runs, []misdatedRun{{0, 1, 0}, {1, 2, 5 * minute}}) {
		t.Errorf("%+v is mended as %+v, or differs from %+v", slow, runs, right)
	}
}

func TestAMisdatedSpoolIsDroppedAfterAReboot(t *testing.T) {
	const minute = 60_000
	left := func(booted, skew int64) []loneRun {
		return []loneRun{{Boot: "1", Booted: booted + skew, Suspect: true, Even: true}}
	}
	// The two need different corrections, and leave the same record.
	ahead, behind := left(10*minute, 5*minute), left(20*minute, -5*minute)
	runs := misdatedRuns(ahead, loneRun{Boot: "2", Booted: 60 * minute, Segment: 1})
	if !slices.Equal(ahead, behind) || !slices.Equal(runs, []misdatedRun{{0, 1, 0}}) {
		t.Errorf("%+v is mended as %+v, or differs from %+v", ahead, runs, behind)
	}
}
