package shardlog

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"

	"vouch/internal/clock"
	"vouch/internal/log/consensus"
	"vouch/internal/log/placement"
	"vouch/internal/wire/format"
)

// Member is one server of the cluster.
type Member = placement.Member

// Config describes one member's part of the log. The streams must be the same
// on all members, and so must the Members of those that found a cluster.
type Config struct {
	Name   string
	Dir    string
	Listen string // host:port for replication. Default: the member's Addr.
	// Members includes this one. With one or none, the log is alone and listens nowhere.
	// Once the cluster has changed, they are a way to find it, and their addresses override its own.
	Members []Member
	// Joined is what Join returned, for a member that did not found the cluster.
	Joined *placement.Map
	// OnPlacement, if set, is told of the first placement and each that follows, from early in Open. It must not block, nor call the Log.
	OnPlacement func(placement.Map)
	// Bases, for a cluster that begins with a backup, is the position that each stream follows on from.
	Bases map[string]uint64
	// Final says that the backup's cluster has taken no samples since.
	Final bool
	// Cluster is the one that the backup was made of, if it says. A cluster that is founded without it gets a new name.
	Cluster string
	Streams []string
	Light   []string     // Those of Streams that are too small to count in the balance.
	TLS     *tls.Config  // Optional. Both sides of every connection must then show a trusted certificate.
	Clock   *clock.Clock // Optional.
	InUse   *format.InUse
	Logger  *slog.Logger

	// Checkpointed are those of Streams whose readers save what they build. A recovery waits to hear of that: see SetCheckpoint.
	Checkpointed []string
	// Dispensable, if set, says whether the cluster is working without this member. Only then does it start on files
	// that the disk gives errors for, and fetch what they hold. Otherwise Open waits for the disk.
	Dispensable func() bool

	// Founding is how several members on empty folders are told to found a cluster. Without it, they only do so with Bases.
	Founding *Founding
	// ConsentToRecovery says that what this member has lost may be given up without a call of Recover. That happens
	// once all the owners of every stream without a majority are in touch, and those that lost their replicas consent.
	ConsentToRecovery bool
	// TrustVolume says that Dir is never rolled back to a snapshot, so that the member can vote at once after a reboot.
	TrustVolume bool
	// UnsafeNoSync acknowledges without fsync, and trusts every disk. It is the control of the fault tests, and does lose data.
	UnsafeNoSync bool
}

// complete checks the configuration and fills in its defaults.
func (c Config) complete() (Config, error) {
	if c.Name == "" || c.Dir == "" {
		return c, errors.New("the log needs a member name and a directory")
	}
	if len(c.Streams) == 0 || slices.Contains(c.Streams, consensus.PlacementStream) {
		return c, fmt.Errorf("the log needs at least one stream, and keeps the name %q for itself", consensus.PlacementStream)
	}
	if len(c.Members) == 0 {
		c.Members = []Member{{Name: c.Name}}
	}
	if len(slices.DeleteFunc(slices.Clone(c.Members), c.isSelf)) != len(c.Members)-1 {
		return c, fmt.Errorf("the members must include %q exactly once", c.Name)
	}
	if !c.alone() {
		c.Streams, c.Light = append(slices.Clip(c.Streams), consensus.PlacementStream), append(slices.Clip(c.Light), consensus.PlacementStream)
		for _, m := range c.Members {
			if err := checkMember(m, c.Members); err != nil {
				return c, err
			}
		}
	}
	c.Listen = cmp.Or(c.Listen, c.self().Addr)
	c.Founding = cmp.Or(c.Founding, new(Founding))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.TLS != nil {
		c.TLS = c.TLS.Clone()
		c.TLS.ClientAuth = tls.RequireAndVerifyClientCert
		c.TLS.ClientCAs, c.TLS.RootCAs = cmp.Or(c.TLS.ClientCAs, c.TLS.RootCAs), cmp.Or(c.TLS.RootCAs, c.TLS.ClientCAs)
		if c.TLS.RootCAs == nil {
			return c, errors.New("the log's TLS settings name no authority; set the cluster's own, or any public certificate could join")
		}
	}
	return c, nil
}

func checkMember(m Member, others []Member) error {
	_, text, err := net.SplitHostPort(m.Addr)
	if port, _ := strconv.ParseUint(text, 10, 16); err != nil || port == 0 || text != strconv.FormatUint(port, 10) {
		return fmt.Errorf("%q is no address for the log; give host:port", m.Addr)
	}
	for _, other := range others {
		if consensus.Confusable(m.Name, other.Name) {
			return fmt.Errorf("the names %q and %q have the same hash; choose another", m.Name, other.Name)
		}
	}
	return nil
}

func (c Config) isSelf(m Member) bool { return m.Name == c.Name }
func (c Config) self() Member         { return c.Members[slices.IndexFunc(c.Members, c.isSelf)] }
func (c Config) alone() bool          { return len(c.Members) == 1 && c.Joined == nil }

func (c Config) firstPlacement() placement.Map {
	if c.Joined != nil {
		return *c.Joined
	}
	return placement.First(c.Members, c.Streams, c.Light)
}

// addrOf says where this member reaches another.
func (c Config) addrOf(m Member) string {
	if i := slices.IndexFunc(c.Members, func(given Member) bool { return given.Name == m.Name }); i >= 0 {
		return c.Members[i].Addr
	}
	return m.Addr
}
