package check

import (
	"fmt"
	"reflect"
	"slices"

	"vouch/tools/worlds/world"
)

// Orderly returns a world that must end with the same history, and whether it is another.
//
// It has no repeats or restarts. With one sender it has no delays either. With several, delays may decide whose scrape is shown.
func Orderly(w world.World) (world.World, bool) {
	if w.Restore != 0 || slices.ContainsFunc(w.Senders, func(s world.Sender) bool { return s.Kind == world.Collector }) {
		return w, false // Timing decides what a restore loses, and a collector chooses its own at random.
	}
	orderly := w
	orderly.Repeat = 0
	orderly.Restart = 0
	if len(w.Senders) == 1 {
		s := w.Senders[0]
		s.Lag = 0
		s.Held = 0
		s.UpLag = 0
		orderly.Senders = []world.Sender{s}
		orderly.Spread = 0
	}
	return orderly, !reflect.DeepEqual(w, orderly)
}

// Compare holds a world's record to that of its orderly form.
func Compare(got, orderly *world.Record) []Failure {
	if orderly.Crash != "" {
		return []Failure{{Crashed, orderly.Crash}}
	}
	for i, a := range got.History {
		if b := orderly.History[i]; (a.Caveat == "") != (b.Caveat == "") || !slices.Equal(a.Samples, b.Samples) {
			return []Failure{{OrderMatters, fmt.Sprintf("%s at %d is %v (%s), and in order %v (%s)", a.Metric, a.At, a.Samples, a.Caveat, b.Samples, b.Caveat)}}
		}
	}
	if !slices.Equal(got.Published, orderly.Published) {
		return []Failure{{OrderMatters, fmt.Sprintf("in order, the samples are %v", orderly.Published)}}
	}
	return nil
}
