package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
	"vouch/internal/wire/batch"
)

// The series began after the backup, so the roster knows nothing of it. The second shard is read through a mirror.
func TestLostTimeIsNamedEvenForSeriesThatWereNeverSeen(t *testing.T) {
	for shard := range 2 {
		for _, dated := range []bool{true, false} {
			t.Run(fmt.Sprint("shard ", shard, ", the first record has a time: ", dated), func(t *testing.T) {
				s := newScene(t, `sum(errors)`)
				s.until(100)
				if dated {
					s.Shards[shard].Restored(fromStart(200))
				} else {
					s.Shards[shard].Restored(0)
				}
				s.Jump(fromStart(200))
				s.until(2000)
				for range 2 {
					for _, c := range []struct {
						expr            string
						at              int
						warned, unknown bool
					}{
						{`sum(errors) or vector(0)`, 90, false, false},
						{`(sum(errors) or vector(0)) < 1`, 150, true, true},
						{`absent(errors)`, 150, true, true},
						{`(sum(errors) or vector(0)) < 1`, 230, true, true}, // Its next sample may not have come yet.
						{`sum(errors) or vector(0)`, 300, true, false},      // Its lookback would show a lost sample.
						{`sum(errors) or vector(0)`, 570, false, false},
						{`sum(last_over_time(errors[30s])) or vector(0)`, 300, false, false},
						{`sum(errors offset 30m) < 1`, 1950, true, true},
						{`sum(increase(errors[5m])) < 1`, 400, true, true},
						{`sum(increase(errors[5m])) > 1`, 400, true, true},
						{`sum(increase(errors[1d])) < 1`, 400, true, false},
					} {
						at := querytest.At(fromStart(c.at))
						a, err := s.Ask(c.expr, at)
						warned := slices.ContainsFunc(a.Warnings, func(w string) bool { return strings.Contains(w, "may have lost") })
						if err != nil || warned != c.warned {
							t.Errorf("%s at %d has the warnings %q (%v)", c.expr, c.at, a.Warnings, err)
						}
						read, err := whatiftest.Ask(t, whatif.New(s.Engine), reading.Gone, c.expr, at)
						if unknown := len(read.Unknown) > 0; err != nil || unknown != c.unknown {
							t.Errorf("for a rule, %s at %d withholds %v (%v)", c.expr, c.at, read.Withheld, err)
						}
					}
					s.Restart()
					s.Backfill()
				}
			})
		}
	}
}

func TestLostTimeBeginsWhereALateSenderHadGotTo(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: paced, every: 5, delay: 30}
	s.until(100)
	s.ShardOf("a").Restored(fromStart(200))
	s.Jump(fromStart(200))
	s.until(300)
	for at, want := range map[int]bool{60: false, 90: true} {
		if a, err := s.Ask(`sum(errors) or vector(0)`, querytest.At(fromStart(at))); err != nil || len(a.Warnings) > 0 != want {
			t.Errorf("at %d, the warnings are %q (%v)", at, a.Warnings, err)
		}
	}
}

func TestTimeThatOnlyTheStoreKnowsToBeLostIsNamed(t *testing.T) {
	s := newScene(t, `sum(errors)`)
	s.until(1000)
	for shard := range 2 {
		s.Lost = map[int][]batch.Span{shard: {{From: fromStart(100), To: fromStart(200)}}}
		for at, lost := range map[int]bool{90: false, 150: true, 900: false} {
			a, err := s.Ask(`sum(errors) or vector(0)`, querytest.At(fromStart(at)))
			if err != nil || strings.Contains(strings.Join(a.Warnings, " "), "may have lost") != lost {
				t.Errorf("the answer at %d has the warnings %q (%v)", at, a.Warnings, err)
			}
		}
	}
}

// The second shard is read through a mirror.
func TestTimeThatIsOnlyDoubtedGivesAWarningAndNoMore(t *testing.T) {
	for shard := range 2 {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			s := newScene(t, `sum(errors)`)
			s.until(100)
			s.Shards[shard].Doubt(fromStart(200))
			s.until(1000)
			for range 2 {
				for at, doubted := range map[int]bool{90: false, 150: true, 900: false} {
					a, err := s.Ask(`sum(errors) or vector(0)`, querytest.At(fromStart(at)))
					if err != nil || strings.Contains(strings.Join(a.Warnings, " "), "may have lost") != doubted {
						t.Errorf("the answer at %d has the warnings %q (%v)", at, a.Warnings, err)
					}
					for _, rule := range []string{`absent(errors)`, `(sum(errors) or vector(0)) < 1`} {
						read, err := whatiftest.Ask(t, whatif.New(s.Engine), reading.Gone, rule, querytest.At(fromStart(at)))
						if err != nil || len(read.Withheld)+len(read.Unknown) > 0 {
							t.Errorf("for a rule, %s at %d withholds %v and %v (%v)", rule, at, read.Withheld, read.Unknown, err)
						}
					}
				}
				s.Restart()
				s.Backfill()
			}
		})
	}
}

func TestADoubtNamesOnlyTrueHolesAndGivesNoEpochTwice(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["steady"] = &sender{series: `x{instance="a"} 1`, every: 5}
	s.until(95)
	young := &sender{series: `y{instance="a"} 1`, stream: 2}
	s.send(young, 95, young.series)
	s.ShardOf("a").Doubt(fromStart(108))
	s.Jump(fromStart(108))
	s.Restart()
	young.every, s.senders["young"] = 15, young
	s.send(young, 105, young.series)
	s.until(200)
	s.wantNamed(`sum(count_over_time(x[3m]))`, 190, true)
	s.wantNamed(`sum(y)`, 100, false)
	if v := s.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Stream: 3, Seq: 1}); v.Epoch <= uint64(fromStart(108)) {
		t.Errorf("the epoch %d may have been given out in the time that is doubted", v.Epoch)
	}
}
