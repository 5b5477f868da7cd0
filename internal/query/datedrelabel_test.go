package query_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// How a Prometheus ends what it has scraped under old labels.
const (
	marksUndated = iota // its default
	marksAll            // with track_timestamps_staleness
	marksNothing        // it was restarted
)

// A datedRelabelling is a pushed target that dates its series, and gets new labels after its sixth scrape. Times are in seconds.
type datedRelabelling struct {
	from, to       string // the target's labels
	ownFrom, ownTo string // its series' labels, if those are not the target's
	every, after   int    // the interval, and the time from the last old scrape to the first new one
	upDelay        int    // of the first new up
	age            int    // of each measurement when it is scraped, at least
	unmeasured     bool   // the first new scrape has the measurements of the last old one
	marks, series  int
	pair           bool // a second replica does the same 2 s later
}

func TestADatedSeriesIsNeverCleanBesideItsSuccessor(t *testing.T) {
	changes := []datedRelabelling{
		{to: "team='a'"},
		{from: "team='a'"},
		{from: "team='a'", to: "team='b'"},
		{to: "pod='t'", ownFrom: "pod='p'", ownTo: "pod='t',exported_pod='p'"},
		{from: "node='m'", to: "node='n'", ownFrom: "node='m',copy='m'", ownTo: "node='n',copy='n'"},
		{from: "ns='kube'", to: "ns='kube',team='a'", ownFrom: "ns='shop'", ownTo: "ns='shop',team='a'"},
	}
	timings := [][2]int{{15, 3}, {15, 20}, {30, 14}, {60, 5}, {60, 20}, {60, 70}, {20, 11}}
	for c, r := range changes {
		for n, timing := range timings {
			n += c * len(timings)
			r.every, r.after = timing[0], timing[1]
			r.marks = n % 3
			r.unmeasured = n%2 == 0 && r.after <= 20
			r.upDelay = []int{4, 4, 4, 14}[n%4]
			r.series = []int{1, 3, 3, 3, 80}[n%5]
			r.age = []int{1, 1, 1, -3, 1, 1, 1, 1, 1, 1, 40}[n%11]
			r.pair = n%13 < 2
			t.Run(fmt.Sprintf("%+v", r), r.play)
		}
	}
	otherwiseToo := datedRelabelling{to: "team='a'", ownFrom: "image='i'", ownTo: "team='a'", every: 60, after: 20, upDelay: 4, age: 1, series: 3}
	t.Run("a label of its own goes too", otherwiseToo.play)
}

func (r datedRelabelling) play(t *testing.T) {
	s := newScene(t)
	last := 6 * r.every
	end := last + 6*r.every
	if r.marks == marksNothing || r.ownFrom == "ns='shop'" { // Nothing ends the old series but five minutes of silence.
		end += 400
	}
	isClean := func(at int) bool {
		a, err := s.Ask(`count(x)`, querytest.At(fromStart(at)))
		if err != nil || a.Certificate.Producers.AbsentCount > 0 {
			return false
		}
		if v := a.Value.(promql.Vector); len(v) != 1 || int(v[0].F) != r.series {
			t.Fatalf("%d s after the last old scrape, a clean count at %d s is %v", int(s.Now()-epoch)/1000-last, at-last, v)
		}
		return true
	}
	for now := r.every; now <= end; now++ {
		s.until(now)
		if r.pair {
			r.push(s, 1, now, 0)
			r.push(s, 2, now-2, 2)
		} else {
			r.push(s, 0, now, 0)
		}
		if last <= now && now <= last+3*r.every {
			isClean(now)
			isClean(min(now, r.measured(last+r.after)))
		}
	}
	for at := r.measured(last) - 1; at <= last+r.every+r.after; at++ {
		isClean(at)
	}
	if !isClean(r.measured(r.every) + 1) { // The count of a new series may name the turns around its first sample.
		t.Error("all its history is named")
	}
	if r.age < 20 && !isClean(end) { // The new series of a clock that is far behind are named in any case.
		t.Error("it is still named")
	}
}

// measured returns the timestamp that a scrape finds.
func (r datedRelabelling) measured(scrape int) int {
	last := 6 * r.every
	if scrape == last+r.after && r.unmeasured {
		scrape = last
	}
	if scrape == last+r.after {
		return scrape - r.age - 1
	}
	return scrape - r.age - scrape/r.every*7%9
}

// unevenly returns a time just before a second, so that no gap is a timer's.
func unevenly(second int) int64 { return fromStart(second) - 200 - int64(second*37%701) }

// push sends what a replica has at a time by its own schedule, which is shifted by some seconds.
func (r datedRelabelling) push(s *scene, replica batch.HAReplica, now, shift int) {
	send := func(t int64, lines ...string) {
		s.Send(s.withLines(&batch.Batch{Producer: "a", Kind: batch.Push, HAReplica: replica}, t, strings.Join(lines, "\n")))
	}
	turn := func(at int) int64 { return fromStart(at+shift) - 137 }
	measurement := unevenly(r.measured(now))
	up := func(labels, value string) string { return fmt.Sprintf("up{instance='a',job='j',%s} %s", labels, value) }
	all := func(target, own, value string) (lines []string) {
		if own == "" {
			own = target
		}
		for n := range r.series {
			lines = append(lines, fmt.Sprintf("x{instance='a',job='j',id='%d',%s} %s", n, own, value))
		}
		return lines
	}
	last := 6 * r.every
	first := last + r.after
	switch {
	case now > 0 && now <= last && now%r.every == 0:
		send(turn(now), up(r.from, "1"))
		send(measurement, all(r.from, r.ownFrom, "1")...)
	case now == first:
		send(measurement, all(r.to, r.ownTo, "1")[0])
	case now == first+1 && r.series > 1:
		send(unevenly(r.measured(first)), all(r.to, r.ownTo, "1")[1:]...)
	case now == first+r.upDelay:
		send(turn(first), up(r.to, "1"))
	case now > first && (now-first)%r.every == 0:
		send(turn(now), up(r.to, "1"))
		send(measurement, all(r.to, r.ownTo, "1")...)
	}
	if now == last+r.every*21/10 && r.marks != marksNothing {
		send(turn(last+r.every), up(r.from, "stale"))
		if r.marks == marksAll {
			send(turn(last+r.every), all(r.from, r.ownFrom, "stale")...)
		}
	}
}

// Without the label id, a container's labels are its pod's and more, and a pod's are its node's and more.
func TestAContainerWhoseLabelsAreItsPodsAndMoreNamesNobody(t *testing.T) {
	for _, every := range []int{15, 30, 60} {
		for _, upDelay := range []int{-3, 3} {
			t.Run(fmt.Sprint(every, upDelay), func(t *testing.T) {
				s := newScene(t)
				all := []string{"", "pod='p'", "pod='p',container='c'"}
				for now := every; now <= 14*every; now++ {
					s.until(now)
					turn, n := now/every*every, now/every
					if now == turn+max(0, upDelay) {
						s.pushScraped("a", turn, "up{instance='a',job='j'} 1")
					}
					if now == turn+max(0, -upDelay) {
						if n > 5 {
							all = append(all, fmt.Sprintf("pod='p',container='%d'", n))
						}
						for i, own := range all {
							s.pushDated("a", unevenly(turn-(n+i)*7%9)-int64(i), fmt.Sprintf("x{instance='a',job='j',%s} 1", own))
						}
					}
					if a, err := s.Ask(`count(x)`, querytest.At(s.Now())); n > 4 && (err != nil || a.Certificate.Producers.AbsentCount > 0) {
						t.Fatalf("at %d s: %v, %+v", now, err, a.Certificate)
					}
				}
			})
		}
	}
}

// Under honor_labels, a new target label changes only the series that lacked it. If the target is scraped under it at once,
// the first request can be that of a container which the last scrape has found, if the target's clock is ahead.
func TestALabelThatSiblingsHaveLooksLikeANewContainer(t *testing.T) {
	type request struct {
		arrived  int
		measured int64
		line     string
	}
	const last, every = 360, 60
	scraped := func(own, target string, measured, arrived int) request {
		if !strings.Contains(own, "container=") {
			own += "," + target
		}
		return request{arrived, unevenly(measured), "x{instance='a',job='j'," + own + "} 1"}
	}
	const clockAhead, batching = 3, 4
	newContainer := scraped("pod='p',container='d'", "", last-1+clockAhead, last+batching)
	newLabel := scraped("pod='p'", "container='d'", last+2, last+batching) // Its clock has just been set right.
	if newContainer != newLabel {
		t.Fatalf("the requests differ: %v and %v", newContainer, newLabel)
	}
	s := newScene(t)
	for at := every; at <= last; at += every {
		s.until(at)
		s.pushScraped("a", at, "up{instance='a',job='j'} 1")
		s.pushDated("a", unevenly(at-at%7+clockAhead), "x{instance='a',job='j',pod='p'} 1\nx{instance='a',job='j',pod='p',container='c'} 1")
	}
	s.Restart()
	isNamed := func() bool {
		a, err := s.Ask(`count(x)`, querytest.At(s.Now()))
		return err != nil || a.Certificate.Producers.AbsentCount > 0
	}
	s.until(newLabel.arrived)
	s.pushDated("a", newLabel.measured, newLabel.line)
	if isNamed() {
		t.Error("a new container is named")
	}
	s.want(`count(x)`, newLabel.arrived, "3")
	s.pushScraped("a", newLabel.arrived, "up{instance='a',job='j',container='d'} 1")
	if !isNamed() {
		t.Error("the new up has come, and both series are clean")
	}
}
