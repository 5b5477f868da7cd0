package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/wire/holdup"
)

// Three hosts live through the same trouble. The samples of two arrive late.
func TestALateHostPagesAsATimelyOneDoesWhateverTheWindow(t *testing.T) {
	for _, rule := range []string{
		`expr: 'min_over_time(disk[1m]) > 90'`, `expr: 'max by (instance) (max_over_time(disk[20s])) > 90', for: 30s`, `expr: disk > 90`,
		`expr: 'rate(errors[2m]) > 0.8'`, `expr: 'rate(served[2m]) < 0.3 and served offset 3m'`, `expr: 'changes(served[1m]) == 0 and served offset 2m'`,
	} {
		t.Run(rule, func(t *testing.T) {
			s := newStory(t, "alert: A, "+rule)
			recheck := s.rechecks()
			delays := []int64{0, 90, 280}
			for s.second < 900 {
				s.until(s.second+5, 0, "")
				recheck()
				for _, delay := range delays {
					then := s.second - delay
					bad := min(max(then-300, 0), 120)
					used := 10
					if 0 < bad && bad < 120 {
						used = 99
					}
					text := fmt.Sprintf("disk{} %d\nerrors{} %d\nserved{} %d", used, 1000+bad, 1000+then-bad)
					s.Push(querytest.Series(t, s.Now()-1000*delay, 0, strings.ReplaceAll(text, "{}", fmt.Sprintf(`{instance="%d"}`, delay)))...)
				}
			}
			pages := map[int64][]string{}
			for _, page := range s.heard {
				var news string
				var delay, at int64
				must(fmt.Sscanf(page, "%s A %d at %d", &news, &delay, &at))
				pages[delay] = append(pages[delay], fmt.Sprint(news, at-delay))
			}
			if len(pages[0]) != 2 || !slices.Equal(pages[90], pages[0]) || !slices.Equal(pages[280], pages[0]) {
				t.Errorf("told %q", s.heard)
			}
			if _, state := s.named("A"); state.HeldBack {
				t.Error("a page counts as held back")
			}
		})
	}
}

func TestTheLastSamplesOfAHostThatIsHeldUpOutlastNoFor(t *testing.T) {
	s := newStory(t, `alert: Full, expr: 'max_over_time(disk[20s]) > 90', for: 1m`)
	const timely = `disk{instance="timely"} 10`
	s.until(100, 5, timely+"\n"+`disk{instance="h"} 10`)
	s.until(110, 5, timely+"\n"+`disk{instance="h"} 99`)
	s.Limits.HeldUp = holdup.ListOf(holdup.Sender{Producer: holdup.HashOf("h")})
	s.until(600, 5, timely)
	wantTold(t, s.heard)
}

// rechecks returns what runs one round of the check against late samples.
func (d *desk) rechecks() func() {
	c := rechecker{Ruler: d.Ruler}
	return func() {
		var share []*slot
		for _, r := range d.rules.Load().Alerting {
			share = append(share, d.slot(r))
		}
		d.share.Store(&share)
		c.review(d.t.Context(), func(r alert.Record) error {
			d.record(r)
			d.record(r) // as by another server
			return nil
		})
		c.note(d.readers())
	}
}

// A host is cut off from second 100 to 300. Its backlog then comes at once, or piece by piece.
func TestAnEpisodeOfAHostThatIsCutOffPagesOnce(t *testing.T) {
	for _, c := range []struct {
		hot   [][2]int64
		pages int
	}{
		{nil, 0}, {[][2]int64{{150, 200}}, 0}, {[][2]int64{{120, 170}, {180, 230}}, 0},
		{[][2]int64{{150, 250}}, 1}, {[][2]int64{{70, 150}}, 1}, {[][2]int64{{20, 200}}, 1}, {[][2]int64{{260, 350}}, 1},
		{[][2]int64{{150, 500}}, 1}, {[][2]int64{{110, 190}, {200, 280}}, 2},
	} {
		for _, piece := range []int64{25, 1000} {
			t.Run(fmt.Sprint(c.hot, piece), func(t *testing.T) {
				s := newStory(t, `alert: Hot, expr: x > 5, for: 1m`, `alert: Still, expr: 'changes(moves[30s]) == 0 and moves offset 1m'`)
				recheck := s.rechecks()
				for sent := int64(0); s.second < 600; recheck() {
					s.until(s.second+5, 5, `x{instance="other"} 1`)
					for end := min(s.second, sent+piece); sent < end && (s.second <= 100 || s.second >= 300); {
						sent += 5
						x := 1
						if slices.ContainsFunc(c.hot, func(hot [2]int64) bool { return hot[0] <= sent && sent < hot[1] }) {
							x = 9
						}
						s.Push(querytest.Series(t, epoch+1000*sent, 0, fmt.Sprintf("x{instance='h'} %d\nmoves{instance='h'} %d", x, sent%2))...)
					}
				}
				wantTold(t, s.told, slices.Repeat([]string{"firing Hot h", "resolved Hot h"}, c.pages)...)
				if len(c.hot) > 0 && c.hot[0][0] > 100 {
					s.wantValues("ALERTS", epoch+240_000, "")
				}
			})
		}
	}
}
