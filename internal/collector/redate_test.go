package collector

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/clock"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

func TestRedatingMovesAllButWhatTargetsHaveDated(t *testing.T) {
	d, b := newDating(), batch.Batch{Producer: "h", Kind: batch.Resend, Failing: []int64{20}}
	stamped, plain := labels.FromStrings("__name__", "stamped"), labels.FromStrings("__name__", "plain")
	d.stamped[labels.StableHash(stamped)] = true
	b.Samples.Add(stamped, []promql.FPoint{{T: 5, F: 1}}, nil)
	b.Samples.Add(plain, []promql.FPoint{{T: 10, F: 2}, {T: 20, F: 3}}, nil)
	b.Samples.Notes = []batch.Note{{T: 10, Kind: batch.Stamped}, {T: 10, Series: 1, Interval: 10}}
	if err := b.Decode(d.redate(b.AppendTo(nil), 1000)); err != nil {
		t.Fatal(err)
	}
	names, _ := b.Samples.SeriesList.Decode()
	got := fmt.Sprint(names, b.Samples.Times, b.Samples.Floats, b.Samples.Notes, b.Failing, b.Partial)
	if want := `[{__name__="plain"}] [1010 1020] [2 3] [{1010 0 10 0 0 0}] [1020] true`; got != want {
		t.Errorf("got %s, want %s", got, want)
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

func TestNoScrapeFromBeforeTheFirstContactIsSavedMisdated(t *testing.T) {
	const entry, hour = "scrapes-before-the-first-contact", 3600_000
	var symptom error
	if slow := (loneRun{Boot: "1", Booted: -5 * 60_000}); misdatedRuns([]loneRun{slow}, loneRun{Boot: "2", Booted: hour}) == nil {
		symptom = errors.New("the spool of a clock that was behind until a reboot is sent as it is")
	}
	testkit.KnownIssue(t, entry, symptom)

	// The machine's clock is right, and then all its clocks stand still for five minutes.
	c := clock.NewCollector(func() (wall, monotonic time.Duration) { return time.Hour, time.Second })
	c.Follow(hour+5*60_000, 0)
	symptom = nil
	if c.StartedOff() != 0 {
		symptom = fmt.Errorf("the scrapes from before a pause are moved by %s", c.StartedOff())
	}
	testkit.KnownIssue(t, entry, symptom)
}
