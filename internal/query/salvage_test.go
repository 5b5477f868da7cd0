package query_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/roster/moved"
	"vouch/internal/storage/history"
	"vouch/internal/wire/batch"
)

func TestADayThatIsGivenUpKeepsWhatVerifies(t *testing.T) {
	w := newTwoStores(t, 2)
	for range 3 {
		w.night()
	}
	r := w.moves
	r.MoveDays(midnight(1))
	day := r.Shards[0].Moving().Days.On(moved.Date(midnight(0)))
	path := filepath.Join(r.Bucket.Location(), day.Name)
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	counts := func() querytest.Numbers {
		t.Helper()
		a, err := r.Ask(`count_over_time(up[1d])`, querytest.At(day.Date.End()-1), querytest.MinCoverage(0))
		if err != nil {
			t.Fatal(err)
		} else if isGivenUp := r.Shards[0].Moving().Days.On(day.Date).Listed != day.Listed; isGivenUp != strings.Contains(fmt.Sprint(a.Warnings), "may have lost samples") {
			t.Errorf("given up: %v; the warnings are %q", isGivenUp, a.Warnings)
		}
		return querytest.Flatten(a.Value)
	}
	salvage := func(want moved.Damage) {
		t.Helper()
		damage, err := r.Bucket.Survey(t.Context(), r.Shards[0].Moving().Days, day)
		if damage != want || err != nil {
			t.Fatalf("the damage is %d, want %d: %v", damage, want, err)
		}
		r.Step(0, moved.Step{Kind: moved.Salvage, Date: day.Date, Name: day.Name, Damage: damage})
	}
	whole := counts()

	flipped := slices.Clone(sound)
	flipped[len("vouch day 1\n")] ^= 1 // That is in the first series of up.
	os.WriteFile(path, flipped, 0o666)
	salvage(moved.InSamples)
	if rest := counts(); len(rest) != len(whole)-1 || len(rest.Differences(whole, 0)) != 1 {
		t.Errorf("one series is damaged, and %d of %d are left", len(rest), len(whole))
	}
	if days := r.Shards[0].Moving().Days.List; r.Bucket.Damaged(days) != nil {
		t.Error("what is given up still pages")
	}

	os.Remove(path)
	salvage(moved.InDepartures)
	if rest := counts(); len(rest) >= len(whole)-1 {
		t.Errorf("without an object, %d series of %d are left", len(rest), len(whole))
	}
	os.WriteFile(path, sound, 0o666)
	if !maps.Equal(counts(), whole) {
		t.Error("an object that is put back is not read")
	}

	r.Delete("y", batch.Span{From: batch.Never, To: day.Date.End() - 1})
	for _, harm := range []func(){func() { os.Remove(path) }, func() { os.WriteFile(path, flipped, 0o666) }} {
		harm()
		state := r.Step(0, moved.Step{Kind: moved.Begin, Move: r.Shards[0].Moving().Move.ID(), Date: day.Date})
		if _, err := r.Shards[0].Cargo(state, func() {}).Upload(t.Context(), "rest"); !errors.Is(err, history.ErrDamaged) {
			t.Errorf("an object that cannot be read whole is to be replaced: %v", err)
		}
	}
	os.WriteFile(path, sound, 0o666)
	r.MoveDays(midnight(1))
	if r.Shards[0].Moving().Days.On(day.Date).GivenUp != moved.Sound || !maps.Equal(counts(), whole) {
		t.Error("what was put back has not moved to a sound object")
	}
}

func TestADayThatWasRefilledCountsEachScrapeOnceWhenItIsPutBack(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	start := midnight(0) + 60*minute
	r.Jump(midnight(2))
	r.Import(querytest.Series(t, start, time.Minute, `x{instance="h"} 1x119`)...)
	r.Advance(time.Minute)
	r.MoveDays(midnight(1))
	day := r.Shards[0].Moving().Days.On(moved.Date(midnight(0)))
	path := filepath.Join(r.Bucket.Location(), day.Name)
	if err := os.Rename(path, path+".away"); err != nil {
		t.Fatal(err)
	}
	r.Step(0, moved.Step{Kind: moved.Salvage, Date: day.Date, Name: day.Name, Damage: moved.InDepartures})
	r.Import(querytest.Series(t, start+23_000, time.Minute, `x{instance="h"} 1x179`)...) // the other replica's, which goes on for longer
	expect := func(when string) {
		t.Helper()
		for _, end := range []int64{start + 45*minute + 1000, start + 70*minute + 30_000, start + 170*minute} {
			a, err := r.Ask(`count_over_time(x[30m])`, querytest.At(end), querytest.MinCoverage(0))
			if err != nil {
				t.Fatal(when, err)
			} else if got := a.Value.(promql.Vector); len(got) != 1 || got[0].F != 30 {
				t.Errorf("%s, half an hour has %v", when, got)
			}
		}
	}
	expect("refilled")
	if err := os.Rename(path+".away", path); err != nil {
		t.Fatal(err)
	}
	expect("put back")
	if r.MoveDays(midnight(1)) == 0 {
		t.Fatal("it has not moved again")
	}
	expect("moved again")
}
