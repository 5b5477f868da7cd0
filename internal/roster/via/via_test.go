package via_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
)

// feedOf has a turn every 10 ms from 10, for each of o (it succeeded), f (it failed) and r (it was removed).
func feedOf(sender via.Address, outcomes string) *via.Feeds {
	var feeds via.Feeds
	for n, letter := range slices.Backward([]byte(outcomes)) {
		turn := batch.Turn{Target: sender.Target(7), At: int64(n+1) * 10, Outcome: batch.ScrapeOK, Binds: true}
		switch letter {
		case 'f':
			turn.Outcome = batch.ScrapeFailed
		case 'r':
			turn.Outcome = batch.ScrapeRemoved
		}
		feeds.Add([]batch.Turn{turn})
	}
	return &feeds
}

func relay(l via.Listener, feeds *via.Feeds) (turns []batch.Turn) {
	var listeners via.Listeners
	listeners.Show(&l)
	for _, b := range listeners.Relay([]*via.Feeds{feeds}, 0) {
		turns = append(turns, b.Turns...)
	}
	return turns
}

func TestALaneIsToldOnceOfTheTurnsThatBearOnIt(t *testing.T) {
	marker, collector := []via.Pair{{Follows: 20, At: 30}}, via.Address{Collector: true, Sender: 4}
	for name, c := range map[string]struct {
		listener       via.Listener
		scraper        via.Address
		outcomes, want string
	}{
		"healthy, with the target's timestamps": {listener: via.Listener{Values: via.Pair{Follows: 20, At: 30}}, outcomes: "oooo", want: "20 30"},
		"healthy, with only one of them":        {listener: via.Listener{Values: via.Pair{Follows: 15, At: 30}}, outcomes: "oooo"},
		"a marker at a failure":                 {listener: via.Listener{Markers: marker}, outcomes: "ooffoof", want: "10 20 30 50"},
		"a marker at a stranger's success":      {listener: via.Listener{Markers: marker}, outcomes: "ooof"},
		"a removal, and then a failure":         {listener: via.Listener{Markers: marker}, outcomes: "oorf", want: "10 20 30 40"},
		"a failure longer than a feed":          {listener: via.Listener{Markers: marker}, outcomes: "oo" + strings.Repeat("f", 97) + "o", want: "10 20 30 1000"},
		"a collector's failure, for its lane":   {via.Listener{Address: collector, Markers: marker}, collector, "oof", "10 20 30"},
		"a collector's failure, for a pusher":   {via.Listener{Markers: marker}, collector, "oof", ""},
	} {
		t.Run(name, func(t *testing.T) {
			feeds := feedOf(c.scraper, c.outcomes)
			c.listener.Heard = relay(c.listener, feeds)
			var times []string
			for _, turn := range c.listener.Heard {
				times = append(times, fmt.Sprint(turn.At))
			}
			if got := strings.Join(times, " "); got != c.want {
				t.Errorf("it is told of %q, want %q", got, c.want)
			}
			if again := relay(c.listener, feeds); again != nil {
				t.Errorf("and then of %v", again)
			}
		})
	}
}
