package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

func withSenders(w *Workload, _ *Options) {
	w.Senders = Senders{Hosts: 5, Queues: 3, Samples: 8, Flush: 150}
	w.Faults = append(w.Faults, &Fault{Kind: "stall", Share: new(0.03), Delay: Dist{Dist: "constant", Value: 1.3}})
}

func withPairs(w *Workload, _ *Options) { w.Senders.Pairs = true }

// withOneStall leaves, of all faults, that the queues of one depot's senders often stall.
func withOneStall(w *Workload, _ *Options) {
	stall := w.Faults[len(w.Faults)-1]
	w.Faults, stall.Match, stall.Share = []*Fault{stall}, map[string]string{"depot": "depot-1"}, new(0.2)
}

func withTurnover(w *Workload, _ *Options) {
	w.Fleet.Turnover = []Turnover{{Match: map[string]string{"instance": "host-1.*"}, Every: 3600}}
}

func withoutFaults(w *Workload, _ *Options) { w.Faults = nil }

type fakeRun struct {
	name, bug string
	changes   []func(*Workload, *Options)
	ok        func(*Report) bool
}

func with(changes ...func(*Workload, *Options)) []func(*Workload, *Options) { return changes }

func passes(r *Report) bool {
	return r.exitCode() == 0 && verdicts(r, right) > 4*verdicts(r, undecided) && r.Audit.Acknowledged > 0
}

func caughtAs(want string) func(*Report) bool {
	return func(r *Report) bool { return r.exitCode() == 1 && len(r.Stages[0].Examples["WRONG: "+want]) > 0 }
}

// lighter leaves out the hostile floats, which take most of the fake's time.
func lighter(w *Workload, _ *Options) {
	w.Families = slices.DeleteFunc(w.Families, func(f *Family) bool { return f.Name == "balance" })
	all := w.Dashboards[0]
	all.Range, all.Panels = 3000, slices.DeleteFunc(all.Panels, func(p Panel) bool { return strings.Contains(p.Expr, "balance") })
}

func judgeFakes(t *testing.T, runs ...fakeRun) {
	parallel(len(runs), 6, func(i int) {
		t.Run(runs[i].name+runs[i].bug, func(t *testing.T) {
			if r := judgeFake(t, runs[i].bug, append(with(lighter), runs[i].changes...)...); !runs[i].ok(r) {
				r.print(t.Output())
				t.Fail()
			}
		})
	})
}

func TestSendersAndTurnover(t *testing.T) {
	judgeFakes(t,
		fakeRun{"right behind senders", "", with(withSenders), passes},
		fakeRun{"right with stalls", "", with(withSenders, withOneStall), passes},
		fakeRun{"right with turnover", "", with(withTurnover), passes},
		fakeRun{"right with both", "", with(withSenders, withTurnover), passes},
		fakeRun{"right with both, in pairs", "", with(withSenders, withOneStall, withPairs, withTurnover), passes},
		fakeRun{"", "one queue vouches for the others", with(withSenders, withOneStall), caughtAs("undeclared absence")},
		fakeRun{"", "cuts a host at its slowest queue", with(withSenders, withOneStall), caughtAs("acknowledged samples left out")},
		fakeRun{"", "takes a scrape's later parts for replays", with(withSenders, withoutFaults), caughtAs("values")},
		fakeRun{"", "keeps both replicas", with(withSenders, withoutFaults, withPairs), caughtAs("values")},
		fakeRun{"", "overlooks new producers", with(withTurnover), caughtAs("values")},
		fakeRun{"", "ignores a producer's last markers", with(withTurnover), caughtAs("values")},
		fakeRun{"both: ", "double count", with(withSenders, withTurnover), caughtAs("values")},
		fakeRun{"both: ", "stale under a fresh watermark", with(withSenders, withTurnover), caughtAs("values")},
		fakeRun{"both: ", "undeclared absence", with(withSenders, withTurnover), caughtAs("undeclared absence")},
		fakeRun{"both: ", "withholds at will", with(withSenders, withOneStall, withTurnover), caughtAs("withheld without cause")},
		fakeRun{"both: ", "under coverage", with(withSenders, withTurnover), caughtAs("under coverage")},
	)
}

// What the ledgers say of each sample is held against when a server really had it.
func TestLedgersKnowEverySample(t *testing.T) {
	var mu sync.Mutex
	arrived, largest, mixed := map[point]time.Time{}, 0, 0
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var req prompb.WriteRequest
		body, _ := io.ReadAll(r.Body)
		body, _ = snappy.Decode(nil, body)
		req.Unmarshal(body)
		mu.Lock()
		defer mu.Unlock()
		hosts := map[string]bool{}
		for _, ts := range req.Timeseries {
			l := ts.ToLabels(&labels.ScratchBuilder{}, nil)
			arrived[point{l.String(), Millis(ts.Samples[0].Timestamp)}], hosts[l.Get("instance")] = time.Now(), true
		}
		largest, mixed = max(largest, len(req.Timeseries)), max(mixed, len(hosts))
	}))
	w, _ := parseWorkload([]byte(testWorkload), 1)
	for _, change := range with(withSenders, withOneStall, withTurnover) {
		change(w, nil)
	}
	w.History = 0
	r, err := newRun(w, &Options{Loads: []float64{0}})
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	f, start := r.fleet, time.Now()
	ctx, stop := context.WithCancel(t.Context())
	r.producers.urls = []string{server.URL}
	r.producers.start(ctx, &wg)
	time.Sleep(2 * time.Second)
	end := now()
	owed := r.producers.drain(ctx, end)
	stop()
	wg.Wait()
	server.Close()
	if owed > 0 || largest != w.Senders.Samples || mixed < 2 {
		t.Errorf("%d scrapes are owed; a request had up to %d samples and %d hosts", owed, largest, mixed)
	}
	ahead, behind := 0, 0
	for _, h := range f.hosts {
		for k := h.first; k < f.scrapedBy(h, end); k++ {
			f.encodeSeries(nil, h, k, k+1, "", func(series track, message []byte) {
				var ts prompb.TimeSeries
				ts.Unmarshal(message)
				name := ts.ToLabels(&labels.ScratchBuilder{}, nil).String()
				when, ok := arrived[point{name, f.timeOf(h, k)}]
				if !ok || series.sentBy(when) <= k || series.ackedBy(when) > k || h.sentBy(when) <= k || h.ackedBy(when) > k ||
					series.sentBy(start) > k || series.ackedBy(time.Now()) <= k {
					t.Fatalf("%s: scrape %d arrived %v, with %d sent and %d acknowledged", name, k, ok, series.sentBy(when), series.ackedBy(when))
				}
				ahead, behind = ahead+series.ackedBy(when)-h.ackedBy(when), behind+h.sentBy(when)-series.sentBy(when)
			})
		}
	}
	if ahead <= 0 || behind <= 0 {
		t.Errorf("series are never ahead of their hosts (%d), or never behind (%d)", ahead, behind)
	}
}

func TestAReplacedHostEndsEverySeries(t *testing.T) {
	w, _ := parseWorkload([]byte(testWorkload), 1)
	withTurnover(w, nil)
	f, _ := newFleet(w, minute)
	for _, h := range withSuccessors(f.founders[1:2])[1:20] {
		live := 0
		f.encodeSeries(nil, h, 0, f.scrapedBy(h, forever), "", func(_ track, message []byte) {
			var ts prompb.TimeSeries
			ts.Unmarshal(message)
			for i, s := range ts.Samples {
				if value.IsStaleNaN(s.Value) != (i == len(ts.Samples)-1) || len(ts.Samples) < 2 {
					t.Fatalf("%v: want samples and then one marker, got %v", ts.Labels, ts.Samples)
				}
			}
			live += len(ts.Samples) - 1
		})
		if want := 9 * f.seriesCount(h); live != want || h.successor.first != h.last || !strings.HasPrefix(h.name(), "host-1-") {
			t.Errorf("%s has %d samples, want %d; its successor begins at %d, want %d", h.name(), live, want, h.successor.first, h.last)
		}
	}
}
