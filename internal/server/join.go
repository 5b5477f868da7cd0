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
	"strings"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/server/api"
	"vouch/internal/wire/format"
)

// joinTimeout is how long a new server tries to reach its cluster.
const joinTimeout = time.Minute

// Join makes this server, the only one of cfg.Members, a member of the cluster at any of the
// addresses. The ticket is kept in its folder, so later starts ask nobody.
func Join(ctx context.Context, cfg Config, addresses []string, log *slog.Logger) (reply api.JoinReply, err error) {
	if cfg, err = cfg.complete(); err != nil {
		return reply, err
	}
	self := cfg.Members[0]
	host, _, _ := net.SplitHostPort(self.Addr)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return reply, fmt.Errorf("the other servers cannot reach this one at %s; say where with --advertise", self.Addr)
	}
	joiner := api.Joiner{Format: format.Newest(), Name: self.Name}
	if joiner.LogAddr, err = logAddr(self.Addr); err != nil {
		return reply, err
	}
	path := filepath.Join(cfg.Dir, "joined.json")
	if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		if err = cmp.Or(err, json.Unmarshal(text, &reply)); err != nil {
			return reply, fmt.Errorf("cannot read %s (%w); empty the folder, and the server will be refilled", path, err)
		}
		if m := reply.Placement.Member(joiner.Name); m == nil || m.Addr != joiner.LogAddr {
			return reply, fmt.Errorf("%s joined under another name or address; restore those, or choose an empty --dir and a new --name", cfg.Dir)
		}
		return reply, nil
	}
	if _, err := os.Stat(cfg.identityFile()); err == nil {
		return reply, fmt.Errorf("%s holds a server that did not join; start it without --join, or choose an empty --dir", cfg.Dir)
	}
	if err := cmp.Or(cfg.Port.Credentials.CheckMember(host), os.MkdirAll(cfg.Dir, 0o755)); err != nil {
		return reply, err
	}
	if reply, err = cfg.applyTo(ctx, addresses, joiner, log); err != nil {
		return reply, err
	}
	return reply, writeJSON(path, reply)
}

// applyTo asks each address in turn, until one admits or refuses the joiner.
func (c Config) applyTo(ctx context.Context, addresses []string, joiner api.Joiner, log *slog.Logger) (api.JoinReply, error) {
	client := c.Port.Credentials.Client()
	client.Timeout = joinTimeout / 6
	defer client.CloseIdleConnections()
	for i, deadline := 0, time.Now().Add(joinTimeout); ; i++ {
		url := strings.TrimSuffix(addresses[i%len(addresses)], "/")
		if !strings.Contains(url, "://") {
			url = c.Port.Credentials.Scheme() + url
		}
		reply, final, err := apply(ctx, client, url, joiner)
		if err == nil {
			return reply, nil
		}
		if final || time.Now().After(deadline) || !pause.For(ctx, time.Second) {
			return reply, fmt.Errorf("cannot join through %s: %w", url, err)
		}
		log.Warn("cannot join the cluster; still trying; check --join, --credentials and the network", "through", url, "err", err)
	}
}

func apply(ctx context.Context, client *http.Client, url string, joiner api.Joiner) (reply api.JoinReply, final bool, err error) {
	body, _ := json.Marshal(joiner) // Strings cannot fail.
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url+api.JoinPath, bytes.NewReader(body))
	if err != nil {
		return reply, true, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return reply, false, err
	}
	defer resp.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(resp.Body, 1<<20))
	if resp.StatusCode == http.StatusOK {
		return reply, false, decoder.Decode(&reply)
	}
	var failure struct{ Error string }
	_ = decoder.Decode(&failure) // The status will do.
	return reply, resp.StatusCode < 500, errors.New(cmp.Or(failure.Error, resp.Status))
}
