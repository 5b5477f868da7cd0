package query_test

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// Each test here has twins: two histories that call for different answers, and send the same bytes at the same times.
// It shows that they do, and pins the answer that both get. They are the limits of docs/known-issues.md.

// A stint is a time in which a sender takes samples at one interval. All times are milliseconds from the start.
type stint struct {
	from, to, every int64
	series          string          // as for querytest.Series; paced if empty
	as              batch.Batch     // the header of its batches
	moved           map[int64]int64 // the turns that were taken at another time
	lost            func(turn int64) bool
}

func once(at int64) stint { return stint{from: at, to: at, every: 1} }

func turn(lost int64) func(int64) bool { return func(at int64) bool { return at == lost } }

func turnsAfter(last int64) func(int64) bool { return func(at int64) bool { return at > last } }

// An arrival is a batch as it reaches its shard.
type arrival struct {
	at      int64
	encoded []byte
}

func arrivals(t *testing.T, history []stint) (all []arrival) {
	for _, s := range history {
		for turn := s.from; turn <= s.to; turn += s.every {
			if s.lost != nil && s.lost(turn) {
				continue
			}
			at := cmp.Or(s.moved[turn], turn)
			b := s.as
			b.Producer = cmp.Or(b.Producer, "a")
			for _, series := range querytest.Series(t, epoch+at, 0, cmp.Or(s.series, paced)) {
				b.Samples.Add(series.Metric, series.Floats, nil)
			}
			b.Samples.Digest = b.Samples.SeriesList.Digest()
			all = append(all, arrival{at, b.AppendTo(nil)})
		}
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return all
}

// twins requires two histories to send the same, and sends that.
func twins(t *testing.T, one, other []stint) *scene {
	return sendTwins(t, arrivals(t, one), arrivals(t, other))
}

func sendTwins(t *testing.T, sent, other []arrival) *scene {
	wantTwins(t, sent, other)
	return sendAll(t, sent)
}

func wantTwins(t *testing.T, sent, other []arrival) {
	t.Helper()
	if !slices.EqualFunc(sent, other, func(a, b arrival) bool { return a.at == b.at && bytes.Equal(a.encoded, b.encoded) }) {
		t.Fatal("the histories can be told apart")
	}
}

func sendAll(t *testing.T, sent []arrival) *scene {
	s := newScene(t)
	s.sendInTurn(sent)
	return s
}

// sendInTurn sends each at its time, or at once if that has passed.
func (s *scene) sendInTurn(sent []arrival) {
	t := s.t
	for _, a := range sent {
		s.Advance(time.Duration(max(0, epoch+a.at-s.Now())) * time.Millisecond)
		var b batch.Batch
		if err := b.Decode(a.encoded); err != nil {
			t.Fatal(err)
		}
		if v := s.Send(&b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatalf("the verdict is %+v", v)
		}
	}
}

// To name both would leave a gap for good after every late scrape, reload and change of interval.
func TestALossThatAHealthySenderCouldHaveSentIsClean(t *testing.T) {
	jitter := map[int64]int64{5000: 3800, 10_000: 11_200, 15_000: 14_000, 20_000: 21_300, 30_000: 28_700, 35_000: 36_000, 40_000: 39_000}
	for name, c := range map[string]struct {
		lossy, healthy []stint
		samples        string
	}{
		"an extra sample takes the turn, or a scrape is late": {
			[]stint{{from: 5000, to: 40_000, every: 5000, lost: turn(30_000)}, once(31_500)},
			[]stint{{from: 5000, to: 40_000, every: 5000, moved: map[int64]int64{30_000: 31_500}}},
			"8",
		},
		"heavy jitter, or a sender that slows for a while": {
			[]stint{{from: 5000, to: 40_000, every: 5000, moved: jitter, lost: turn(25_000)}},
			[]stint{{from: 5000, to: 15_000, every: 5000, moved: jitter}, {from: 21_300, to: 36_000, every: 7350, moved: map[int64]int64{28_650: 28_700}}, once(39_000)},
			"7",
		},
		"a quick restart, or a reload that moves the turn": {
			[]stint{{from: 5000, to: 30_000, every: 5000, lost: turn(30_000)}, {from: 33_000, to: 43_000, every: 5000}},
			[]stint{{from: 5000, to: 25_000, every: 5000}, {from: 33_000, to: 43_000, every: 5000}},
			"8",
		},
		"every other is lost, or the interval is doubled": {
			[]stint{{from: 5000, to: 135_000, every: 5000, lost: func(at int64) bool { return at > 25_000 && at%10_000 == 0 }}},
			[]stint{{from: 5000, to: 25_000, every: 5000}, {from: 35_000, to: 135_000, every: 10_000}},
			"16",
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := twins(t, c.lossy, c.healthy)
			s.want(`sum(count_over_time(x[1h]))`, int(s.Now()-epoch)/1000, c.samples)
		})
	}
}

// Two silences of over 5 minutes leave a series no usual interval. They are named, and the shorter ones after them are not.
func TestLossesAfterTwoLongSilencesPassForANewInterval(t *testing.T) {
	const expr = `sum(count_over_time(x[20s]))`
	other := stint{series: `y{instance="a"} 1`, from: 5000, to: 890_000, every: 5000}
	lost := func(at int64) bool {
		return at > 25_000 && at < 860_000 && !slices.Contains([]int64{400_000, 800_000, 830_000}, at)
	}
	s := twins(t,
		[]stint{other, {from: 5000, to: 890_000, every: 5000, lost: lost}},
		[]stint{other, {from: 5000, to: 25_000, every: 5000}, once(400_000), {from: 800_000, to: 860_000, every: 30_000}, {from: 865_000, to: 890_000, every: 5000}})
	s.wantNamed(expr, 200, true)
	s.wantNamed(expr, 860, false)
}

func TestASampleThatIsVeryEarlyIsNamedLikeAnExtraOneBeforeALoss(t *testing.T) {
	s := twins(t,
		[]stint{{from: 10_000, to: 80_000, every: 10_000, lost: turn(60_000)}, once(57_000)},
		[]stint{{from: 10_000, to: 80_000, every: 10_000, moved: map[int64]int64{60_000: 57_000}}})
	s.want(`sum(x)`, 65, "incomplete; a gap")
	s.want(`sum(x)`, 75, "1")
}

func TestATurnThatMovesFarIsNamedLikeALossBeforeARestart(t *testing.T) {
	const scrape = "up{instance='a',job='j'} 1\nx{instance='a',job='j'} 1"
	after := stint{series: scrape, from: 235_000, to: 385_000, every: 30_000}
	s := twins(t,
		[]stint{{series: scrape, from: 30_000, to: 210_000, every: 30_000, lost: turn(210_000)}, after},
		[]stint{{series: scrape, from: 30_000, to: 180_000, every: 30_000}, after})
	s.wantNamed(`sum(x)`, 220, true)
	s.want(`sum(x)`, 240, "1")
}

func TestAStraySampleInAFirstGapIsNamedLikeTheLossOfEveryOther(t *testing.T) {
	s := twins(t,
		[]stint{{from: 60_000, to: 300_000, every: 30_000, lost: func(at int64) bool { return at > 90_000 && at%60_000 != 0 }}},
		[]stint{{from: 60_000, to: 300_000, every: 60_000}, once(90_000)})
	s.wantNamed(`sum(x)`, 170, true)
	for at := 360; at <= 900; at += 60 {
		s.pushAt(paced, at)
	}
	s.wantNamed(`sum(count_over_time(x[2m]))`, 900, false)
}

// To withhold both would refuse every slow job's groups whenever it has a new series.
func TestASeriesThatStopsAfterOneSampleIsNamedAndShownLikeASlowOne(t *testing.T) {
	other := stint{series: `y{instance="a"} 1`, from: 5000, to: 90_000, every: 5000}
	s := twins(t,
		[]stint{other, {from: 30_000, to: 90_000, every: 5000, lost: turnsAfter(30_000)}},
		[]stint{other, {from: 30_000, to: 90_000, every: 300_000}})
	s.wantNamed(`sum(x)`, 90, true)
	if _, err := s.Ask(`sum(x)`, querytest.At(s.Now())); err != nil {
		t.Error(err)
	}
}

// To name both would name every series that ends.
func TestTheLostHalfOfAFirstSplitExportIsCleanLikeAnEnding(t *testing.T) {
	const first, second = "z{instance='a',half='1'} 1", "z{instance='a',half='2'} 1"
	export := batch.Batch{Stream: 1}
	whole := stint{series: first + "\n" + second, as: export, from: 10_000, to: 60_000, every: 10_000}
	rest := stint{series: second, as: export, from: 70_000, to: 70_000, every: 10_000}
	s := twins(t,
		[]stint{whole, rest, {series: first, as: export, from: 70_000, to: 70_000, every: 10_000, lost: turn(70_000)}},
		[]stint{whole, rest})
	s.until(75)
	s.want(`sum(count_over_time(z[30s]))`, 70, "5")
}

// To name both would name, for good, every job that was dropped before its history was imported.
func TestAnImportedJobWhoseCollectorNeverCallsEndsLikeADroppedOne(t *testing.T) {
	const job = "x{instance='a',job='old'} 1"
	other := stint{series: "y{instance='a',job='other'} 1", from: 5000, to: 500_000, every: 5000}
	imported := stint{series: job, as: batch.Batch{Imported: true}, from: 10_000, to: 60_000, every: 10_000}
	s := twins(t,
		[]stint{other, imported, {series: job, from: 70_000, to: 500_000, every: 10_000, lost: turnsAfter(0)}},
		[]stint{other, imported})
	s.wantNamed(`sum(x)`, 200, true)
	s.wantNamed(`sum(x)`, 500, false)
}

// onlyRefusedAs keeps any other error from passing for the symptom of a known issue.
func onlyRefusedAs(t *testing.T, reason refusal.Reason, err error) error {
	t.Helper()
	if refused, ok := errors.AsType[*refusal.Error](err); err != nil && (!ok || refused.Reason != reason) {
		t.Fatal(err)
	}
	return err
}
