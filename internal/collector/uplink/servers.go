package uplink

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// refreshEvery is about how often the list of servers is fetched again, and ownersEvery at first while a starting cluster has yet to say who owns what.
const refreshEvery, ownersEvery = 2 * time.Minute, 5 * time.Second

type server struct {
	url                  string
	lastReply            atomic.Pointer[time.Time]
	lastProbe, lastReady atomic.Pointer[time.Time] // when one was sent, and when it said yes to one
	receipt              atomic.Value              // the last string that it gave
}

func (s *server) heard() { s.lastReply.Store(new(time.Now())) }

func (s *server) silence() time.Duration { return since(&s.lastReply) }

// since is as long as can be for what has never happened.
func since(event *atomic.Pointer[time.Time]) time.Duration {
	if last := event.Load(); last != nil {
		return time.Since(*last)
	}
	return time.Duration(1<<63 - 1)
}

// servers lists the configured and the learned servers in an order of this process's own, so that
// a fleet spreads evenly over them, and over the survivors when one fails. Those that hold its first
// producer's shard come first: any other would have to pass its batches on.
type servers struct {
	seeds []string

	mu        sync.Mutex // guards the rest
	list      []*server  // replaced, never modified
	members   int        // how many, from the first, the cluster has named
	holders   int        // how many, from the first, hold the shard of the first producer
	preferred *server
	owners    [][]string // by shard; the first is the one that gathers its writes
	producer  *string
}

func newServers(seeds []string) *servers {
	s := &servers{seeds: seeds}
	s.learn(nil, nil)
	return s
}

// learn replaces the learned servers. Those that stay keep their order. A seed that is not among them
// has been drained, or is another name for one of them, so it comes last.
func (s *servers) learn(urls []string, owners [][]string) {
	members := trimmed(urls)
	seeds := trimmed(s.seeds)
	s.mu.Lock()
	defer s.mu.Unlock()
	list := slices.DeleteFunc(slices.Clone(s.list[:s.members]), func(old *server) bool { return !slices.Contains(members, old.url) })
	add := func(urls []string, from int) {
		for _, url := range urls {
			if is := func(o *server) bool { return o.url == url }; !slices.ContainsFunc(list, is) {
				added := &server{url: url}
				if i := slices.IndexFunc(s.list, is); i >= 0 {
					added = s.list[i]
				}
				list = slices.Insert(list, from+rand.IntN(len(list)-from+1), added)
			}
		}
	}
	add(members, 0)
	s.members = len(list)
	add(seeds, s.members)
	s.list = list
	if len(owners) > 0 { // A server that is starting does not know them.
		s.owners = owners
	}
	s.arrange()
}

func trimmed(urls []string) (bare []string) {
	for _, url := range urls {
		bare = append(bare, strings.TrimRight(url, "/"))
	}
	return bare
}

// serve names a producer that this process sends for.
func (s *servers) serve(producer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.list[0]
	if s.producer == nil {
		s.producer = new(producer)
		s.arrange()
		if s.list[0] != own {
			s.preferred = s.list[0]
		}
	}
}

// holdAlso reports whether a producer's shard has the same owners as that of the first, or nobody's are known.
func (s *servers) holdAlso(producer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.owners) == 0 {
		return true
	}
	ours, theirs := s.owners[batch.ShardOf(*s.producer, len(s.owners))], s.owners[batch.ShardOf(producer, len(s.owners))]
	return hasAll(ours, theirs)
}

func hasAll(ours, theirs []string) bool {
	return !slices.ContainsFunc(theirs, func(url string) bool { return !slices.Contains(ours, url) })
}

// shards counts them, and reports whether all have the same owners, as far as is known.
func (s *servers) shards() (n int, sameOwners bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	differs := func(owners []string) bool { return !hasAll(s.owners[0], owners) || !hasAll(owners, s.owners[0]) }
	return len(s.owners), !slices.ContainsFunc(s.owners, differs)
}

func (s *servers) knowOwners() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.owners) > 0
}

// forProducer returns the same servers, with those of another producer first.
func (s *servers) forProducer(producer string) *servers {
	s.mu.Lock()
	defer s.mu.Unlock()
	other := &servers{seeds: s.seeds, list: s.list, members: s.members, owners: s.owners, producer: &producer}
	other.arrange()
	return other
}

func (s *servers) arrange() {
	s.holders = 0
	if s.producer == nil || len(s.owners) == 0 {
		return
	}
	owners := s.owners[batch.ShardOf(*s.producer, len(s.owners))]
	rank := func(o *server) int {
		if i := slices.Index(owners, o.url); i >= 0 {
			return min(i, 1)
		}
		return 2
	}
	s.list = slices.Clone(s.list)
	slices.SortStableFunc(s.list[:s.members], func(a, b *server) int { return rank(a) - rank(b) })
	for s.holders < s.members && rank(s.list[s.holders]) < 2 {
		s.holders++
	}
}

func (s *servers) prefer(answered *server) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.preferred = answered
}

func (s *servers) own() *server {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list[0]
}

func (s *servers) hasFailedOver() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Index(s.list, s.preferred) > 0
}

// fromOwn lists this process's own server, and then the rest from the preferred one.
func (s *servers) fromOwn() []*server {
	own := s.own()
	return append([]*server{own}, slices.DeleteFunc(s.fromPreferred(), func(o *server) bool { return o == own })...)
}

func (s *servers) fromPreferred() []*server {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := max(0, slices.Index(s.list, s.preferred))
	return slices.Concat(s.list[i:], s.list[:i])
}

// holdersFirst is fromPreferred, but from one that holds the shard it goes on to the others that do. A server
// that must relay is no help when they are merely slow, and a fleet that drifted to those would double its load.
func (s *servers) holdersFirst() []*server {
	s.mu.Lock()
	i := max(0, slices.Index(s.list, s.preferred))
	list := s.list
	n := s.holders
	s.mu.Unlock()
	if i >= n {
		n = len(list)
	}
	return slices.Concat(list[i:n], list[:i], list[n:])
}

// label is the cluster's producer label, which never changes.
type label struct {
	known chan struct{} // closed once name is set
	name  string
}

// Servers returns the URLs of the cluster's members, as last learned, and then those of the other seeds.
func (u *Uplink) Servers() (urls []string, members int) {
	u.servers.mu.Lock()
	defer u.servers.mu.Unlock()
	for _, s := range u.servers.list {
		urls = append(urls, s.url)
	}
	return urls, u.servers.members
}

// Connected is closed once a server has described the cluster, and told its time.
func (u *Uplink) Connected() <-chan struct{} { return u.label.known }

// ProducerLabel returns the cluster's producer label, or "" until Connected.
func (u *Uplink) ProducerLabel() string {
	select {
	case <-u.label.known:
		return u.label.name
	default:
		return ""
	}
}

// Founded is format.Founded of the cluster, or -1 until some server has told its history.
func (u *Uplink) Founded() int {
	history, known := u.history.Load().(string)
	if !known {
		return -1
	}
	name, _, _ := strings.Cut(history, "/")
	return format.Founded(name)
}

// Retention is how long the cluster keeps samples, once Connected. It is 0 for ever.
func (u *Uplink) Retention() time.Duration { return time.Duration(u.retention.Load()) }

// History names the line of the cluster's log, once Connected. A restore, a recovery or a new cluster has another.
func (u *Uplink) History() string {
	history, _ := u.history.Load().(string)
	return history
}

// ProducersPerServer is about how many producers share this collector's server, or 0 if that is not known.
func (u *Uplink) ProducersPerServer() int { return int(u.producersPerServer.Load()) }

// discover asks this process's own server first. That takes each collector back to it after a
// failover, at a moment of its own; otherwise a rolling restart would leave them all on the same one.
func (r *route) discover(ctx context.Context) {
	forOwners := Backoff{First: ownersEvery, Limit: refreshEvery / 4}
	for backoff := (Backoff{First: 100 * time.Millisecond, Limit: 2 * time.Second}); ctx.Err() == nil; {
		own := r.servers.own()
		var described atomic.Bool
		describe := func() error {
			return r.exchange(ctx, r.servers.fromOwn(), request{path: clusterPath, hedgeDelay: silentAfter}, func(reply []byte) error {
				described.Store(true)
				return r.learn(ctx, reply)
			})
		}
		_, err := r.allegiance.get()
		lost := err != nil
		if !lost {
			err = describe()
			lost = err != nil && r.allegiance.inDoubt()
		}
		if lost && r.callRoll(ctx) {
			err = describe()
		}
		if newOwn := r.servers.own(); newOwn != own {
			r.servers.prefer(newOwn) // Else a whole fleet would stay with the seeds that told it of the rest.
		}
		if r.label.name != "" && r.ProducerLabel() == "" {
			close(r.label.known) // Not sooner, or the first batch could go to the seed, which would then stay preferred.
		}
		starting := err != nil && described.Load() && (!r.servers.knowOwners() || r.Founded() < 0)
		if r.ProducerLabel() != "" && starting { // Until the owners are known, most batches have to be passed on.
			pause.For(ctx, forOwners.Next())
			continue
		} else if r.ProducerLabel() != "" { // From now on it is the batches that find out who is up.
			r.awaitRefresh(ctx)
			continue
		}
		if !backoff.Failing() && ctx.Err() == nil {
			r.logger.Warn("cannot reach the cluster; still trying; check --servers, --credentials and the network", "err", err)
		}
		pause.For(ctx, backoff.Next())
	}
}

// awaitRefresh returns early if the servers have changed. Collectors hear of that with their verdicts, and so not all at once.
func (r *route) awaitRefresh(ctx context.Context) {
	pause.For(ctx, Jitter(time.Second))
	pause.Until(ctx, r.outdated, Jitter(refreshEvery))
}

func (r *route) hearTurnover(header string) {
	if header == "" {
		return
	}
	if turnover, _ := strconv.ParseInt(header, 10, 64); turnover > r.turnover.Load() {
		pause.Nudge(r.outdated)
	}
}

func (r *route) learn(ctx context.Context, reply []byte) error {
	var cluster struct {
		ProducerLabel string         `json:"producer_label"`
		Servers       []string       `json:"servers"`
		Owners        [][]int        `json:"owners"`
		Turnover      int64          `json:"turnover"`
		Retention     apiv1.Duration `json:"retention"`
		History       string         `json:"history"`
		Serving       bool           `json:"serving"`
		Producers     int64          `json:"producers"`
		Clock         clock.Reading  `json:"clock"`
	}
	if err := json.Unmarshal(reply, &cluster); err != nil {
		return err
	}
	if cluster.ProducerLabel == "" {
		return errors.New("it names no producer label; is it a Vouch server?")
	}
	owners := make([][]string, len(cluster.Owners))
	for shard, places := range cluster.Owners {
		for _, i := range places {
			if i >= 0 && i < len(cluster.Servers) {
				owners[shard] = append(owners[shard], cluster.Servers[i])
			}
		}
	}
	// A server that is starting knows little. What another has said still holds.
	hasHistory := strings.Trim(cluster.History, "/") != ""
	if hasHistory {
		r.keepMembers(cluster.Servers)
	}
	if hasHistory || cluster.Serving {
		r.history.Store(cluster.History)
	}
	if cluster.Serving {
		r.retention.Store(int64(cluster.Retention))
	}
	r.servers.learn(cluster.Servers, owners)
	r.turnover.Store(cluster.Turnover)
	if cluster.Clock.Doubt { // Nothing may be sent before its timestamps have been checked.
		return errors.New("it does not know the time")
	} else if cluster.Clock.Wall != 0 && r.clock.Unconfirmed() && !r.pollTime(ctx) {
		return errors.New("it has told no time, or one that differs from this host's and that too few servers have confirmed")
	}
	if r.ProducerLabel() == "" {
		r.label.name = cluster.ProducerLabel
	}
	if !cluster.Serving {
		return errors.New("it is not taking batches")
	}
	// A server that has just come back has seen few producers, and is about to get its share.
	r.producersPerServer.Store(max(cluster.Producers, r.producersPerServer.Load()*3/4))
	return nil
}
