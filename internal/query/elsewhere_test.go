package query_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// pushgateway gives a scene a target whose series are those of a and of ended, up to its scrape at 60.
func pushgateway(s *scene, id string) (up, series *sender) {
	up, series = &sender{series: "up{instance='" + id + "'} 1", every: 5}, &sender{series: "x{instance='a'} 1", every: 5}
	s.senders["up"], s.senders["a"], s.senders["b"] = up, series, &sender{series: "x{instance='b'} 1\nx{instance='ended'} 1", every: 5}
	s.until(60)
	s.senders["b"].series = "x{instance='b'} 1"
	s.send(s.senders["b"], 61, "x{instance='ended'} stale")
	delete(s.senders, "up")
	delete(s.senders, "a")
	s.until(65)
	return up, series
}

// No gateway has seen both the up and the markers.
func TestAFailureIsToldThoughItsUpGoesThroughAnotherGateway(t *testing.T) {
	for shard := range 2 { // The second is read through a mirror.
		id := "pushgateway"
		for batch.ShardOf(id, 2) != shard {
			id += "0"
		}
		for _, story := range []string{"up markers", "markers up", "markers wait up", "up wait markers", "up restart markers", "markers restart up"} {
			t.Run(fmt.Sprint(shard, " ", story), func(t *testing.T) {
				s := newScene(t, `sum(x)`)
				up, series := pushgateway(s, id)
				for step := range strings.FieldsSeq(story) {
					switch step {
					case "up":
						s.send(up, 65, strings.Replace(up.series, "} 1", "} 0", 1))
					case "markers":
						s.send(series, 65, "x{instance='a'} stale")
					case "wait":
						s.until(600)
					case "restart":
						s.Restart()
						s.Backfill()
					}
					s.MatchFailures()
				}
				s.until(700)
				if sent := s.MatchFailures(); sent != 0 {
					t.Errorf("the shards are still told %d things", sent)
				}
				s.want(`sum(x)`, 70, "incomplete; a absent")
				s.want(`sum(x)`, 700, "incomplete; a absent")
				s.senders["a"] = series
				s.until(1100)
				s.want(`sum(x)`, 1100, "2")
			})
		}
	}
}

// onlyPushgateway is pushgateway without the series that ends, whose last value has the time of that scrape too.
func onlyPushgateway(s *scene, id string) (up, series *sender) {
	up, series = &sender{series: "up{instance='" + id + "'} 1", every: 5}, &sender{series: "x{instance='a'} 1", every: 5}
	s.senders["up"], s.senders["a"], s.senders["b"] = up, series, &sender{series: "x{instance='b'} 1", every: 5}
	s.until(60)
	delete(s.senders, "up")
	delete(s.senders, "a")
	s.until(65)
	return up, series
}

// A Prometheus whose target gets a new address scrapes that at other times. The markers of the old address have the time of its own next turn.
// Its up gets one too, unless the first scrape of the new address is saved by then.
func TestAFailureAtANewAddressIsToldThoughItsMarkersHaveAnotherTime(t *testing.T) {
	for shard := range 2 {
		id := "pushgateway"
		for batch.ShardOf(id, 2) != shard {
			id += "0"
		}
		for _, story := range []string{"63 markers", "markers 63", "markers 68", "68 markers", "end markers 68", "end 68 markers",
			"63 restart markers", "markers restart 63", "63 markers restart", "end restart 68 restart markers"} {
			t.Run(fmt.Sprint(shard, " ", story), func(t *testing.T) {
				s := newScene(t, `sum(x)`)
				up, series := onlyPushgateway(s, id)
				s.until(70)
				for step := range strings.FieldsSeq(story) {
					if at, err := strconv.Atoi(step); err == nil {
						s.send(up, at, "up{instance='"+id+"'} 0")
					} else if step == "restart" {
						s.Restart()
						s.Backfill()
					} else if step == "end" {
						s.send(up, 65, "up{instance='"+id+"'} stale")
					} else {
						s.send(series, 65, "x{instance='a'} stale")
					}
					s.MatchFailures()
				}
				s.until(200)
				s.want(`sum(x)`, 70, "incomplete; a absent")
				s.want(`sum(x)`, 200, "incomplete; a absent")
				s.senders["up"] = up // It recovers without the series, which has then ended.
				s.until(220)
				s.MatchFailures()
				s.until(700)
				if sent := s.MatchFailures(); sent != 0 {
					t.Errorf("the shards are still told %d things", sent)
				}
				s.want(`sum(x)`, 700, "1")
			})
		}
	}
}

func TestAnEndingIsNoPartOfTheFailureAtANewAddressThatFollowsIt(t *testing.T) {
	for name, last := range map[string]struct {
		up     string
		failed int
		want   string
	}{"the scrape succeeded": {"1", 68, "1"}, "the target was gone for long": {"stale", 100, "1; a absent"}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			up, series := onlyPushgateway(s, "pushgateway")
			s.send(up, 65, "up{instance='pushgateway'} "+last.up)
			s.send(series, 65, "x{instance='a'} stale")
			s.until(100)
			s.send(up, last.failed, "up{instance='pushgateway'} 0")
			s.MatchFailures()
			s.until(120)
			s.want(`sum(x)`, 120, last.want)
		})
	}
}

func TestAFailureIsNamedBeforeAnothersUpHasCome(t *testing.T) {
	s := newScene(t, `sum(x)`)
	_, series := pushgateway(s, "pushgateway")
	s.send(series, 65, "x{instance='a'} stale")
	s.until(70)
	s.MatchFailures()
	var symptom error
	if a, err := s.Ask(`sum(x)`, querytest.At(fromStart(65))); err == nil && a.Certificate.Producers.AbsentCount == 0 {
		symptom = errors.New("a sum without the series is clean")
	}
	if symptom != nil {
		t.Error(symptom)
	}
}

// The export at 70 is the first that its sender splits, and one of its two requests is lost.
func TestTheLostHalfOfAFirstSplitExportIsNamed(t *testing.T) {
	for lost := range 2 {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			s, halves := newScene(t, `sum(z)`), []string{"z{instance='a',half='1'} 1", "z{instance='a',half='2'} 1"}
			whole := &sender{series: strings.Join(halves, "\n"), every: 10, stream: 1}
			s.senders["whole"] = whole
			s.until(60)
			clear(s.senders)
			s.until(70)
			s.send(whole, 70, halves[1-lost])
			s.until(75)
			for _, half := range halves {
				s.senders[half] = &sender{series: half, every: 10, stream: 1}
			}
			s.until(120)
			s.wantNamed(`sum(count_over_time(z[30s]))`, 90, true)
			s.want(`sum(count_over_time(z[30s]))`, 120, "6")
		})
	}
}

// ending has the series of the producer ended, which has no up, end at a time.
func ending(s *scene, at int) {
	s.senders["b"] = &sender{series: "x{instance='b'} 1\nx{instance='ended'} 1", every: 5}
	s.until(at - 1)
	s.senders["b"].series = "x{instance='b'} 1"
	s.until(at)
	s.send(s.senders["b"], at, "x{instance='ended'} stale")
}

func (s *scene) pushUp(b batch.Batch, at int, value string) {
	b.Producer = "other"
	up := querytest.Series(s.t, fromStart(at), 0, "up{instance='other'} "+value)[0]
	b.Samples.Add(up.Metric, up.Floats, nil)
	s.Send(&b)
}

func TestAHostsFailuresExplainNoMarkersOfOthers(t *testing.T) {
	s := newScene(t, `sum(x)`)
	ending(s, 60)
	var confined batch.Batch
	encoded := confined.AppendTo(nil)
	batch.Confine(encoded)
	if err := confined.Decode(encoded); err != nil {
		t.Fatal(err)
	}
	s.pushUp(confined, 60, "0")
	s.MatchFailures()
	s.Restart()
	s.Backfill()
	s.until(65)
	s.MatchFailures()
	s.until(100)
	s.want(`sum(x)`, 100, "1")
}

// One of a pair cannot reach a target. Only the first scrape that fails leaves markers.
func TestAStandbysLaterZerosExplainNoMarkers(t *testing.T) {
	for failsFrom, want := range map[int]string{30: "1", 60: "incomplete; ended absent"} {
		t.Run(fmt.Sprint(failsFrom), func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			s.senders["b"] = &sender{series: "x{instance='b'} 1\nx{instance='ended'} 1", every: 5}
			for at := 5; at <= 100; at += 5 {
				if at == 60 {
					ending(s, at)
					s.Restart()
					s.Backfill()
				}
				s.until(at)
				s.pushUp(batch.Batch{HAReplica: 1}, at-1, "1")
				s.pushUp(batch.Batch{HAReplica: 2}, at, map[bool]string{false: "1", true: "0"}[at >= failsFrom])
				s.MatchFailures()
			}
			s.want(`sum(x)`, 100, want)
		})
	}
}

// The markers have the time at which the third replica first failed, which was just after the second had.
func TestEachStandbysFirstZeroExplainsMarkers(t *testing.T) {
	s := newScene(t, `sum(x)`)
	s.senders["b"] = &sender{series: "x{instance='b'} 1\nx{instance='ended'} 1", every: 5}
	for at := 5; at <= 100; at += 5 {
		if at == 60 {
			ending(s, at)
		}
		s.until(at)
		up := map[bool]string{false: "1", true: "0"}[at >= 60]
		s.pushUp(batch.Batch{HAReplica: 1}, at-2, "1")
		s.pushUp(batch.Batch{HAReplica: 2}, at-1, up)
		s.Restart()
		s.pushUp(batch.Batch{HAReplica: 3}, at, up)
		s.MatchFailures()
	}
	s.Backfill()
	s.want(`sum(x)`, 100, "incomplete; ended absent")
}

// Two targets, in two shards, begin to fail as a series ends. Either may be its Pushgateway.
func TestAnothersFailureIsHeldAgainstAMarkerUntilAllOfItsTimeHaveRecovered(t *testing.T) {
	ids := map[byte]string{'a': "pushgateway", 'b': "pushgateway"}
	for shard, target := range []byte("ab") {
		for batch.ShardOf(ids[target], 2) != shard {
			ids[target] += "0"
		}
	}
	for story, failing := range map[string]bool{
		"a0": true, "a0 a1": false, "b0 b1": false, "a0 as": false, "a0 restart a1": false, "b0 b1 restart": false,
		"a0 b0 a1": true, "a0 b0 b1": true, "a0 b0 a1 restart": true, "a0 b0 a1 b1": false, "a0 b0 b1 restart a1": false,
		"a0 a1 b0": true, "a0 a1 restart b0": true, "a0 a1 b0 b1": false, "a0 a1 wait b0": true, "a0 wait a1": false,
	} {
		t.Run(story, func(t *testing.T) {
			s := newScene(t, `sum(x)`)
			ending(s, 60)
			s.until(65)
			for step := range strings.FieldsSeq(story) {
				switch up := "up{instance='" + ids[step[0]] + "'} "; {
				case step == "restart":
					s.Restart()
					s.Backfill()
				case step == "wait":
					s.until(125)
				case step[1] == '0':
					s.send(&sender{}, 60, up+"0")
				default:
					s.send(&sender{}, 65, up+map[byte]string{'1': "1", 's': "stale"}[step[1]])
				}
				s.MatchFailures()
			}
			if sent := s.MatchFailures(); sent > 0 {
				t.Errorf("the shards are told %d times more", sent)
			}
			s.until(190)
			s.wantNamed(`sum(x)`, 62, true)
			if _, err := s.Ask(`sum(x)`, querytest.At(fromStart(190)), querytest.MinCoverage(1)); err != nil != failing {
				t.Errorf("a strict sum gives %v", err)
			}
			s.until(400)
			s.wantNamed(`sum(x)`, 400, failing)
		})
	}
}

// A scrape that fails marks all of its series.
// A sender may add values to a scrape that has failed, as an OpenTelemetry Collector does with target_info.
func TestAValueBesideAMarkerDoesNotProveThatItsScrapeSucceeded(t *testing.T) {
	for _, job := range []string{"same", "other"} {
		for up, failed := range map[string]bool{"0": true, "1": false} {
			t.Run(job+up, func(t *testing.T) {
				s, stays := newScene(t), "y{instance='a',job='"+job+"'} 1\n"
				s.pushAt(stays+"x{instance='a',job='same'} 1", 45, 50, 55)
				s.pushAt(stays+"x{instance='a',job='same'} stale", 60)
				s.pushUp(batch.Batch{}, 60, up)
				if sent := s.MatchFailures(); sent > 1 || (sent == 1) != failed {
					t.Errorf("the shards were told %d times", sent)
				}
				s.pushAt(stays, 65)
				s.wantNamed(`sum(x)`, 60, failed)
			})
		}
	}
}

// A failure's first zero comes late, so more may follow. A server that has restarted must not take it to be over.
func TestAFailureOfLateZerosIsNotOverAfterARestart(t *testing.T) {
	s := newScene(t, `sum(x)`)
	ending(s, 60)
	s.until(90)
	for _, at := range []int{45, 50, 55, 90} {
		s.pushUp(batch.Batch{}, at, "1")
	}
	s.pushUp(batch.Batch{}, 60, "0")
	s.MatchFailures()
	s.Restart()
	s.Backfill()
	if sent := s.MatchFailures(); sent > 0 {
		t.Errorf("the shards are told %d times more", sent)
	}
}

// The export at 70 lacks some series, and those from 90 on are whole.
func TestTheLostPartOfAnExportIsNamedAsSoonAsTheNextShowsASplit(t *testing.T) {
	const (
		y, z    = "y{instance='a',job='j'} 1", "z{instance='a',job='j'} 1"
		reports = "up{instance='a',job='j'} 1\nscrape_duration_seconds{instance='a',job='j'} 1"
	)
	for name, c := range map[string]struct {
		at70  string
		at80  []string
		named bool
	}{
		"it is back in the first request":     {y, []string{z, y}, true},
		"it is back in the second":            {y, []string{y, z}, true},
		"it had a scraper's own series":       {y, []string{y + "\n" + z + "\n" + reports}, true},
		"a gauge was not observed":            {y, []string{y + "\n" + z}, false},
		"a scraper's series was filtered out": {y + "\n" + reports, []string{y + "\n" + z + "\n" + reports}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			whole := &sender{series: strings.Join(c.at80, "\n"), every: 10, stream: 1}
			s.senders["whole"] = whole
			s.until(60)
			clear(s.senders)
			s.until(70)
			s.send(whole, 70, c.at70)
			s.until(80)
			for _, request := range c.at80 {
				s.send(whole, 80, request)
			}
			s.until(85)
			s.wantNamed(`sum(count_over_time(z[30s]))`, 80, c.named)
			s.senders["whole"] = whole
			s.until(120)
			s.wantNamed(`sum(count_over_time(z[30s]))`, 80, c.named)
			s.want(`sum(count_over_time(z[30s]))`, 120, "3")
		})
	}
}
