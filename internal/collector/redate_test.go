package collector

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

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
	var symptom error
	if !slices.Contains(names, stamped) {
		symptom = errors.New("the dated series is dropped")
	}
	testkit.KnownIssue(t, "the-only-witness-is-gone", symptom)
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
