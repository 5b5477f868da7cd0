package vitals

import (
	"slices"
	"time"
)

// A Part is something in which a server can be slow.
type Part int

// The parts. A slow processor slows the timings of the others too, so it comes first.
const (
	Processor Part = iota // how late a timer fires
	Disk                  // a write to the log, with its sync
	Link                  // a round trip to half of the peers
	parts
)

func (p Part) String() string { return [parts]string{"processor", "disk", "link"}[p] }

// Signs are how long each part of a server typically takes.
type Signs [parts]time.Duration

// A part is slow beyond so many times its peers', plus what nobody would notice. It is well again within half of that.
const slowFactor = 4

var unnoticed = Signs{Processor: 20 * time.Millisecond, Disk: 80 * time.Millisecond, Link: 50 * time.Millisecond}

// These count seconds.
const (
	slowAfter = 3
	leastRest = 30
	mostRest  = 32 * leastRest
	// forgetAfter is for how long a server must work well until its next rest is the shortest again.
	forgetAfter = 600
)

// A Judge follows one server.
type Judge struct {
	bad, well int // for how many seconds in a row
	worked    int // since the last rest
	rest      int // for how long it must be well before it works again
}

// Verdict is called once a second, with the standing verdict. It returns the part that is slow, or "".
func (j *Judge) Verdict(standing string, own Signs, peers []Signs) string {
	if len(peers) == 0 {
		return standing
	}
	usual := medians(peers)
	if standing != "" {
		return j.review(standing, own, usual)
	}
	j.well = 0
	j.worked++
	j.bad++
	part := own.beyond(usual, 1)
	if part == "" {
		j.bad = 0
	}
	if j.bad < slowAfter {
		return ""
	}
	return part
}

// review is the verdict on a server that is resting.
func (j *Judge) review(standing string, own, usual Signs) string {
	if j.rest == 0 || j.worked >= forgetAfter {
		j.rest = leastRest
	} else if j.worked > 0 {
		j.rest = min(2*j.rest, mostRest)
	}
	j.worked = 0
	j.bad = 0
	j.well++
	if own.beyond(usual, 2) != "" {
		j.well = 0
	}
	missed := j.well >= leastRest && usual.beyond(own, 1) != "" // The others have become the slow ones.
	if missed || j.well >= j.rest {
		return ""
	}
	return standing
}

// beyond names the first part that is over its limit, with that divided by strictness.
func (s Signs) beyond(usual Signs, strictness time.Duration) string {
	for part := range parts {
		if s[part] > (slowFactor*usual[part]+unnoticed[part])/strictness {
			return part.String()
		}
	}
	return ""
}

// medians takes the slower of two in the middle.
func medians(all []Signs) (usual Signs) {
	times := make([]time.Duration, len(all))
	for part := range parts {
		for i, signs := range all {
			times[i] = signs[part]
		}
		slices.Sort(times)
		usual[part] = times[len(times)/2]
	}
	return usual
}
