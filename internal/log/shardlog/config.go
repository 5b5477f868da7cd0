package shardlog

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"vouch/internal/log/shardlog/layout"
)

// Member is one server of the cluster.
type Member = layout.Member

// Config describes one member's part of the log. The streams must be the same
// on all members, and so must the Members of those that found a cluster.
type Config struct {
	Name   string
	Dir    string
	Listen string // host:port for replication; the guard takes the port 50 above it. Default: the member's Addr.
	// Members includes this one. With one or none, the log is alone and listens nowhere.
	// Once the cluster has changed, they are a way to find it, and their addresses override its own.
	Members []Member
	// Joined is what Join returned, for a member that did not found the cluster.
	Joined *layout.Layout
	// OnLayout, if set, is told of the first layout and each newer one, from early in Open. It must not block.
	OnLayout func(layout.Layout)
	// Bases, for a cluster that begins with a backup, is the position that each stream follows on from.
	Bases map[string]uint64
	// Cluster is the one that the backup was made of, if it says. A cluster that is founded without it gets a new name.
	Cluster string
	Streams []string
	Light   []string    // Those of Streams that are too small to count in the balance.
	TLS     *tls.Config // Optional. Both sides of every connection must then show a trusted certificate.
	Logger  *slog.Logger

	// UnsafeNoSync acknowledges without fsync. It is the control of the
	// power-loss tests, and does lose data.
	UnsafeNoSync bool
	// ForceJoin starts this member without the guard's consent. It is for an
	// operator who has lost most disks and accepts losing what only they held.
	// Set it for one start only, with the surviving members running.
	ForceJoin bool
}

// complete checks the configuration and fills in its defaults.
func (c Config) complete() (Config, error) {
	if c.Name == "" || c.Dir == "" {
		return c, errors.New("the log needs a member name and a directory")
	}
	if len(c.Streams) == 0 {
		return c, errors.New("the log needs at least one stream")
	}
	for _, s := range c.Streams {
		if s == "" || s == layoutStream || strings.ContainsAny(s, ".*>/\\ \t\r\n") {
			return c, fmt.Errorf("stream name %q is invalid; use letters, digits, - and _", s)
		}
	}
	if len(c.Members) == 0 {
		c.Members = []Member{{Name: c.Name}}
	}
	if len(slices.DeleteFunc(slices.Clone(c.Members), c.isSelf)) != len(c.Members)-1 {
		return c, fmt.Errorf("the members must include %q exactly once", c.Name)
	}
	if !c.alone() {
		c.Streams, c.Light = append(slices.Clip(c.Streams), layoutStream), append(slices.Clip(c.Light), layoutStream)
	}
	if c.Listen == "" {
		c.Listen = c.self().Addr
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.TLS != nil {
		c.TLS = c.TLS.Clone()
		c.TLS.ClientAuth = tls.RequireAndVerifyClientCert
		if c.TLS.ClientCAs == nil {
			c.TLS.ClientCAs = c.TLS.RootCAs
		}
		if c.TLS.RootCAs == nil {
			c.TLS.RootCAs = c.TLS.ClientCAs
		}
		if c.TLS.RootCAs == nil {
			return c, errors.New("the log's TLS settings name no authority; set the cluster's own, or any public certificate could join")
		}
	}
	return c, nil
}

func (c Config) isSelf(m Member) bool { return m.Name == c.Name }

func (c Config) self() Member { return c.Members[slices.IndexFunc(c.Members, c.isSelf)] }

func (c Config) alone() bool { return len(c.Members) == 1 && c.Joined == nil }

func (c Config) firstLayout() layout.Layout {
	if c.Joined != nil {
		return *c.Joined
	}
	return layout.First(c.Members, c.Streams, c.Light)
}

// addrOf says where this member reaches another.
func (c Config) addrOf(m Member) string {
	if i := slices.IndexFunc(c.Members, func(given Member) bool { return given.Name == m.Name }); i >= 0 {
		return c.Members[i].Addr
	}
	return m.Addr
}
