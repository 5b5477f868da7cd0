package stream

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/collector/shardtest"
	"vouch/internal/collector/spool"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func TestAHealthyHostSealsEveryBoundaryAndSignsOff(t *testing.T) {
	withHost(t, func(h *host) {
		h.scrape(0)
		time.Sleep(30 * time.Second) // as a target with a long interval would
		h.run(30 * time.Second)
		h.expectState(rosterview.Live)
		batches := h.taken(batch.Sequenced)
		for i, a := range batches {
			if lag := a.At.Sub(time.UnixMilli(a.Seal)); a.Seal != batches[0].Seal+5000*int64(i) || a.Seal%5000 != 0 || lag > cutDelay(1, 0) {
				h.Errorf("batch %d is sealed through %d, and came %s later", a.Seq, a.Seal, lag)
			}
			if (a.Samples.SeriesList != nil) != (i == 0) {
				h.Errorf("batch %d has a series list of %d bytes", a.Seq, len(a.Samples.SeriesList))
			}
		}
		if len(batches) != 12 {
			h.Errorf("a minute took %d batches", len(batches))
		}
		h.scrape(0)
		h.stop()
		h.expectAllSaved()
		h.expectState(rosterview.Retired)
	})
}

func TestTheShardTakesTheCollectorsPartials(t *testing.T) {
	withHost(t, func(h *host) {
		h.cluster.Declare(`sum(rate(parcels_total[1m]))`)
		h.run(21 * time.Second)
		if last := h.taken(batch.Sequenced)[3]; h.cluster.Repaired() || last.Plan != 1 || last.Since != batch.Never || len(last.Partials) != 1 {
			h.Errorf("plan %d, since %d, %d partials, repaired: %v", last.Plan, last.Since, len(last.Partials), h.cluster.Repaired())
		}

		h.run(15 * time.Minute)
		h.cluster.Declare(`sum(rate(parcels_total[1m]))`, `max(max_over_time(parcels_total[20m]))`)
		h.run(time.Minute)
		if all := h.taken(batch.Sequenced); !h.cluster.Repaired() || all[len(all)-1].Since == batch.Never {
			h.Error("the collector vouches for a window that it has trimmed")
		}
		h.run(15 * time.Minute)
		if h.cluster.Repaired() {
			h.Error("the collector's window has not grown with the plan")
		}
		h.expectHonestPartials()
	})
}

func TestALongWindowKeepsOnlyItsOwnSeries(t *testing.T) {
	withHost(t, func(h *host) {
		h.cluster.Declare(`min(min_over_time(up[20m]))`)
		h.run(25 * time.Minute)
		if h.cluster.Repaired() {
			h.Error("the collector has not kept the series that its plan reads")
		}
		h.cluster.Declare(`min(min_over_time(up[20m]))`, `max(max_over_time(parcels_total[20m]))`)
		h.run(13 * time.Minute)
		if !h.cluster.Repaired() {
			h.Error("the collector kept 20 minutes of a series that nothing read, or vouches for what it has trimmed")
		}
		h.run(2 * time.Minute)
		if h.cluster.Repaired() {
			h.Error("the series' window has not grown with the plan")
		}
	})
}

func TestAHangingScrapeHoldsBackOnlyItsOwnSeal(t *testing.T) {
	withHost(t, func(h *host) {
		other := &host{T: h.T, cluster: h.cluster, name: "h2", set: h.set}
		other.scrape(0)
		h.run(6 * time.Second)
		started := time.Now().UnixMilli()
		hold := h.set.Hold([]string{h.name})
		time.Sleep(9 * time.Second)
		if own, others := h.cluster.Member(h.name).Seal, h.cluster.Member(other.name).Seal; own >= started || others < started+5000 {
			h.Errorf("the seals are %d and %d ms after the scrape started", own-started, others-started)
		}
		h.commit(hold, h.sample("up", started, 0))
		synctest.Wait()
		own, others := h.cluster.Member(h.name).Seal, h.cluster.Member(other.name).Seal
		if age := time.Since(time.UnixMilli(own)); own < others || age < holdMargin || age > time.Second {
			h.Errorf("once the scrape has ended, its seal is %s old, and %d ms behind", age, others-own)
		}
		h.expectHonestSeals()
	})
}

func TestAShortOutageKeepsTheEpoch(t *testing.T) {
	for _, fault := range []shardtest.Fault{shardtest.Away, shardtest.ReplyLost, shardtest.Undecided} {
		withHost(t, func(h *host) {
			h.run(12 * time.Second)
			h.cluster.SetFault(fault)
			h.run(time.Minute)
			h.cluster.SetFault(shardtest.None)
			h.run(9 * time.Second)
			if resent := len(h.taken(batch.Resend)); h.epochs() != 1 || resent > 0 || h.set.spool.Producers() != nil {
				h.Errorf("fault %d: epoch %d, %d batches resent, spooled for %v", fault, h.epochs(), resent, h.set.spool.Producers())
			}
			h.stop()
			h.expectAllSaved()
			h.expectHonestSeals()
		})
	}
}

func TestACollectorThatIsStoppedJustAfterAnOutageDeliversItsSpool(t *testing.T) {
	for n := range 20 { // Its retries come at random.
		withHost(t, func(h *host) {
			h.cluster.SetFault(shardtest.Away)
			h.run(time.Minute + time.Duration(n)*time.Second)
			h.cluster.SetFault(shardtest.None)
			h.stop()
			h.expectAllSaved()
		})
	}
}

func TestOnlyTheLastBatchSaysThatItsCollectorStops(t *testing.T) {
	withHost(t, func(h *host) {
		h.run(time.Minute)
		h.stop()
		all := h.taken(batch.Sequenced)
		if first := slices.IndexFunc(all, func(a shardtest.Admission) bool { return !a.Running }); first < 1 || first != len(all)-1 {
			h.Errorf("batch %d of %d is the first to say so", first, len(all))
		}
	})
}

func TestARestartDuringAnOutageLosesNothing(t *testing.T) {
	withHost(t, func(h *host) {
		h.run(12 * time.Second)
		h.cluster.SetFault(shardtest.Away)
		h.run(5 * time.Minute)
		h.stop()
		h.start()
		h.run(time.Minute)
		h.cluster.SetFault(shardtest.None)
		h.run(12 * time.Second)
		h.expectState(rosterview.Live)
		if signOffs := len(h.taken(batch.Retire)); h.epochs() != 2 || signOffs > 0 {
			h.Errorf("epoch %d, after %d sign-offs", h.epochs(), signOffs)
		}
		h.stop()
		h.expectAllSaved()
		h.expectHonestSeals()
	})
}

func TestACrashDuringAnOutageLosesOnlyTheLastCut(t *testing.T) {
	withHost(t, func(h *host) {
		h.cluster.SetFault(shardtest.Away)
		h.run(30 * time.Second)
		time.Sleep(period)
		crashed := t.TempDir()
		if err := os.CopyFS(crashed, os.DirFS(h.dir)); err != nil {
			h.Fatal(err)
		}
		h.stop()
		h.cluster.SetFault(shardtest.None)
		h.dir = crashed
		h.start()
		time.Sleep(time.Second)
		h.expectAllSaved()
	})
}

func TestAVerdictForAnAbandonedEpochIsIgnored(t *testing.T) {
	withHost(t, func(h *host) {
		h.run(12 * time.Second)
		h.cluster.SetDelay(maxWait + time.Minute)
		h.run(12 * time.Second)
		h.cluster.SetDelay(0)
		h.run(maxWait + 2*time.Minute)
		h.stop()
		h.expectAllSaved()
		h.expectHonestSeals()
	})
}

func TestOnlyASeriesNewestSamplesAreSent(t *testing.T) {
	withHost(t, func(h *host) {
		now := time.Now().UnixMilli()
		for _, s := range []Sample{h.sample("x", now, 1), h.sample("x", now, 2), h.sample("x", now-1, 3), h.sample("x", now+1, 4)} {
			h.commit(h.set.Hold([]string{h.name}), s)
		}
		h.stop()
		if sent := h.taken(batch.Sequenced)[0].Samples.Floats; !slices.Equal(sent, []float64{1, 4}) {
			h.Errorf("sent %v", sent)
		}
	})
}

func TestTheSpoolOfAProducerThatIsGoneIsSentWithoutASeal(t *testing.T) {
	withHost(t, func(h *host) {
		h.cluster.SetFault(shardtest.Away)
		h.run(12 * time.Second)
		h.stop()
		h.cluster.SetFault(shardtest.None)
		h.start()
		time.Sleep(time.Minute)
		h.expectAllSaved()
		if all, resent := h.cluster.Admitted(), h.taken(batch.Resend); len(all) != len(resent) {
			h.Errorf("of %d batches, %d were resent samples", len(all), len(resent))
		}
	})
}

func TestWhatAFullSpoolDropsIsReportedWithTheNextSeal(t *testing.T) {
	withHost(t, func(h *host) {
		h.stop()
		h.spoolLimit = 8000
		h.start()
		h.cluster.SetFault(shardtest.Away)
		h.run(10 * time.Minute)
		h.stop()
		h.cluster.SetFault(shardtest.None)

		// This run ends while it is still resending, and so has no seal to report the loss with.
		h.cluster.SetDelay(100 * time.Millisecond)
		h.start()
		h.scrape(50 * time.Millisecond)
		h.stop()
		if resent, signOffs := len(h.taken(batch.Resend)), len(h.taken(batch.Retire)); resent == 0 || signOffs > 0 {
			h.Errorf("%d batches were resent, with %d sign-offs", resent, signOffs)
		}

		h.start()
		h.run(12 * time.Second)
		if lost := h.expectHonestSeals(); lost == 0 || lost > len(h.scraped)*3/4 {
			h.Errorf("%d of %d samples were lost", lost, len(h.scraped))
		}
	})
}

func TestTwoCollectorsForOneHostDoNotFenceEachOther(t *testing.T) {
	withHost(t, func(h *host) {
		twin := newHost(h.T, h.cluster, h.name)
		for range 40 {
			h.scrape(0)
			time.Sleep(time.Second)
			twin.scrape(0)
			time.Sleep(2 * time.Second)
		}
		twin.stop()
		h.run(20 * time.Second)
		h.expectState(rosterview.Live)
		h.stop()
		if opened := len(h.taken(batch.Open)); opened != 2 {
			h.Errorf("two collectors opened %d epochs", opened)
		}
		h.expectAllSaved()
		twin.expectAllSaved()
	})
}

func TestTwoCollectorsWithCopiesOfOneFolderBothSaveAndSeldomReopen(t *testing.T) {
	withHost(t, func(h *host) {
		twin := newHost(h.T, h.cluster, h.name)
		twin.stop()
		twin.dir = h.TempDir()
		if err := os.CopyFS(twin.dir, os.DirFS(h.dir)); err != nil {
			h.Fatal(err)
		}
		twin.start()
		for range 1200 {
			h.scrape(0)
			time.Sleep(time.Second)
			twin.scrape(0)
			time.Sleep(2 * time.Second)
		}
		if epochs := h.epochs(); epochs < 4 || epochs > 25 {
			h.Errorf("an hour took %d epochs", epochs)
		}
		twin.stop()
		h.run(16 * time.Minute)
		h.expectState(rosterview.Live)
		h.stop()
		h.expectAllSaved()
		twin.expectAllSaved()
	})
}

func TestAShardThatKnowsNothingGetsANewEpoch(t *testing.T) {
	withHost(t, func(h *host) {
		h.run(15 * time.Second)
		h.cluster.Wipe()
		h.scraped = nil
		h.run(15 * time.Second)
		h.expectState(rosterview.Live)
		h.stop()
		h.expectAllSaved()
	})
}

func TestAForgottenSeriesListIsSentAgain(t *testing.T) {
	withHost(t, func(h *host) {
		h.run(15 * time.Second)
		for i := range 600 { // More than a shard remembers.
			push := batch.Batch{Producer: h.name}
			push.Samples.Add(h.sample(fmt.Sprint("pushed", i), 0, 0).Labels, []promql.FPoint{{T: time.Now().UnixMilli()}}, nil)
			if _, err := h.cluster.Send(h.Context(), [][]byte{push.AppendTo(nil)}); err != nil {
				h.Fatal(err)
			}
		}
		h.run(15 * time.Second)
		h.stop()
		h.expectAllSaved()
		asked := slices.ContainsFunc(h.cluster.Admitted(), func(a shardtest.Admission) bool { return a.Verdict.Outcome == batch.UnknownSeriesList })
		if !asked || h.epochs() != 1 {
			h.Errorf("asked for the series list: %v; epoch %d", asked, h.epochs())
		}
	})
}

func TestARemovedTargetSignsOffAndMayComeBack(t *testing.T) {
	withHost(t, func(h *host) {
		h.run(15 * time.Second)
		now, stale := time.Now().UnixMilli(), math.Float64frombits(value.StaleNaN)
		time.Sleep(4 * time.Second) // Prometheus waits to see whether the target is replaced
		h.commit(h.set.Hold([]string{h.name}), h.sample("up", now, stale), h.sample("parcels_total", now, stale))
		time.Sleep(period)
		sent := len(h.cluster.Admitted())
		time.Sleep(time.Minute)
		if signOffs := len(h.taken(batch.Retire)); signOffs != 1 || len(h.cluster.Admitted()) != sent {
			h.Errorf("%d sign-offs, and %d batches after them", signOffs, len(h.cluster.Admitted())-sent)
		}
		h.expectState(rosterview.Retired)
		h.run(9 * time.Second)
		h.expectState(rosterview.Live)
		h.stop()
		h.expectAllSaved()
	})
}

func TestAHugeScrapeIsSealedOnlyByItsLastPart(t *testing.T) {
	withHost(t, func(h *host) {
		now := time.Now().UnixMilli()
		var samples []Sample
		for i := range 1000 {
			samples = append(samples, h.sample(fmt.Sprint(strings.Repeat("x", 10_000), i), now, 1))
		}
		h.commit(h.set.Hold([]string{h.name}), samples...)
		time.Sleep(period)
		parts := h.taken(batch.Sequenced)
		for i, part := range parts {
			if (part.Seal >= now) != (i == len(parts)-1) || len(parts) < 3 {
				h.Errorf("part %d of %d is sealed %d ms after the scrape", i, len(parts), part.Seal-now)
			}
		}
		h.expectAllSaved()
	})
}

func FuzzSealsStayHonestThroughFaultsAndRestarts(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		withHost(t, func(h *host) {
			h.cluster.Declare(`sum(sum_over_time(parcels_total[5m]))`)
			small := rng.IntN(2) == 0
			if small {
				h.spoolLimit = 4000
			}
			for range 40 {
				switch rng.IntN(6) {
				case 0:
					h.stop()
					time.Sleep(time.Millisecond)
					h.start()
				case 1:
					h.scrape(time.Duration(1+rng.IntN(10_000)) * time.Millisecond)
				default:
					h.cluster.SetFault(shardtest.Fault(rng.IntN(4)))
					h.run(time.Duration(rng.IntN(1<<rng.IntN(9))) * time.Second)
				}
			}
			h.cluster.SetFault(shardtest.None)
			h.run(15 * time.Second)
			h.stop()
			h.expectHonestSeals()
			h.expectHonestPartials()
			h.expectState(rosterview.Retired)
			if !small {
				h.expectAllSaved()
			}
		})
	})
}

func TestAStaleMarkerAloneMakesNoSeries(t *testing.T) {
	w := newWindow()
	marker := Sample{Labels: labels.FromStrings("__name__", "never_saved"), T: 1, F: math.Float64frombits(value.StaleNaN)}
	w.add(Scrape{Samples: []Sample{marker}}, time.Now())
	if len(w.series) != 0 {
		t.Errorf("the window holds %v", w.series)
	}
}

func TestTheLastInACrowdIsNoNearerToBeingOverdue(t *testing.T) {
	sp, err := spool.Open(t.TempDir(), 1<<20, 0, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	now := time.Unix(1_800_000_000, 0)
	s := NewSequencer("a", sp.Queue("a"), cutDelay(1, 1e6), now, rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))
	for i := range 5 {
		scrape := Scrape{Samples: []Sample{{Labels: labels.FromStrings("__name__", "x", "instance", "a"), T: now.UnixMilli()}}}
		wait := s.Advance(now, []Scrape{scrape}, math.MaxInt64, false)
		if lag := now.Sub(time.UnixMilli(s.seal)); i > 0 && (lag <= 0 || lag > time.Second) {
			t.Errorf("cut %d is sealed through %s before it", i, lag)
		}
		now = now.Add(wait)
	}
}
