package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/format"
)

const (
	probeEvery = 250 * time.Millisecond
	// probeTimeout is how long a request that was forwarded to a frozen peer can be stuck.
	probeTimeout = time.Second
	// missedAfter is how long a peer may be away, as it is in a restart, before that is logged.
	missedAfter = 10 * time.Second
)

// A peer is another server, as this one last saw it. One goroutine at a time probes it.
type peer struct {
	Member
	url    string
	client *http.Client
	seen   atomic.Pointer[probeResult]
	pace   *probePace
	pulse  pulse
	// witnessed is as in its last Directory.
	witnessed bool
}

// A probeResult's alive ends when the peer next fails to respond.
type probeResult struct {
	state   apiv1.State
	holding int // shards
	formats apiv1.Formats
	isOurs  bool    // it is in our history
	edited  *uint64 // as Directory.RulesEdited, if it is in our history
	alive   context.Context
	lose    context.CancelFunc
}

func (c Config) newPeer(m Member) *peer {
	p := &peer{Member: m, pace: newProbePace(), url: c.urlOf(m), client: &http.Client{Transport: c.Port.Credentials.Transport(&http.Transport{}), Timeout: probeTimeout}}
	p.seen.Store(unreachable())
	return p
}

// ofOurHistory returns the peer's formats, unless they may be of a cluster that a restore has replaced.
func (r *probeResult) ofOurHistory() (formats apiv1.Formats) {
	if r.isOurs && r.state != apiv1.Starting {
		formats = r.formats
	}
	return formats
}

func unreachable() *probeResult {
	alive, lose := context.WithCancel(context.Background())
	return &probeResult{state: apiv1.Unreachable, alive: alive, lose: lose}
}

// answering is for a request to the peer, and ends when that next fails a probe. Heartbeats say nothing of its HTTP port.
func (p *peer) answering() context.Context {
	p.pace.alert()
	return p.seen.Load().alive
}

// probe asks the peer for its state and its time. The only error is that it disagrees with our settings or format.
// history is this server's, or empty while it has none.
func (p *peer) probe(ctx context.Context, ours apiv1.Settings, history string, c *clock.Clock) (err error) {
	last := p.seen.Load()
	asked := time.Now()
	d, ok := p.directory(ctx)
	if ok && !p.isStranger(d, history) {
		if err = cmp.Or(p.checkFormat(d.Formats), agree(ours, d.Settings, p.Name)); err == nil {
			c.Hear(p.Name, d.Clock, time.Since(asked))
			p.witnessed = d.Witnessed
			if d.History != history {
				d.RulesEdited = nil
			}
			p.seen.Store(&probeResult{d.State, d.Owned, d.Formats, d.History == history, d.RulesEdited, last.alive, last.lose})
			return nil
		}
	}
	p.seen.Store(unreachable())
	last.lose()
	return err
}

var errOlderPeer = errors.New("stop every server of the older version, and start it with this one")

func (p *peer) checkFormat(theirs apiv1.Formats) error {
	if theirs.Format < format.OldestLive {
		return fmt.Errorf("%s runs in format %d, and this server in %d; %w", p.Name, theirs.Format, format.OldestLive, errOlderPeer)
	}
	return checkLive(theirs.Format, p.Name)
}

// isStranger reports whether another server has the peer's address, or one of another cluster. It must be passed no request.
func (p *peer) isStranger(d apiv1.Directory, history string) bool {
	ours, _, _ := strings.Cut(history, "/")
	theirs, _, _ := strings.Cut(d.History, "/")
	otherServer := d.Self != "" && d.Self != p.Name
	otherCluster := ours != "" && theirs != "" && ours != theirs
	return otherServer || otherCluster
}

func (p *peer) directory(ctx context.Context) (d apiv1.Directory, ok bool) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url+"/internal/v1/cluster?"+apiv1.BriefDirectory, nil)
	if err != nil {
		return d, false
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return d, false
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	return d, err == nil && json.Unmarshal(body, &d) == nil && d.Shards > 0
}

// watch probes a peer until ctx ends. Of two servers that disagree, one that has yet to serve
// gives way, so a wrong flag on a new server cannot stop a working cluster. None gives way to an older version.
func (s *server) watch(ctx context.Context, p *peer) error {
	defer p.client.CloseIdleConnections()
	answered := time.Now()
	missed := false
	for warned := false; p.pace.await(ctx, len(s.members.others())); {
		var history string
		b := s.Backend()
		asked := time.Now()
		if b != nil {
			history = b.Log.History().String()
		}
		err := p.probe(ctx, s.cfg.Settings, history, s.clock)
		p.pulse.timeProbe(time.Since(asked))
		if p.witnessed {
			s.witnessed.Store(true)
		}
		if edited := p.seen.Load().edited; edited != nil && b != nil {
			b.Ruler.Hear(p.Name, *edited, asked)
		}
		if p.seen.Load().state != apiv1.Ready {
			p.pace.alert()
		}
		if !p.isUnreachable() {
			if missed {
				s.log.Info("a peer answers again", "peer", p.Name, "after", time.Since(answered))
			}
			answered = time.Now()
			missed = false
		} else if !missed && time.Since(answered) > missedAfter {
			s.log.Warn("a peer does not answer; check that it runs and can be reached, and stop no other server meanwhile", "peer", p.Name, "url", p.url)
			missed = true
		}
		if err != nil && !s.served.Load() && !errors.Is(err, errOlderPeer) {
			return err
		}
		if err != nil && !warned {
			s.log.Error("a peer has other settings, and is ignored; give all servers the same version, --shards and --producer-label", "peer", p.Name, "err", err)
		}
		warned = err != nil
	}
	return nil
}
