package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"vouch/internal/durable"
	"vouch/internal/log/placement"
	"vouch/internal/sched/pause"
	"vouch/internal/server/api/clusterapi"
	"vouch/internal/wire/format"
)

const (
	// joinTimeout is how long a new server tries to reach its cluster.
	joinTimeout = time.Minute
	// refreshTimeout is how long one that has joined waits for the founders' flags, at each start.
	refreshTimeout = time.Second
)

// errNoRoute is how a server of the version before answers a request for its terms.
var errNoRoute = errors.New("it does not know the request")

// Join makes this server a member of the cluster at any of the addresses, and returns its configuration as one.
// inherit gives it the cluster's flags. The ticket is kept in its folder, so later starts need nobody.
func Join(ctx context.Context, cfg Config, addresses []string, inherit func(flags []string) (Config, error), log *slog.Logger) (_ Config, err error) {
	if cfg, err = cfg.complete(); err != nil {
		return cfg, err
	}
	self := cfg.memberOf(placement.Member{Name: cfg.Name})
	host, _, _ := net.SplitHostPort(self.Addr)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return cfg, fmt.Errorf("the other servers cannot reach this one at %s; say where with --advertise", self.Addr)
	}
	j := joining{cfg: cfg, joiner: clusterapi.Joiner{Format: format.Current, OldestLive: format.OldestLive, Name: self.Name, Zone: cfg.Zone}, addresses: addresses, inherit: inherit, log: log}
	if j.joiner.LogAddr, err = logAddr(self.Addr); err != nil {
		return cfg, err
	}
	j.client = cfg.Port.Credentials.Client()
	j.client.Timeout = joinTimeout / 6
	defer j.client.CloseIdleConnections()

	var ticket clusterapi.JoinReply
	switch err = readJSON(j.path(), &ticket); {
	case err != nil:
		ticket, err = j.apply(ctx, err)
	case !j.hasJoined(ticket):
		err = fmt.Errorf("%s joined under another name or address; restore those, or choose an empty --dir and a new --name", cfg.Dir)
	default:
		ticket = j.refresh(ctx, ticket)
	}
	if err != nil {
		return cfg, err
	}
	return j.under(ticket)
}

// A joining is a server's way into its cluster.
type joining struct {
	cfg       Config
	joiner    clusterapi.Joiner
	addresses []string
	inherit   func(flags []string) (Config, error)
	client    *http.Client
	log       *slog.Logger
}

func (j joining) path() string { return filepath.Join(j.cfg.Dir, "joined.json") }

func (j joining) hasJoined(ticket clusterapi.JoinReply) bool {
	m := ticket.Placement.Member(j.joiner.Name)
	return m != nil && m.Addr == j.joiner.LogAddr
}

// under returns the configuration that a ticket would give the server, and what would keep it from starting with that.
func (j joining) under(ticket clusterapi.JoinReply) (Config, error) {
	cfg, err := j.inherit(ticket.Flags)
	if err != nil {
		return cfg, err
	}
	cfg.Joined = &ticket.Placement
	if _, err := cfg.complete(); err != nil {
		return cfg, fmt.Errorf("with the cluster's flags, %w; correct that on this machine, or give it the flag itself", err)
	}
	return cfg, agree(cfg.Settings, cmp.Or(ticket.Settings, cfg.Settings), "the cluster")
}

// apply gets a ticket, where the folder has none that can be read. A member that is down keeps the cluster
// from settling, so all that could stop the server is checked before it is admitted.
func (j joining) apply(ctx context.Context, unread error) (ticket clusterapi.JoinReply, err error) {
	if err := durable.MkdirAll(j.cfg.Dir, 0o755); err != nil {
		return ticket, fmt.Errorf("cannot use --dir: %w", err)
	}
	if err := j.checkMachine(); err != nil {
		return ticket, err
	}
	terms, err := j.insist(ctx, http.MethodGet)
	if err == nil {
		_, err = j.under(terms)
	}
	if err != nil && !errors.Is(err, errNoRoute) {
		return ticket, err
	}
	if !errors.Is(unread, fs.ErrNotExist) {
		j.log.Warn("the file with this server's membership cannot be read, and is fetched anew; check the disk", "file", j.path(), "err", unread)
	} else if _, err := os.Stat(j.cfg.identityFile()); err == nil && !(j.hasJoined(terms) && terms.Placement.Member(j.joiner.Name).Late) {
		return ticket, fmt.Errorf("%s holds a server that did not join; start it without --join, or choose an empty --dir", j.cfg.Dir)
	}
	if ticket, err = j.insist(ctx, http.MethodPost); err != nil {
		return ticket, err
	}
	return ticket, writeJSON(j.path(), ticket)
}

// checkMachine tries the server's certificate, its folder and its ports.
func (j joining) checkMachine() error {
	host, _, _ := net.SplitHostPort(j.joiner.LogAddr)
	if err := j.cfg.Port.Credentials.CheckMember(host); err != nil {
		return err
	}
	trial := j.path() + ".new"
	if err := cmp.Or(os.WriteFile(trial, []byte("{}"), 0o600), os.Remove(trial)); err != nil {
		return fmt.Errorf("cannot write to --dir: %w", err)
	}
	logs, err := logAddr(j.cfg.Listen)
	if err != nil {
		return err
	}
	for _, addr := range []string{j.cfg.Listen, logs} {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return fmt.Errorf("%w; stop what uses the address, or choose another --listen", err)
		}
		listener.Close()
	}
	return nil
}

// refresh puts the flags that a founder has now into the ticket, so that a rolling restart changes them on this server too.
// It keeps the old ones if no founder answers, or if the server could not start with the new.
func (j joining) refresh(ctx context.Context, ticket clusterapi.JoinReply) clusterapi.JoinReply {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	addresses := slices.Clone(j.addresses)
	for _, m := range ticket.Placement.Members {
		if !m.Late {
			addresses = append(addresses, j.cfg.memberOf(m).Addr)
		}
	}
	replies := make([]clusterapi.JoinReply, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { replies[i], _, _ = j.ask(ctx, http.MethodGet, j.urlOf(address)) })
	}
	asking.Wait()
	i := slices.IndexFunc(replies, func(r clusterapi.JoinReply) bool { return r.Founder && j.hasJoined(r) })
	if i < 0 || slices.Equal(replies[i].Flags, ticket.Flags) {
		return ticket
	}
	fresh := ticket
	fresh.Flags = replies[i].Flags
	_, err := j.under(fresh)
	if err == nil {
		err = writeJSON(j.path(), fresh)
	}
	if err != nil {
		j.log.Warn("cannot take the flags that the founders have now, and keeping the old ones; correct that, and restart this server", "err", err)
		return ticket
	}
	j.log.Info("the founders' flags have changed, and this server takes them", "from", addresses[i])
	return fresh
}

func (j joining) urlOf(address string) string {
	address = strings.TrimSuffix(address, "/")
	if strings.Contains(address, "://") {
		return address
	}
	return j.cfg.Port.Credentials.Scheme() + address
}

// insist asks each address in turn, until one answers or refuses.
func (j joining) insist(ctx context.Context, method string) (clusterapi.JoinReply, error) {
	for i, deadline := 0, time.Now().Add(joinTimeout); ; i++ {
		url := j.urlOf(j.addresses[i%len(j.addresses)])
		reply, final, err := j.ask(ctx, method, url)
		if err == nil {
			return reply, nil
		}
		if final || time.Now().After(deadline) || !pause.For(ctx, time.Second) {
			return reply, fmt.Errorf("cannot join through %s: %w", url, err)
		}
		j.log.Warn("cannot join the cluster; still trying; check --join, --credentials and the network", "through", url, "err", err)
	}
}

func (j joining) ask(ctx context.Context, method, url string) (reply clusterapi.JoinReply, final bool, err error) {
	var body []byte
	if method == http.MethodPost {
		body, _ = json.Marshal(j.joiner) // Strings cannot fail.
	}
	req, err := http.NewRequestWithContext(ctx, method, url+clusterapi.JoinPath, bytes.NewReader(body))
	if err != nil {
		return reply, true, err
	}
	resp, err := j.client.Do(req)
	if err != nil {
		return reply, false, err
	}
	defer resp.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(resp.Body, 1<<20))
	switch {
	case resp.StatusCode == http.StatusOK:
		err = decoder.Decode(&reply)
		return reply, false, err
	case method == http.MethodGet && (resp.StatusCode == http.StatusNotFound || resp.StatusCode == http.StatusMethodNotAllowed):
		return reply, true, errNoRoute
	}
	var failure struct{ Error string }
	_ = decoder.Decode(&failure) // The status will do.
	return reply, resp.StatusCode < 500, errors.New(cmp.Or(failure.Error, resp.Status))
}
