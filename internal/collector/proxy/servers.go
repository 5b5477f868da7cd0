package proxy

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
)

const (
	// watchEvery is the least time between two looks at the servers. Waking for one costs about half as much as a query.
	watchEvery = 5 * time.Millisecond
	// idleAfter is how long after its last read a gateway stops probing. Most collectors never start.
	idleAfter = 2 * time.Minute
)

type server struct {
	url  string
	hash uint64

	// The proxy's mutex guards the rest.
	member bool // if not, it is a seed that has left, or is another name for a member
	state  state
	// unfollowed are the requests in their first attempts, with when those began, for which nothing else is being done.
	unfollowed map[*routing]time.Time
	health
}

func (s *server) before(other *server, key uint64) bool {
	switch {
	case s.state != other.state:
		return s.state < other.state
	case s.member != other.member:
		return s.member
	}
	return apiv1.Weight(key, s.hash) > apiv1.Weight(key, other.hash)
}

// best returns the first choice among the servers that have not been asked, or nil.
func (p *Proxy) best(key uint64, asked []*server) (best *server) {
	for _, s := range p.servers {
		if !slices.Contains(asked, s) && (best == nil || s.before(best, key)) {
			best = s
		}
	}
	return best
}

// relist follows the cluster's members.
func (p *Proxy) relist() {
	urls, members := p.list()
	servers := make([]*server, len(urls))
	for i, url := range urls {
		if known := slices.IndexFunc(p.servers, func(s *server) bool { return s.url == url }); known >= 0 {
			servers[i] = p.servers[known]
		} else {
			servers[i] = &server{url: url, hash: apiv1.Hash(url), unfollowed: map[*routing]time.Time{}}
		}
		servers[i].member = i < members
	}
	for _, s := range p.servers {
		if s.waiting > 0 && !slices.Contains(servers, s) { // It must be watched until nobody waits for it.
			s.member = false
			servers = append(servers, s)
		}
	}
	p.servers, p.listed = servers, time.Now()
}

// Run watches the servers whenever there are readers, until ctx ends.
func (p *Proxy) Run(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for pause.Until(ctx, p.used, time.Hour) {
		for reading := true; reading; {
			var rest time.Duration
			rest, reading = p.watch(ctx, &probes)
			reading = reading && pause.For(ctx, rest)
		}
	}
}

// watch probes and judges the servers, and reports how soon to do that again, and whether anybody is reading.
func (p *Proxy) watch(ctx context.Context, probes *sync.WaitGroup) (rest time.Duration, reading bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	changed := false
	if now.Sub(p.listed) >= probeEvery {
		p.relist()
	}
	markSlow(p.servers, now)
	allowForLoad(p.servers, now)
	rest = probeAfter // No request that begins meanwhile needs a probe sooner.
	for _, s := range p.servers {
		if s.startProbe(now) {
			probes.Go(func() { p.probe(ctx, s) })
		}
		was := s.state
		s.state = s.judge(now)
		if s.state != answering {
			s.startFollowers(now)
		}
		changed = changed || s.state != was
		reading = reading || s.waiting > 0
		rest = min(rest, s.restFor(now))
	}
	if changed {
		close(p.changed)
		p.changed = make(chan struct{})
	}
	return max(rest, watchEvery), reading || now.Sub(p.lastRead) < idleAfter
}

func (p *Proxy) probe(ctx context.Context, s *server) {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	var resp *http.Response
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/-/ready", nil)
	if err == nil {
		resp, err = p.probes.RoundTrip(req)
	}
	if err == nil {
		io.Copy(io.Discard, resp.Body) // So that the connection is kept.
		resp.Body.Close()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		s.heard(time.Now())
	}
	s.endProbe(time.Now(), err == nil && resp.StatusCode == http.StatusOK)
}
