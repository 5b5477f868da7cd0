package publish_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"vouch/internal/roster/publish"
	"vouch/tools/testkit"
)

// punctual is a sample that arrives at its time, in seconds.
func punctual(lane publish.Lane, column int32, t int64, v float64) message {
	return message{t * second, lane, column, publish.Sample{T: t * second, F: v}}
}

// A pair scrapes a metric that may have the series x, y and z. A script says what a replica finds at three turns from
// the eighth on, and the last of them holds from then on. Before, it finds x.
type pair struct {
	scripts [2][3]string
	phase   int64
	late    [2][3]int64 // by replica and series, from the eighth turn on
}

// What a replica may find: nothing, as it is down; a failure, which leaves markers; or some series.
var findings = []string{"down", "", "x", "y", "xy", "xz"}

func (w pair) messages() (all []message) {
	for lane, script := range w.scripts {
		had := ""
		for turn := range 17 {
			finds, t := "x", int64(turn)*10+int64(lane)*w.phase
			if turn >= 7 {
				finds = script[min(turn-7, 2)]
			}
			for column, series := range "xyz" {
				m := punctual(publish.Lane(lane), int32(column), t, float64(t))
				if turn >= 7 {
					m.arrives += w.late[lane][column] * second
				}
				if strings.ContainsRune(finds, series) {
					all = append(all, m)
				} else if finds != "down" && strings.ContainsRune(had, series) {
					m.F = stale
					all = append(all, m)
				}
			}
			had = finds
		}
	}
	return all
}

func (w pair) play(restart bool) *producer {
	p := newProducer(named("m", "s", "x"), named("m", "s", "y"), named("m", "s", "z"))
	p.restart = restart
	p.play(w.messages())
	return p
}

// isOneView reports whether, within an interval of t, some replica's own Prometheus shows all that is published at t.
func (p *producer) isOneView(t int64) bool {
	for lane := range 2 {
		for at := t - interval; at <= t+interval; at += second {
			all := true
			for i := range int32(len(p.names)) {
				all = all && (!shows(p.published(i), t) || shows(p.sent[lane][i], at) || p.isOverdue(i, t))
			}
			if all {
				return true
			}
		}
	}
	return false
}

// isOverdue reports whether the roster would name a series: some replica has fallen silent on it, and none has it.
func (p *producer) isOverdue(i int32, t int64) (overdue bool) {
	for lane := range 2 {
		if sent := p.sent[lane][i]; shows(sent, t) {
			if t < sent[place(sent, t+1)-1].T+interval {
				return false
			}
			overdue = true
		}
	}
	return overdue
}

func TestAPairThatDisagreesShowsOneView(t *testing.T) {
	t.Parallel()
	delays := [][2][3]int64{{}, {{25, 25, 25}}, {1: {25, 25, 25}}, {{4}, {4}}, {{0, 4, 4}, {0, 4, 4}}, {{11}, {0, 11}}}
	n := len(findings)
	var worlds, failed int
	for c := range choices(n, n, n, n, n, n, 4, len(delays)) {
		w := pair{phase: []int64{0, 3, 5, 7}[c[6]], late: delays[c[7]]}
		for i := range 6 {
			w.scripts[i/3][i%3] = findings[c[i]]
		}
		p := w.play(false)
		faults := p.faults()
		for at := int64(60 * second); at < 150*second; at += second {
			if !p.isOneView(at) && !p.isNamed(0, at) && !p.isNamed(1, at) && !p.isNamed(2, at) {
				faults = append(faults, "a clean answer is neither replica's")
				break
			}
		}
		if worlds++; worlds%10 == 0 && !bytes.Equal(p.checkpoint(), w.play(true).checkpoint()) {
			faults = append(faults, "restarts change the outcome")
		}
		if len(faults) > 0 {
			if failed++; failed <= 10 {
				t.Errorf("%#v: %v", w, faults)
			}
		}
	}
	t.Logf("%d worlds, %d failed", worlds, failed)
}

func TestWhatBothOfAPairSeeChangeIsNotNamed(t *testing.T) {
	for _, finds := range findings[1:] {
		for phase := range int64(10) {
			for _, first := range []string{"x", finds} { // Either may be the first to see it.
				for _, late := range [][2][3]int64{{}, {{2}, {0, 2, 2}}, {{0, 2, 2}, {2}}} {
					w := pair{[2][3]string{{first, finds, finds}, {finds, finds, finds}}, phase, late}
					if p := w.play(false); len(p.named[0])+len(p.named[1])+len(p.named[2]) > 0 || shows(p.published(0), 90*second) != strings.Contains(finds, "x") {
						t.Errorf("%#v: named for %v, and x is %v", w, p.named, p.published(0))
					}
				}
			}
		}
	}
}

func scrapes(lane publish.Lane, from, until, every int64) (all []message) {
	for t := from; t < until; t += every {
		all = append(all, punctual(lane, 0, t, float64(t)))
	}
	return all
}

func TestAFailoverBetweenPunctualSendersRevisesNothing(t *testing.T) {
	for _, every := range []int64{10, 30} {
		for phase := range every {
			p := newProducer(named("x_total"))
			p.play(append(scrapes(0, 0, 300, every), scrapes(1, 2*every+phase, 600, every)...))
			if published := p.published(0); p.revisions > 0 || len(p.named[0]) > 0 || int64(len(published)) < 600/every {
				t.Errorf("every %d s, %d s apart: %d revisions, %d samples, named for %v", every, phase, p.revisions, len(published), p.named[0])
			}
		}
	}
}

func TestAHealthyPairReadsNothing(t *testing.T) {
	for phase := range int64(10) {
		p := newProducer(named("x_total"))
		p.play(append(scrapes(0, 0, 610, 10), scrapes(1, 20+phase, 600, 10)...))
		if p.reads > 0 || len(p.published(0)) != 61 {
			t.Errorf("%d s apart: %d reads, %d samples", phase, p.reads, len(p.published(0)))
		}
	}
}

func TestTheQuickerSenderEndsUpLeading(t *testing.T) {
	p := newProducer(named("x_total"))
	p.play(append(scrapes(0, 0, 900, 60), scrapes(1, 203, 900, 10)...))
	published := p.published(0)
	if late := published[place(published, 300*second):]; len(late) != 60 || late[0].T != 303*second || len(p.faults()) > 0 {
		t.Errorf("published %v: %v", published, p.faults())
	}
}

func TestALaneEndsASeriesOnlyIfItIsTheLastToHaveIt(t *testing.T) {
	p := newProducer(named("x"))
	p.play(append(scrapes(0, 0, 100, 10), scrapes(1, 3, 100, 10)...))
	for lane, at := range []int64{200, 110} {
		p.splice.End(publish.Lane(lane), 0, at*second, 200*second)
		p.settle(200 * second)
		if shows(p.published(0), 200*second) != (lane == 0) || !shows(p.published(0), 199*second) {
			t.Errorf("after %d endings, published %v", lane+1, p.published(0))
		}
	}
}

func TestOldHistoryIsStoredOnce(t *testing.T) {
	history := scrapes(1, 0, 7200, 10)
	for i := range history {
		history[i].arrives = 7300 * second
	}
	p := newProducer(named("x_total"))
	p.play(append(scrapes(0, 7003, 7300, 10), history...))
	if hidden := p.stored[storedKey{0, "b"}]; len(hidden) > 120 || len(p.published(0)) != 730 || len(p.faults()) > 0 {
		t.Errorf("%d hidden and %d published: %v", len(hidden), len(p.published(0)), p.faults())
	}
}

func TestSourcesThatWriteByTurnsConflict(t *testing.T) {
	f := func(name string, scraper bool, other []message, want bool) {
		t.Helper()
		p := newProducer(named("x_total"))
		p.senders[0].Scrapes, p.senders[1].Scrapes = scraper, false
		p.play(append(scrapes(0, 0, 200, 10), other...))
		if len(p.conflicts) > 0 != want || len(p.published(0)) != 20+len(other) || len(p.faults()) > 0 {
			t.Errorf("%s: named for %v, %d published: %v", name, p.named[0], len(p.published(0)), p.faults())
		}
		for at := other[0].T; want && at < 200*second; at += second {
			if !p.isNamed(0, at) {
				t.Fatalf("%s: clean at %d", name, at)
			}
		}
	}
	f("two resources", false, scrapes(1, 53, 200, 10), true)
	f("a slower resource", false, scrapes(1, 53, 200, 60), true)
	f("a successor", false, scrapes(1, 203, 400, 10), false)
	f("a pusher beside a scraper", true, scrapes(1, 53, 200, 10), true)
	f("one stray push", true, scrapes(1, 53, 54, 10), false)
}

// failBeforeBacklog has the leader fail at 200 s, and the standby send that time only later.
func failBeforeBacklog(phase int64) *producer {
	standby := scrapes(1, 20+phase, 400, 10)
	for i := 8; i < len(standby); i++ {
		standby[i].arrives = max(standby[i].arrives, 300*second)
	}
	standby[7].F = stale
	p := newProducer(named("x_total"))
	p.play(slices.Concat(scrapes(0, 0, 200, 10), []message{punctual(0, 0, 200, stale)}, standby))
	return p
}

func TestABacklogTakesBackItsLeadersMarker(t *testing.T) {
	var symptom error
	if p := failBeforeBacklog(3); !shows(p.published(0), 201*second) {
		symptom = fmt.Errorf("the series is left out after the marker, and named for %v", p.named[0])
	}
	testkit.KnownIssue(t, "a-leaders-marker-outlasts-a-backlog", symptom)
}

func TestABacklogFillsTheTurnOfItsLeadersFailure(t *testing.T) {
	for phase := int64(1); phase < 10; phase++ {
		p := failBeforeBacklog(phase)
		values := slices.DeleteFunc(p.published(0), publish.Sample.IsMarker)
		for i, s := range values[1:] {
			if s.T-values[i].T > 15*second {
				t.Errorf("%d s apart: nothing is published between %d and %d", phase, values[i].T, s.T)
			}
		}
	}
}

func TestALateValueIsNamedUntilItIsPublished(t *testing.T) {
	for phase := int64(1); phase < 10; phase++ {
		for _, until := range []int64{200, 210, 230} {
			backlog := scrapes(1, 190+phase, until, 10)
			p := newProducer(named("x_total"))
			p.play(append(scrapes(0, 0, 200, 10), scrapes(1, 20+phase, 190, 10)...))
			p.keepsDelays, p.senders[0].Replica, p.senders[1].Replica = true, true, true
			for _, m := range backlog {
				m.arrives = 250 * second
				p.deliver(m)
			}
			before, vouched := len(p.published(0)), min(p.splice.Hold(), p.splice.Unsealed(0)-1)
			p.runUntil(400 * second)
			if added := p.published(0)[before:]; len(added) > 0 && added[0].T <= vouched {
				t.Errorf("%d s apart, until %d: answers were clean without the value of %d", phase, until, added[0].T)
			}
		}
	}
}
