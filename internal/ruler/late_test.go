package ruler

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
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
			delays := []int64{0, 90, 280}
			for s.second < 900 {
				s.until(s.second+5, 0, "")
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

func TestAHostThatIsSevenMinutesLatePagesByAShortWindow(t *testing.T) {
	s := newStory(t, `alert: Full, expr: 'min_over_time(disk[1m]) > 90'`)
	for s.second < 900 {
		s.until(s.second+5, 5, `disk{instance="timely"} 10`)
		s.Push(querytest.Series(t, s.Now()-280_000, 0, `disk{instance="near"} 99`)...)
		s.Push(querytest.Series(t, s.Now()-420_000, 0, `disk{instance="far"} 99`)...)
	}
	if err := errors.Join(s.unless("firing Full near", true), s.unless("firing Full far", true)); err != nil {
		t.Error(err)
	}
}

// The disk is full for one scrape in every 35 s, wherever that falls in a burst, and later for 200 s.
func TestALateHostThatSendsInBurstsPagesOnceItsSamplesHavePassedTheFor(t *testing.T) {
	for _, burst := range []int64{10, 25, 60} {
		for _, requests := range []int64{1, burst / 5} {
			t.Run(fmt.Sprint(requests, " requests every ", burst), func(t *testing.T) {
				s := newStory(t, `alert: Full, expr: disk > 90, for: 20s`)
				for s.second < 800 {
					s.until(s.second+burst, 5, `disk{instance="timely",job="a"} 10`)
					var values []string
					for then := s.second - burst + 5; then <= s.second; then += 5 {
						used := "10"
						if then < 350 && then%35 == 0 || 400 <= then && then < 600 {
							used = "99"
						}
						values = append(values, used)
					}
					at := s.Now() - 80_000 - (burst-5)*1000
					for some := range slices.Chunk(values, len(values)/int(requests)) {
						s.Push(querytest.Series(t, at, 5*time.Second, `disk{instance="late",job="b"} `+strings.Join(some, " "))...)
						at += int64(len(some)) * 5000
					}
				}
				var fired, resolved int64
				if _, err := fmt.Sscanf(strings.Join(s.heard, ", ")+".", "firing Full late at %d, resolved Full late at %d.", &fired, &resolved); err != nil ||
					fired < 420 || fired > 425+burst || resolved < 600 || resolved > 605+burst {
					t.Errorf("told %q", s.heard)
				}
			})
		}
	}
}

func TestABacklogThatDrainsSlowlyPagesForNothingInThePast(t *testing.T) {
	s := newStory(t, `alert: Full, expr: disk > 90`)
	const timely = `disk{instance="timely"} 10`
	s.until(100, 5, timely+"\n"+`disk{instance="h"} 10`)
	s.until(400, 5, timely)
	for then := int64(105); then <= s.second; then += 5 {
		used := 10
		if 250 < then && then < 350 {
			used = 99
		}
		s.Push(querytest.Series(t, epoch+1000*then, 0, fmt.Sprintf(`disk{instance="h"} %d`, used))...)
		s.until(s.second+2, 5, timely)
	}
	wantTold(t, s.heard)
}
