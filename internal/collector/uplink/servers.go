package uplink

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/pause"
)

// refreshEvery is about how often the list of servers is fetched again.
const refreshEvery = 2 * time.Minute

type server struct {
	url       string
	lastReply atomic.Pointer[time.Time]
}

func (s *server) heard() { s.lastReply.Store(new(time.Now())) }

func (s *server) silence() time.Duration {
	if last := s.lastReply.Load(); last != nil {
		return time.Since(*last)
	}
	return time.Duration(1<<63 - 1)
}

// servers lists the configured and the learned servers in an order of this process's own, so that
// a fleet spreads evenly over them, and over the survivors when one fails.
type servers struct {
	seeds []string

	mu        sync.Mutex // guards the rest
	list      []*server  // replaced, never modified
	preferred *server
}

func newServers(seeds []string) *servers {
	s := &servers{seeds: seeds}
	s.learn(nil)
	return s
}

// learn replaces the learned servers. Those that stay keep their order.
func (s *servers) learn(urls []string) {
	urls = slices.Concat(s.seeds, urls)
	for i, url := range urls {
		urls[i] = strings.TrimRight(url, "/")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	list := slices.DeleteFunc(slices.Clone(s.list), func(old *server) bool { return !slices.Contains(urls, old.url) })
	for _, url := range urls {
		if !slices.ContainsFunc(list, func(old *server) bool { return old.url == url }) {
			list = slices.Insert(list, rand.IntN(len(list)+1), &server{url: url})
		}
	}
	s.list = list
}

func (s *servers) prefer(answered *server) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.preferred = answered
}

func (s *servers) fromFirst() []*server {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list
}

func (s *servers) fromPreferred() []*server {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := max(0, slices.Index(s.list, s.preferred))
	return slices.Concat(s.list[i:], s.list[:i])
}

// label is the cluster's producer label, which never changes.
type label struct {
	known chan struct{} // closed once name is set
	name  string
}

// Connected is closed once a server has described the cluster.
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

// discover asks the first server of the list first. That takes each collector back to its own
// server after a failover; otherwise a rolling restart would leave them all on the same one.
func (u *Uplink) discover(ctx context.Context) {
	for backoff := (Backoff{Limit: 2 * time.Second}); ctx.Err() == nil; {
		err := u.exchange(ctx, u.servers.fromFirst(), "/internal/v1/cluster", nil, u.learn)
		if err == nil {
			backoff.Reset()
			pause.For(ctx, Jitter(refreshEvery))
			continue
		}
		if !backoff.Failing() && ctx.Err() == nil {
			u.logger.Warn("cannot reach the cluster; still trying", "err", err)
		}
		pause.For(ctx, backoff.Next())
	}
}

func (u *Uplink) learn(reply []byte) error {
	var cluster struct {
		ProducerLabel string   `json:"producer_label"`
		Servers       []string `json:"servers"`
	}
	if err := json.Unmarshal(reply, &cluster); err != nil {
		return err
	}
	if cluster.ProducerLabel == "" {
		return errors.New("it names no producer label; is it a Vouch server?")
	}
	u.servers.learn(cluster.Servers)
	if u.ProducerLabel() == "" {
		u.label.name = cluster.ProducerLabel
		close(u.label.known)
	}
	return nil
}
