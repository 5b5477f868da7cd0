package scraper

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

// A story is what a Prometheus pushes of h after eight good scrapes, 10 s apart. Times count from the last of those.
type story []struct {
	sent, dated int // in seconds
	value       float64
	names       []string
}

var onlyUp, onlyX, upAndX = []string{"up"}, []string{"x"}, []string{"up", "x"}

// tell goes on with the story's last push every 10 s, if that is no marker, until 10 minutes have passed.
func (s *site) tell(replica batch.HAReplica, pushes story) {
	for range 8 {
		time.Sleep(10 * time.Second)
		s.push(replica, ago(0), 1, upAndX...)
	}
	for last := pushes[len(pushes)-1]; last.value >= 0 && last.sent < 600; pushes = append(pushes[:len(pushes):len(pushes)], last) {
		last.sent, last.dated = last.sent+10, last.dated+10
	}
	start := time.Now()
	for _, p := range pushes {
		time.Sleep(time.Until(start.Add(time.Duration(p.sent) * time.Second)))
		s.push(replica, ago(time.Duration(p.sent-p.dated)*time.Second), p.value, p.names...)
	}
}

// forStories runs each for a lone Prometheus and for a pair. check gets the time of the first replica's last good scrape.
func forStories(t *testing.T, stories map[string]story, check func(s *site, last int64)) {
	for name, pushes := range stories {
		for _, replicas := range [][]batch.HAReplica{{0}, {1}, {1, 2}} {
			t.Run(fmt.Sprint(name, replicas), func(t *testing.T) {
				atEachPhase(t, func(s *site) {
					var wg sync.WaitGroup
					last := ago(-80 * time.Second)
					for _, replica := range replicas {
						wg.Go(func() { s.tell(replica, pushes) })
						time.Sleep(3300 * time.Millisecond)
					}
					time.Sleep(11 * time.Minute)
					wg.Wait()
					check(s, last)
				})
			})
		}
	}
}

// The markers of the old address have the time of its next turn. The up gets one too, unless a scrape of the new address is saved by then.
func TestAPushedTargetThatFailsAtANewAddressIsNamed(t *testing.T) {
	t.Parallel()
	forStories(t, map[string]story{
		"before the old turn": {{7, 7, 0, onlyUp}, {17, 17, 0, onlyUp}, {21, 10, marker, onlyX}, {27, 27, 0, onlyUp}},
		"after the old turn":  {{13, 13, 0, onlyUp}, {21, 10, marker, onlyX}, {23, 23, 0, onlyUp}},
		"the up is queued":    {{21, 10, marker, onlyX}, {24, 13, 0, onlyUp}},
		"it hangs":            {{21, 10, marker, upAndX}, {23, 13, 0, onlyUp}},
		"it was gone":         {{21, 10, marker, upAndX}, {27, 27, 0, onlyUp}},
		"it had failed":       {{10, 10, marker, onlyX}, {10, 10, 0, onlyUp}, {31, 20, marker, onlyUp}, {47, 47, 0, onlyUp}},
	}, func(s *site, last int64) {
		for at := last + 15_000; at < last+570_000; at += 5000 {
			if s.hides(at) {
				s.Fatalf("it is hidden %d ms after its last value", at-last)
			}
		}
	})
}

func TestWhatEndsAroundANewAddressIsNotNamed(t *testing.T) {
	t.Parallel()
	forStories(t, map[string]story{
		"the target is removed":    {{21, 10, marker, upAndX}},
		"the new address lacks it": {{13, 13, 1, onlyUp}, {21, 10, marker, onlyX}, {23, 23, 1, onlyUp}},
		"it comes back without it": {{21, 10, marker, upAndX}, {27, 27, 1, onlyUp}},
		"it had ended":             {{10, 10, marker, onlyX}, {10, 10, 1, onlyUp}, {27, 27, 0, onlyUp}},
	}, func(s *site, last int64) {
		for at := last + 16_500; at < last+570_000; at += 5000 { // The second replica's new address has been scraped by then.
			if s.namedForX(at) {
				s.Fatalf("it is named %d ms after its last value", at-last)
			}
		}
	})
}

func TestATargetThatIsBackLongAfterItsRemovalIsNamedJustWhileItFails(t *testing.T) {
	t.Parallel()
	forStories(t, map[string]story{"": {{21, 10, marker, upAndX}, {57, 57, 0, onlyUp}}}, func(s *site, last int64) {
		for at := last + 15_000; at < last+570_000; at += 5000 {
			if named := s.namedForX(at); named != (at > last+57_000) {
				s.Fatalf("%d ms after its last value, that it is named is %t", at-last, named)
			}
		}
	})
}

func TestAPushedTargetThatFailsUnderNewLabelsIsNamed(t *testing.T) {
	withSite(t, func(s *site) {
		s.tell(0, story{{21, 10, marker, upAndX}})
		up := labels.NewBuilder(named("up")).Set("zone", "b").Labels()
		for range 12 {
			b := batch.Batch{Producer: "h", Kind: batch.Push}
			b.Samples.Add(up, []promql.FPoint{{T: ago(8 * time.Second), F: 0}}, nil)
			if _, err := s.cluster.Send(s.Context(), [][]byte{b.AppendTo(nil)}); err != nil {
				s.Error(err)
			}
			time.Sleep(10 * time.Second)
		}
		var symptom error
		if s.hides(ago(30 * time.Second)) {
			symptom = errors.New("nobody is named")
		}
		if symptom != nil {
			s.Error(symptom)
		}
	})
}
