package query_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// A scene is senders on a rig's clock. Its times are seconds from the start.
type scene struct {
	*querytest.Rig
	t       *testing.T
	senders map[string]*sender
}

// A sender sends its series every so many seconds, stamped so many back.
type sender struct {
	series       string // as for querytest.Series, with one value each
	every, delay int
	stream       batch.Stream
	scrapes      bool          // it is a collector, and seals every 5 s
	place        batch.Machine // of a collector
	running      bool          // as in batch.Batch
	epoch, seq   uint64
}

func newScene(t *testing.T, planned ...string) *scene {
	t.Parallel()
	s := &scene{Rig: querytest.New(t, 2, epoch), t: t, senders: map[string]*sender{}}
	var queries []plan.Query
	for _, expr := range planned {
		queries = append(queries, plan.Query{Expr: expr, Step: 5 * time.Second, Range: time.Hour})
	}
	s.Declare(queries...)
	return s
}

func fromStart(n int) int64 { return epoch + int64(n)*1000 }

func (s *scene) until(end int) {
	for s.Now() < fromStart(end) {
		s.Advance(time.Second)
		now := int(s.Now()-epoch) / 1000
		for _, name := range slices.Sorted(maps.Keys(s.senders)) {
			if by := s.senders[name]; now%by.every == 0 {
				s.send(by, now-by.delay, by.series)
			} else if by.scrapes && now%5 == 0 {
				s.send(by, now, "")
			}
		}
	}
}

// send sends series with one time, in a batch for each producer.
func (s *scene) send(by *sender, at int, text string) (refused int) {
	batches := map[string]*batch.Batch{}
	for _, series := range querytest.Series(s.t, fromStart(at), 0, text) {
		id := series.Metric.Get(querytest.Label)
		if batches[id] == nil {
			batches[id] = &batch.Batch{Producer: id, Stream: by.stream}
		}
		batches[id].Samples.Add(series.Metric, series.Floats, nil)
	}
	if by.scrapes && batches["a"] == nil { // Collectors are all for that producer.
		batches["a"] = &batch.Batch{Producer: "a", Stream: by.stream}
	}
	for _, id := range slices.Sorted(maps.Keys(batches)) {
		b := batches[id]
		if by.scrapes && by.epoch == 0 {
			by.epoch = s.Send(&batch.Batch{Producer: id, Kind: batch.Open, Stream: by.stream, Machine: by.place, Seq: uint64(s.Now())}).Epoch
		}
		if by.scrapes {
			by.seq++
			b.Kind, b.Epoch, b.Seq, b.Seal = batch.Sequenced, by.epoch, by.seq, s.Now()
			b.Running = by.running
		}
		v := s.Send(b)
		if v.Outcome != batch.Saved {
			s.t.Fatalf("%s at %d: %+v", text, at, v)
		}
		refused += v.Refused
	}
	return refused
}

func staleness(d time.Duration) querytest.Option {
	return func(r *query.Request) { r.MaxStaleness = d }
}

// want asks for an instant with strict coverage, from both sources, and compares the value and who is named.
func (s *scene) want(expr string, at int, want string, options ...querytest.Option) certificate.Certificate {
	s.t.Helper()
	var first certificate.Certificate
	for _, source := range []certificate.Source{certificate.Auto, certificate.Exact} {
		a, err := s.Ask(expr, querytest.At(fromStart(at)), append(options, querytest.MinCoverage(1), querytest.From(source))...)
		got := []string{string(a.Certificate.Refused)}
		if v, _ := a.Value.(promql.Vector); err == nil && len(v) == 1 {
			got[0] = fmt.Sprint(v[0].F)
		} else if err == nil {
			got[0] = fmt.Sprint(len(v), " series")
		}
		for _, p := range a.Certificate.Producers.Absent {
			got = append(got, strings.TrimSuffix(fmt.Sprint(p.ID, " ", p.State, " ", p.Labels), " {}"))
		}
		if got := strings.Join(got, "; "); got != want {
			s.t.Errorf("%s for %d, asked at %d from %s:\n got %s\nwant %s", expr, at, (s.Now()-epoch)/1000, source, got, want)
		}
		if source == certificate.Auto {
			first = a.Certificate
		}
	}
	return first
}

func (s *scene) revisions() uint64 {
	return s.Shards[0].Roster().LastRevision() + s.Shards[1].Roster().LastRevision()
}

func TestAProberDoesNotVouchForADeadHostsCollector(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["own"] = &sender{series: "up{instance='a',job='node'} 1\nx{instance='a',job='node'} 1", every: 5, scrapes: true, stream: 1}
	s.senders["prober"] = &sender{series: "up{instance='a',job='probe'} 1\nprobe{instance='a',job='probe'} 1", every: 5, scrapes: true, stream: 2}
	s.until(60)
	s.want(`sum(x)`, 60, "1")
	delete(s.senders, "own")
	s.until(600) // It is not taken to have ended.
	s.want(`sum(x)`, 60, "1")
	s.want(`sum(x) or vector(0)`, 600, `incomplete; a absent {job="node"}`)
	s.want(`probe`, 600, "1")
	s.until(1000)
	s.want(`sum(x)`, 1000, `incomplete; a down {job="node"}`)
}

func TestAStalledQueueIsNamedUntilItsSamplesArrive(t *testing.T) {
	s := newScene(t, `sum(x)`)
	stalled := &sender{series: `x{instance="a",queue="1"} 1`, every: 5}
	s.senders["stalled"], s.senders["other"] = stalled, &sender{series: `x{instance="a",queue="2"} 2`, every: 5}
	s.until(60)
	delete(s.senders, "stalled")
	s.until(70)
	if c := s.want(`sum(x)`, 70, "3"); c.Watermark >= certificate.Seconds(fromStart(65)) {
		t.Errorf("the watermark %v has passed a sample that is due", c.Watermark)
	}
	s.until(100)
	s.want(`sum(x)`, 100, `incomplete; a absent {queue="1"}`)
	s.want(`x{queue="2"}`, 100, "2")
	for _, at := range []int{65, 70, 90, 95, 100} {
		s.send(stalled, at, stalled.series)
	}
	s.want(`sum(x)`, 70, "3")
	s.want(`sum(x)`, 80, `incomplete; a gap {queue="1"}`)
	s.want(`sum(x)`, 100, "3")
	s.want(`sum(count_over_time(x[30d]))`, 100, `37; a gap {queue="1"}`)
	s.send(stalled, 80, stalled.series)
	s.Restart()
	s.want(`sum(x)`, 75, `incomplete; a gap {queue="1"}`)
	s.want(`sum(x)`, 80, "3")
	s.send(stalled, 75, stalled.series)
	s.send(stalled, 85, stalled.series)
	s.want(`sum(count_over_time(x[30d]))`, 100, "40")
}

func TestASeriesThatStopsWithoutAMarkerIsNamedForFiveMinutesAndEnds(t *testing.T) {
	s := newScene(t)
	s.pushEvery(-150, 15, "x{instance='a',pod='old'} 1x10\nx{instance='a',pod='kept'} 1x10") // So neither passes for event-driven.
	s.senders["a"] = &sender{series: "x{instance='a',pod='old'} 1\nx{instance='a',pod='kept'} 1", every: 15}
	s.until(60)
	s.senders["a"].series = "x{instance='a',pod='kept'} 1"
	s.until(360)
	s.want(`count(x)`, 360, `incomplete; a absent {pod="old"}`)
	s.until(405)
	s.want(`count(count_over_time(x[1h]))`, 405, "2")
	s.want(`count(x)`, 120, `incomplete; a gap {pod="old"}`)

	s.Jump(fromStart(86400 + 3600))
	s.until(86400 + 3620)
	s.Jump(fromStart(2 * 86400)) // The series is forgotten, and what it missed is not.
	s.until(2*86400 + 120)
	s.Restart()
	s.want(`count(x)`, 120, `incomplete; a gap {pod="old"}`)
	s.want(`count(x{pod="kept"})`, 120, "1")
}

func TestASeriesThatIsStampedBehindTheOthersIsNotTakenToHaveEnded(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["up"], s.senders["x"] = &sender{series: `up{instance="a"} 1`, every: 5}, &sender{series: `x{instance="a"} 1`, every: 5, delay: 30}
	s.until(60)
	s.want(`sum(x)`, 60, "1")
	clear(s.senders)
	s.until(120)
	s.want(`sum(x) or vector(0)`, 120, "incomplete; a absent")
}

func TestAFailingScrapeDoesNotEndItsSeries(t *testing.T) {
	const up, x, y = "up{instance='a',job='j'} ", "\nx{instance='a',job='j'} ", "\ny{instance='a',job='j'} "
	for _, way := range []string{"scraped", "up first", "markers first"} {
		t.Run(way, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			a := &sender{series: up + "1" + x + "1" + y + "1", every: 5, scrapes: way == "scraped"}
			s.senders["a"], s.senders["b"] = a, &sender{series: "x{instance='b'} 1", every: 5}
			s.until(64)
			a.series = map[string]string{"scraped": up + "0" + x + "stale" + y + "stale", "up first": up + "0", "markers first": x + "stale" + y + "stale"}[way]
			s.until(66)
			if !a.scrapes {
				s.send(a, 65, up+"0"+x+"stale"+y+"stale")
			}
			a.series = up + "0"
			s.until(90)
			s.want(`sum(x)`, 60, "2")
			s.want(`sum(x)`, 65, "incomplete; a failing")
			s.want(`up`, 90, "0")
			s.until(1200)
			s.want(`sum(x)`, 1200, "1; a failing") // It does not blank its group for ever.
			a.series = up + "1" + x + "1"
			s.until(1230)
			s.want(`sum(x)`, 1230, "2")
			s.want(`sum(count_over_time(x[1m]))`, 1230, `18; a failing`)
			if !a.scrapes { // Its sample may be in a queue that has stalled.
				s.want(`sum(y)`, 1230, `0 series; a gap {__name__="y"}`)
				s.until(1510)
			}
			s.want(`sum(y)`, int(s.Now()-epoch)/1000, "0 series")
			s.want(`sum(y)`, 90, "incomplete; a failing")
		})
	}
}

func TestWhatAKilledCollectorMissedStaysNamed(t *testing.T) {
	for name, stream := range map[string]batch.Stream{"its folder": 1, "an empty folder": 2} {
		t.Run(name, func(t *testing.T) {
			s, series := newScene(t, `sum(x)`), "up{instance='a'} 1\nx{instance='a'} 1"
			s.senders["a"] = &sender{series: series + "\nold{instance='a'} 1", every: 5, scrapes: true, stream: 1}
			s.until(60)
			clear(s.senders)
			s.until(68) // It is back before it is overdue.
			s.senders["a"] = &sender{series: series, every: 5, scrapes: true, stream: stream}
			s.until(100)
			s.want(`sum(x)`, 65, `incomplete; a gap`)
			s.want(`sum(x)`, 70, "1")
			s.want(`old`, 65, map[batch.Stream]string{1: `incomplete; a gap`, 2: `incomplete; a gap {__name__="old"}`}[stream])
			s.want(`old`, 70, "0 series") // The first scrape that lacked it.
			s.want(`old`, 100, "0 series")
			s.until(400)
			s.want(`old`, 400, "0 series")
		})
	}
}

func TestRetiringChangesOnlyLaterSteps(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["a"], s.senders["b"] = &sender{series: `x{instance="a"} 1`, every: 5}, &sender{series: `x{instance="b"} 1`, every: 5}
	s.until(60)
	delete(s.senders, "a")
	s.until(102)
	s.Retire("a")
	s.until(110)
	s.want(`sum(x)`, 60, "2")
	s.want(`sum(x)`, 100, "incomplete; a gap")
	s.want(`sum(last_over_time(x[5m]))`, 110, "2")
}

func TestRefusedSamplesAreNamedAndEndedSeriesMakeRoom(t *testing.T) {
	s := newScene(t, `sum(busy)`)
	s.Limits.MaxSeries = 3
	a := &sender{every: 5, scrapes: true}
	s.senders["a"] = a
	for pod := range 12 {
		a.series = fmt.Sprintf("up{instance='a'} 1\nidle{instance='a'} 1\nbusy{instance='a',pod='%d'} 1\n", pod)
		if pod > 0 {
			a.series += fmt.Sprintf("busy{instance='a',pod='%d'} stale\n", pod-1)
		}
		s.until(5 * (pod + 1))
	}
	s.want(`sum(count_over_time(busy[5m]))`, 60, "12")
	fits := "up{instance='a'} 1\nidle{instance='a'} 1\nbusy{instance='a',pod='11'} 1\n"
	a.series = fits + "busy{instance='a',pod='p'} 1\nbusy{instance='a',pod='q'} 1\nextra{instance='a'} 1"
	s.until(90)
	s.want(`sum(busy)`, 90, "incomplete; a limited")
	s.want(`sum(extra) or vector(0)`, 90, "incomplete; a limited")
	s.want(`busy`, 90, "1; a limited")
	s.want(`idle`, 90, "1")
	a.series = fits + "busy{instance='a',pod='p'} stale\nbusy{instance='a',pod='q'} stale\nextra{instance='a'} stale"
	s.until(95)
	a.series = fits
	s.until(120)
	s.want(`sum(busy)`, 60, "1")
	s.want(`sum(busy)`, 80, "incomplete; a limited")
	s.want(`sum(busy)`, 120, "1")
}

func TestLabelBytesAreLimitedAndComeBackOnRetirement(t *testing.T) {
	s := newScene(t)
	s.Limits.MaxLabelBytes = 10_000
	s.until(1)
	send := func(name string, bytes int) int {
		return s.send(new(sender), int(s.Now()-epoch)/1000, fmt.Sprintf("%s{instance='a',pad='%s'} 1", name, strings.Repeat("x", bytes)))
	}
	if first, second := send("first", 6000), send("second", 6000); first != 0 || second != 1 {
		t.Errorf("%d and %d samples were refused", first, second)
	}
	s.Retire("a")
	s.until(17 * 60)
	if send("second", 6000) != 0 {
		t.Error("a retired producer's labels still count")
	}
	s.Limits.MaxLabelBytes = math.MaxInt
	s.until(18 * 60)
	if send("huge", 20_000) != 1 {
		t.Error("one series may be of any size")
	}
}

func TestASteadyDelayIsWaitedForByTheRequestsThatAllowIt(t *testing.T) {
	const all = `sum(x)`
	for _, delay := range []int{30, 55, 180, 300} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s := newScene(t, all)
			s.senders["late"], s.senders["prompt"] = &sender{series: `x{instance="a"} 1`, every: 15, delay: delay}, &sender{series: `x{instance="b"} 1`, every: 15}
			s.until(400)
			before := s.revisions()
			for now := 401; now < 440; now++ {
				s.until(now)
				if c := s.want(all, now, "2", staleness(time.Duration(delay+10)*time.Second)); c.Source != certificate.Summary {
					t.Errorf("at %d the answer is %s", now, c.Source)
				}
				s.want(`x{instance="b"}`, now, "1", staleness(5*time.Second))
			}
			s.want(all, 435, "incomplete; a absent", staleness(20*time.Second))
			a, err := s.Ask(all, querytest.At(s.Now()), querytest.From(certificate.Summary))
			if named := a.Certificate.Producers.AbsentCount == 1; err != nil || named != (delay > 60) {
				t.Errorf("by default: %v, %+v", err, a.Certificate)
			}
			if delay == 30 && s.revisions() != before {
				t.Error("steady traffic made revisions")
			}
			s.senders["late"].series += "\nx{instance='a',pod='new'} 0"
			s.until(452)
			s.want(all, 452, "2", staleness(time.Duration(delay+10)*time.Second))
		})
	}
}

func TestABacklogIsNotTakenForAUsualDelay(t *testing.T) {
	s, a := newScene(t), &sender{series: `x{instance="a"} 1`, every: 5}
	s.senders["a"] = a
	s.until(60)
	clear(s.senders)
	for at := 65; at <= 90; at += 5 {
		s.until(100 + at/5)
		s.send(a, at, a.series)
	}
	s.want(`x`, 118, "incomplete; a absent")
}

func TestANewTargetOnALongIntervalIsNeverRefused(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["a"] = &sender{series: `x{instance="a"} 1`, every: 60, delay: 3}
	for now := 60; now < 250; now++ {
		s.until(now)
		a, err := s.Ask(`sum(x)`, querytest.At(s.Now()))
		if err != nil || now >= 120 && a.Certificate.Producers.AbsentCount > 0 {
			t.Fatalf("at %d: %v, %+v", now, err, a.Certificate)
		}
	}
}

func TestASteadyIntervalMayBeLong(t *testing.T) {
	s := newScene(t, `sum(last_over_time(x[1h]))`)
	s.senders["a"] = &sender{series: `x{instance="a"} 1`, every: 900}
	for now := 2700; now < 3700; now += 50 {
		s.until(now)
		if c := s.want(`sum(last_over_time(x[1h]))`, now, "1"); c.Watermark < certificate.Seconds(s.Now())-5 {
			t.Errorf("at %d the watermark is %v", now, c.Watermark)
		}
	}
	clear(s.senders)
	s.until(4520)
	s.want(`sum(last_over_time(x[1h]))`, 3700, "1; a down")
}

func TestAnExportEndsWhatItLeavesOutUnlessItsSenderSplitsThem(t *testing.T) {
	s := newScene(t)
	whole := &sender{series: "x{instance='a',pod='1'} 1\nx{instance='a',pod='2'} 1", every: 10, stream: 1}
	s.senders["whole"], s.senders["other"] = whole, &sender{series: "y{instance='a'} 1", every: 10, stream: 3}
	s.senders["half"], s.senders["rest"] = &sender{series: "z{instance='b',half='1'} 1", every: 10, stream: 1}, &sender{series: "z{instance='b',half='2'} 1", every: 10, stream: 1}
	s.until(60)
	whole.series = "x{instance='a',pod='1'} 1"
	delete(s.senders, "other")
	delete(s.senders, "rest")
	for now := 61; now < 100; now++ {
		s.until(now)
		s.want(`count(x)`, now, "2")
	}
	s.want(`y`, 99, `incomplete; a absent {__name__="y"}`)
	s.want(`sum(z)`, 99, `incomplete; b absent {half="2"}`)
}

func TestTheThreeTimesCanBeSetByLabel(t *testing.T) {
	s := newScene(t)
	s.Limits.ByLabel = `{job="batch"} overdue=40s; {job=~"spot|batch"} down-after=1m retire-after=2m`
	s.senders["all"] = &sender{series: "x{instance='a',job='batch'} 1\nx{instance='b',job='spot'} 1\nx{instance='c'} 1", every: 5}
	s.until(60)
	clear(s.senders)
	s.until(90)
	s.want(`count(x)`, 61, "3; b absent; c absent") // An answer about no later time than their last samples would name nobody.
	s.Restart()
	s.until(130)
	s.want(`count(x)`, 61, "3; a absent; b down; c absent")
	s.until(190)
	s.want(`count(x)`, 61, "3; a absent; c absent")
}

func TestManyGapsAreMergedAndNoneIsLost(t *testing.T) {
	s := newScene(t)
	for round := range 200 {
		for _, at := range []int{0, 5, 10} {
			s.Jump(fromStart(25*round + at))
			s.send(new(sender), 25*round+at, `x{instance="a"} 1`)
		}
	}
	for round := range 199 {
		if a, _ := s.Ask(`x`, querytest.At(fromStart(25*round+20))); a.Certificate.Producers.AbsentCount != 1 {
			t.Fatalf("the gap of round %d is not named", round)
		}
	}
	s.want(`x`, 25*198+5, "1") // The newest keep their edges.
}

func TestAnExportThatALimitCutsStillEndsWhatItLeavesOut(t *testing.T) {
	s := newScene(t, `sum(gone)`, `sum(early)`)
	s.Limits.MaxSeries = 3
	export := &sender{series: "x{instance='a'} 1\ngone{instance='a'} 1\nearly{instance='a'} 1", every: 10, stream: 1}
	s.senders["a"] = export
	s.until(60)
	clear(s.senders)
	s.until(70)
	// The export lacks one series, has one too many, and dates a third too far ahead.
	b := &batch.Batch{Producer: "a", Stream: export.stream}
	for _, series := range slices.Concat(querytest.Series(t, s.Now(), 0, "x{instance='a'} 1\nnew{instance='a'} 1"), querytest.Series(t, fromStart(700), 0, "early{instance='a'} 1")) {
		b.Samples.Add(series.Metric, series.Floats, nil)
	}
	if v := s.Send(b); v.Refused != 2 {
		t.Fatalf("the verdict is %+v", v)
	}
	export.series, s.senders["a"] = "x{instance='a'} 1\nearly{instance='a'} 1\nnew{instance='a'} 1\nnewer{instance='a'} 1", export
	s.until(100)
	s.wantNamed(`sum(gone)`, 75, false)
	s.wantNamed(`sum(early)`, 75, true)
}
