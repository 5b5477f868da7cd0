package memory_test

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/tools/harness"
)

const dnsName = `[a-z0-9-]{1,63}[.][a-z]{2,63}`

// A load makes a server keep tens of megabytes, or goes on making it build as much.
type load struct {
	name    string
	fleet   fleet
	prepare func(*server) // before the first measurement; may be nil
	apply   func(*server)
}

var few = fleet{hosts: 24, pods: 20, scrapes: 20}

var loads = []load{
	{"declared", few, nil, func(s *server) {
		harness.Must(s.t, s.declare("a", "5m", numbered(2000, `sum by (pod) (rate(x%[1]d{code=~"5.."}[5m]))`)))
		s.awaitViews(2000)
	}},
	{"declared variables", few, nil, func(s *server) {
		harness.Must(s.t, s.declare("a", "5m", numbered(2000, `sum(x{pod="p%[1]d",host=~"`+dnsName+`"})`)))
		s.awaitViews(2000)
	}},
	{"declared lists", few, nil, func(s *server) {
		harness.Must(s.t, s.declare("a", "5m", numbered(200, `sum(x%[1]d{pod=~"`+s.alternatives(200, "")+`"})`)))
		s.awaitViews(200)
	}},
	{"learned", few, nil, func(s *server) {
		var exprs []string
		for range 64 {
			exprs = append(exprs, fmt.Sprintf(`sum(x{pod=~%q})`, s.alternatives(30, strings.Repeat("y", 100)+"-.+")))
		}
		harness.Eventually(s.t, func() error {
			for _, expr := range exprs {
				_ = s.graph(expr, 1, "source", "summary") // It is refused until it is learned.
			}
			time.Sleep(time.Second)
			if views := s.metrics()["vouch_plan_views"]; views < 32 {
				return fmt.Errorf("%d queries are learned", views)
			}
			return nil
		})
	}},
	{"rules", few, nil, func(s *server) {
		harness.Must(s.t, s.loadRules("a", numbered(2500, `sum by (pod) (rate(x%[1]d{job="j"}[2m])) > 100`)))
		s.awaitViews(2500)
	}},
	{"patterns", few, nil, func(s *server) {
		harness.Must(s.t, s.loadRules("a", numbered(500, `sum(rate(x{pod=~"%[1]d`+dnsName+`"}[2m])) > 100`)))
		s.awaitViews(500)
	}},
	{"held views", fleet{hosts: 24, pods: 150, scrapes: 20}, nil, func(s *server) {
		panels := numbered(150, `sum(x{pod="p%[1]d",host!~"`+s.alternatives(1000, "")+`"})`)
		harness.Must(s.t, s.declare("a", "5m", panels[:1]))
		for _, panel := range panels {
			harness.Eventually(s.t, func() error { return s.graph(panel, 2) })
		}
	}},
	{"absent hosts", fleet{hosts: 2000, pods: 1, scrapes: 20, dark: 1000}, nil, func(s *server) {
		harness.Eventually(s.t, func() error {
			reply, err := s.Ask(0, "count(x)", "min_coverage", "0", "max_staleness", "5s")
			if err == nil && reply.Certificate.Producers.AbsentCount < 1000 {
				err = fmt.Errorf("too few are absent: %+v", reply.Certificate.Producers)
			}
			return err
		})
		for _, expr := range numbered(40, `sum by (instance) (x{pod!="q%[1]d"})`) {
			harness.Eventually(s.t, func() error { return s.graph(expr, 1, "max_staleness", "5s") })
		}
	}},
	{"histograms", fleet{hosts: 2, pods: 40, scrapes: 120, buckets: 160}, func(s *server) {
		harness.Must(s.t, s.declare("a", "30m", []string{`sum by (pod) (x)`}))
		s.awaitViews(1)
	}, func(s *server) {
		s.watch(12, func(int) {
			s.view(fmt.Sprintf(`histogram_quantile(0.%d, sum by (pod) (x))`, time.Now().UnixNano()), 30)
		})
	}},
	{"late samples under readers", fleet{hosts: 24, pods: 40, scrapes: 120}, func(s *server) {
		harness.Must(s.t, s.declare("a", "30m", numbered(100, lateGraph)))
		s.awaitViews(100)
	}, func(s *server) {
		offset := int64(0)
		s.keepUp(1, func(int) {
			offset++
			last := time.Now().UnixMilli() / step
			_ = s.push(fleet{pods: 40}, 0, 8, last-110+offset%100, last-110+offset%100, offset) // The next will do as well.
			time.Sleep(100 * time.Millisecond)
		})
		s.watch(100, func(i int) { s.view(fmt.Sprintf(lateGraph, i), 30) })
	}},
	{"waiting viewers", fleet{hosts: 8, pods: 400, scrapes: 120}, func(s *server) {
		harness.Must(s.t, s.declare("a", "30m", []string{`sum by (pod) (x)`}))
		s.awaitViews(1)
	}, func(s *server) {
		s.watch(150, func(int) { s.view(`sum by (pod) (x)`, 30) })
	}},
	{"first loads", fleet{hosts: 2, pods: 3000, scrapes: 120}, nil, func(s *server) {
		s.watch(12, func(i int) { s.view(fmt.Sprintf(`topk(%d, sum by (pod) (x{job!="%d"}))`, i+1, time.Now().Unix()), 30) })
	}},
}

const lateGraph = `sum by (pod) (rate(x{job!="%[1]d"}[5m]))`

// watch is keepUp for viewers.
func (s *server) watch(viewers int, look func(viewer int)) {
	s.viewers = viewers
	s.keepUp(viewers, look)
}

// view is graph for a viewer, who tries again after a refusal.
func (s *server) view(expr string, minutes int64) {
	if s.graph(expr, minutes) != nil {
		time.Sleep(50 * time.Millisecond)
	}
}

// warmUp has the server set up the few compressors that it keeps for large records of its log.
func (s *server) warmUp() {
	for _, bytes := range []int{200 << 10, 200 << 10} {
		harness.Must(s.t, s.declare("warm", "5m", numbered(bytes>>12, "vector(%d) # "+s.alternatives(240, ""))))
	}
	harness.Must(s.t, s.send(http.MethodDelete, s.Query[0]+"/api/v1/plan/sets/warm", nil))
}

// A reading is a server's live heap, and its account at about that time.
type reading struct {
	live, charged int64
	requests      int64 // of that
	byKind        string
}

func (s *server) read() reading {
	account := func(metrics map[string]int64) (r reading) {
		for name, bytes := range metrics {
			if kind, is := strings.CutPrefix(name, "vouch_memory_charged_bytes"); is {
				r.charged, r.byKind = r.charged+bytes, fmt.Sprint(r.byKind, " ", kind, bytes>>10)
			}
		}
		r.requests = metrics[`vouch_memory_charged_bytes{kind="requests"}`]
		return r
	}
	collect := func() { harness.Must(s.t, s.send(http.MethodGet, s.Query[0]+"/debug/pprof/heap?gc=1", nil)) }
	collect() // The second empties the pools.
	before := account(s.metrics())
	collect()
	metrics := s.metrics()
	r := slices.MaxFunc([]reading{before, account(metrics)}, func(a, b reading) int { return cmp.Compare(a.charged, b.charged) })
	r.live = metrics["vouch_memory_live_bytes"]
	return r
}

// The oracle is the heap. Work comes and goes between a look at that and one at the account, so the usual heap is held to the fullest account.
func TestTheAccountHasWhatClientsMakeAServerTake(t *testing.T) {
	const readings = 7
	for _, l := range loads {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			s := start(t, "1GiB")
			s.feed(l.fleet)
			if l.prepare != nil {
				l.prepare(s)
			}
			s.warmUp()
			calm := s.read()
			l.apply(s)
			var lives []int64
			var fullest reading
			for range readings {
				time.Sleep(200 * time.Millisecond)
				r := s.read()
				lives = append(lives, r.live)
				if r.charged > fullest.charged {
					fullest = r
				}
			}
			slices.Sort(lives)
			live, charged := lives[readings/2]-calm.live, max(0, fullest.charged-calm.charged+calm.requests)
			t.Logf("the heap grew by %d KiB, and the account by %d, to%s", live>>10, charged>>10, fullest.byKind)
			noise := int64(6 << 20)
			if s.viewers > 0 { // Their connections have a share of their own.
				noise = 24 << 20
			}
			if live > charged*3/2+noise {
				t.Error("the account lacks too much of that")
			}
		})
	}
}
