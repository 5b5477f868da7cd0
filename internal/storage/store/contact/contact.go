package contact

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/uptime"
)

// Notes travel with a server's regular heartbeats. Neither method may wait, since the leases would.
type Notes interface {
	Note() []byte
	// HearNote takes a peer's, which that wrote at some moment after asked. That is zero if nothing is known.
	HearNote(peer string, note []byte, asked time.Time)
}

// Config ties Contacts to its server.
type Config struct {
	Name  string
	Log   *shardlog.Log
	Topic string // of the heartbeats
	Notes Notes  // may be nil
	// Absent are the members that were out of touch at the last recovery.
	Absent []string
	// BarrierReads says that the server holds no leases.
	BarrierReads bool
	// Revoke hears of a peer whose ticks up to a time give it no lease any more.
	Revoke func(peer string, through time.Duration)
}

// Contacts gives lease.Contacts its clock and its network.
type Contacts struct {
	cfg         Config
	suspensions *Suspensions
	spans       atomic.Pointer[lease.Spans]
	lapsed      atomic.Int64
	changed     pause.Signal
	echoes      echoes

	mu    sync.Mutex // guards known, and orders the readings of the clock that it is given, and the heartbeats that are sent
	known *lease.Contacts
}

// NewContacts returns those of a server that has heard from nobody yet.
func New(cfg Config, suspensions *Suspensions) *Contacts {
	c := &Contacts{cfg: cfg, suspensions: suspensions, known: lease.NewContacts(cfg.Name, uptime.Now(), rand.N(time.Duration(1<<62)))}
	c.spans.Store(new(lease.Spans))
	c.echoes.wanted = make(chan struct{}, 1)
	return c
}

// Run sends heartbeats and asks for echoes until ctx ends.
func (c *Contacts) Run(ctx context.Context) {
	var asking sync.WaitGroup
	asking.Go(func() { c.askForEchoes(ctx) })
	c.sendHeartbeats(ctx)
	asking.Wait()
}

// Spans says when the server has been in contact with its peers.
func (c *Contacts) Spans() *lease.Spans { return c.spans.Load() }

// Lapsed returns the time up to which the leases of other servers have run out.
func (c *Contacts) Lapsed() time.Duration { return min(uptime.Now(), time.Duration(c.lapsed.Load())) }

// NextHeartbeat returns a channel that is closed when one has been heard.
func (c *Contacts) NextHeartbeat() <-chan struct{} { return c.changed.Next() }

// TickAfter says after when a published tick must have been sent, to answer a query that began at a time.
func (c *Contacts) TickAfter(began time.Duration) time.Duration {
	after := began - lease.Term
	if c.needsEchoes() {
		after = c.spans.Load().Within(lease.Term, began)
	} else if len(c.cfg.Log.Members()) != 1 {
		after = c.spans.Load().TickAfter(began)
	}
	return max(after, c.suspensions.last())
}

func (c *Contacts) needsEchoes() bool {
	return !c.cfg.BarrierReads && len(c.cfg.Log.Members()) != 1
}

// Awake is for other leases than the shards'. It returns a time from which on this machine's clock has not missed so much
// in a pause that a lease of that term could be over. That is the time of the request if no other server answers.
func (c *Contacts) Awake(ctx context.Context, term time.Duration) time.Time {
	if !c.needsEchoes() {
		return time.Time{}
	}
	began := uptime.Of(lease.Asked(ctx))
	c.AwaitEcho(ctx, began)
	return uptime.Time(c.spans.Load().Within(term, began))
}

// An errand is what a heartbeat that is sent out of turn is for. The zero one is an echo.
type errand struct {
	asks, delegates bool
	clients         []string // whose questions it carries
	witnesses       []string // whose answers it carries
}

// sendHeartbeat returns when that was. No other was sent since then and before it.
func (c *Contacts) sendHeartbeat(e errand, peers ...string) (sent time.Duration) {
	members := c.cfg.Log.Placement().Names()
	c.mu.Lock()
	defer c.mu.Unlock()
	sent = uptime.Now()
	questions := c.known.Questions(e.clients)
	for _, peer := range peers {
		heartbeat := c.known.Heartbeat(peer, members, sent)
		heartbeat.Asks, heartbeat.Delegates = e.asks, e.delegates
		heartbeat.Relayed = questions
		if e.witnesses != nil {
			heartbeat.Relayed = c.known.Answers(peer, e.witnesses)
		}
		c.cfg.Log.TellNow(peer, c.cfg.Topic, heartbeat.Encode())
	}
	return sent
}

func (c *Contacts) sendHeartbeats(ctx context.Context) {
	for running := true; running; running = pause.Beat(ctx, lease.HeartbeatEvery) {
		c.suspensions.last() // So that a query does not wait for one that is long past.
		members := c.cfg.Log.Placement().Names()
		c.mu.Lock()
		sent := uptime.Now()
		var note []byte
		if c.cfg.Notes != nil {
			note = c.cfg.Notes.Note()
		}
		c.cfg.Log.AnnounceEach(c.cfg.Topic, func(peer string) []byte {
			heartbeat := c.known.Heartbeat(peer, members, sent)
			heartbeat.Note = note
			return heartbeat.Encode()
		})
		c.mu.Unlock()
	}
}

// TimeOf returns what time.Now was at a reading of now. That is zero if it is negative, or the wall clock has gained since.
func (c *Contacts) TimeOf(reading time.Duration) time.Time {
	at := time.Now()
	if reading < 0 || reading <= c.suspensions.last() {
		return time.Time{}
	}
	return at.Add(reading - uptime.Of(at))
}

// mayBePaused leaves out the members that have been given up, or revisions would wait for them for good. The caller holds mu.
func (c *Contacts) mayBePaused(all []shardlog.Member) []string {
	names := make([]string, 0, len(all))
	for _, m := range all {
		if givenUp := m.Dead || slices.Contains(c.cfg.Absent, m.Name) && !c.known.HasHeard(m.Name); !m.Joining && !m.Leaving && !givenUp {
			names = append(names, m.Name)
		}
	}
	return names
}

// HearHeartbeats is given this node's own too. What follows from them is worked out once for all that have come together.
func (c *Contacts) HearHeartbeats(all [][]byte) {
	for _, data := range all {
		var heartbeat lease.Heartbeat
		if heartbeat.Decode(data) == nil {
			c.hear(heartbeat)
		}
	}
	c.review()
}

func (c *Contacts) hear(heartbeat lease.Heartbeat) {
	echoed := uptime.Never
	if heartbeat.From != c.cfg.Name {
		c.mu.Lock()
		echoed = c.known.Hear(heartbeat, uptime.Now())
		c.mu.Unlock()
	}
	if heartbeat.Asks {
		c.sendHeartbeat(errand{}, heartbeat.From)
	}
	if heartbeat.Delegates {
		c.echoes.addClient(heartbeat.From)
	}
	if len(heartbeat.Note) > 0 && c.cfg.Notes != nil {
		c.cfg.Notes.HearNote(heartbeat.From, heartbeat.Note, c.TimeOf(echoed))
	}
}

// review publishes this node's spans, and ends the leases of others.
func (c *Contacts) review() {
	// Others may not know yet of a member that is joining, and may already have forgotten one that is leaving.
	all := c.cfg.Log.Members()
	members := make([]string, 0, len(all))
	settled := make([]string, 0, len(all))
	for _, m := range all {
		members = append(members, m.Name)
		if !m.Joining && !m.Leaving {
			settled = append(settled, m.Name)
		}
	}
	revoked := map[string]time.Duration{}
	c.mu.Lock()
	c.lapsed.Store(int64(c.known.Lapsed(c.mayBePaused(all))))
	spans := c.known.Spans(settled)
	before := c.spans.Swap(&spans)
	c.known.Revoked(members, uptime.Now(), func(name string, through time.Duration) { revoked[name] = through })
	c.mu.Unlock()
	c.changed.Raise()
	if spans.Echoed() != before.Echoed() {
		c.echoes.came.Raise()
	}
	for name, through := range revoked {
		c.cfg.Revoke(name, through)
	}
}
