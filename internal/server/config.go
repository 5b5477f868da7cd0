package server

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"vouch/internal/log/placement"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/roster"
	"vouch/internal/ruler"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/memory"
	"vouch/internal/storage/backup/place"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/store"
	"vouch/internal/storage/store/retention"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
)

const (
	// logPorts is how far above a server's port its log listens.
	logPorts  = 200
	maxShards = 256
)

// Config describes one server.
type Config struct {
	Name    string
	Release string // of this build
	Zone    string // empty if it is not given
	Dir     string
	Listen  string   // host:port; by default this member's address
	Members []Member // all servers, this one included; none if it is alone
	// Joined comes from the ticket of a server that did not found its cluster. Members is then itself, and any addresses that override the cluster's.
	Joined *placement.Map
	Flags  []string // the Tuning as it was given, for servers that join through this one
	Own    []string // the part of Flags that is from its own command line
	Port   access.Port
	// Reload has the rule files read again.
	Reload <-chan os.Signal
	// Restore is the folder or URL of the backup that a new cluster begins with.
	Restore string
	// ForceJoin is this server's consent to a recovery, in place of an operator's command.
	ForceJoin bool
	// TrustVolume is the operator's word that Dir is never rolled back to a snapshot.
	TrustVolume bool
	// UnsafeNoSync is the control of power-loss tests. It loses data.
	UnsafeNoSync bool
	Tuning

	cores int // at the start, since long queries add threads
}

// Tuning is what an operator gives all of a cluster's servers alike.
type Tuning struct {
	apiv1.Settings
	Limits         roster.Limits
	Defaults       query.Options
	QueryTimeout   time.Duration
	LearnAfter     time.Duration
	SlowQuery      time.Duration
	ReplaceAfter   time.Duration
	Retention      time.Duration
	RetentionBytes int64
	ObjectStore    ObjectStore
	ScrubRate      int64
	Memory         memory.Size // zero for what is available
	Exact          exact.Config
	PlanBudget     slabs.Budget
	BarrierReads   bool
	Alerting       ruler.Settings
}

// ObjectStore says which days move to a bucket. None does if Location is empty.
type ObjectStore struct {
	Location       string
	Local, Grace   time.Duration
	WithoutStandby bool
}

// Defaults are those of the public interface.
func Defaults() Tuning {
	return Tuning{
		Settings: apiv1.Settings{ProducerLabel: "instance", Shards: 8},
		Limits:   roster.DefaultLimits(), Defaults: query.Defaults(), PlanBudget: slabs.DefaultBudget(),
		QueryTimeout: 2 * time.Minute, LearnAfter: control.DefaultLearnAfter, SlowQuery: time.Second, Retention: 15 * 24 * time.Hour, ScrubRate: store.DefaultScrubRate,
		ReplaceAfter: 30 * time.Minute, ObjectStore: ObjectStore{Local: 32 * 24 * time.Hour, Grace: 7 * 24 * time.Hour},
	}
}

// limits adds to Limits what follows from other flags. A quarter of the usual staleness is left for a
// slow sender's jitter, and for an instant moving back to a step.
func (t Tuning) limits() roster.Limits {
	l := t.Limits
	l.Wait = t.Defaults.MaxStaleness * 3 / 4
	return l
}

// Check names the first flag whose value makes no sense.
func (t Tuning) Check() error {
	b, byLabel := t.PlanBudget, t.Limits.CheckByLabel()
	bucket, hasNoBucket := t.ObjectStore, t.ObjectStore.Location == ""
	share := func(v float64) bool { return v >= 0 && v <= 1 }
	for _, rule := range []struct {
		ok   bool
		text string
	}{
		{t.Shards >= 1 && t.Shards <= maxShards, fmt.Sprintf("--shards must be from 1 to %d", maxShards)},
		{model.UTF8Validation.IsValidLabelName(t.ProducerLabel) && !strings.HasPrefix(t.ProducerLabel, "__"),
			"--producer-label must be a label's name, such as instance"},
		{t.Limits.Overdue > 0, "--overdue must be more than 0"},
		{t.Limits.Down >= t.Limits.Overdue, "--down-after must be at least --overdue"},
		{t.Limits.Retire >= t.Limits.Down, "--retire-after must be at least --down-after"},
		{t.Limits.Members.Check() == nil, fmt.Sprint("--member-labels: ", t.Limits.Members.Check())},
		{t.Limits.Hosts.Check() == nil, fmt.Sprint("--host-labels: ", t.Limits.Hosts.Check())},
		{t.Limits.Late > 0, "--max-late must be more than 0"},
		{t.Limits.MaxLabelBytes > 0, "--max-label-bytes must be more than 0"},
		{byLabel == nil, fmt.Sprint("--absence-for ", byLabel)},
		{t.Limits.MaxSeries > 0, "--max-series must be more than 0"},
		{t.Retention == 0 || t.Retention >= t.Limits.Late, "--retention must be at least --max-late, or 0 to keep everything"},
		{place.Check(bucket.Location) == nil, fmt.Sprint("--object-store: ", place.Check(bucket.Location))},
		{hasNoBucket || place.IsURL(bucket.Location) || filepath.IsAbs(bucket.Location), "--object-store must be s3://BUCKET/PATH, or the whole path of a folder that all servers share"},
		{hasNoBucket || t.Retention == 0 || t.Retention > bucket.Local, "with --object-store, --retention must be longer than --local-retention, or no day would move; give one such as 400d"},
		{hasNoBucket || bucket.Local >= max(t.Limits.Late, roster.LeastKept), "--local-retention must be at least --max-late, and 2h"},
		{hasNoBucket || t.RetentionBytes == 0, "--retention-bytes would drop days before they have moved, so it does not go with --object-store; lower --local-retention instead"},
		{bucket.Grace >= time.Second, "--object-store-grace must be at least 1s"},
		{t.Memory == 0 || t.Memory >= memory.Least, "--memory must be at least " + memory.Least.String()},
		{t.ScrubRate > 0, "--scrub-rate must be above 0"},
		{t.RetentionBytes >= 0, "--retention-bytes must be 0 or more"},
		{t.Defaults.MaxError >= 0, "--max-error must be 0 or more"},
		{share(t.Defaults.MinConfidence), "--min-confidence must be from 0 to 1"},
		{share(t.Defaults.MinCoverage), "--min-coverage must be from 0 to 1"},
		{t.ReplaceAfter >= 0, "--replace-after must be 0 or more"},
		{t.QueryTimeout > 0, "--query-timeout must be more than 0"},
		{t.Exact.Slots >= 0 && t.Exact.Samples >= 0 && t.Exact.Queue >= 0, "the --exact flags must be 0 or more"},
		{min(int64(b.ProducerSeries), b.ProducerSamples, int64(b.CollectorSeries), b.ViewBytes) > 0, "the --plan flags must be more than 0"},
		{b.ShardBytes >= b.ViewBytes, "--plan-shard-bytes must be at least --plan-view-bytes"},
	} {
		if !rule.ok {
			return errors.New(rule.text)
		}
	}
	return nil
}

// A Member is one server, as the others reach it.
type Member struct {
	Name string
	Addr string // host:port of its HTTP API
}

// ParseMember reads name=host:port.
func ParseMember(text string) (Member, error) {
	name, addr, _ := strings.Cut(text, "=")
	if _, err := logAddr(addr); err != nil || name == "" {
		return Member{}, fmt.Errorf("member %q is not like server-0=10.0.0.1:9090", text)
	}
	return Member{name, addr}, nil
}

func (c Config) urlOf(m Member) string { return c.Port.Credentials.Scheme() + m.Addr }

// memberOf finds a member's HTTP address. One given in --members comes before the cluster's own word.
func (c Config) memberOf(m placement.Member) Member {
	if i := slices.IndexFunc(c.Members, func(given Member) bool { return given.Name == m.Name }); i >= 0 {
		return c.Members[i]
	}
	host, text, _ := net.SplitHostPort(m.Addr) // The log has checked it.
	port, _ := strconv.Atoi(text)
	return Member{m.Name, net.JoinHostPort(host, strconv.Itoa(port-logPorts))}
}

// originOf says where the value of a flag is from.
func (c Config) originOf(flag string) retention.Origin {
	switch {
	case slices.ContainsFunc(c.Own, func(given string) bool { return strings.HasPrefix(given, flag+"=") }):
		return retention.Given
	case c.Joined != nil:
		return retention.Inherited
	}
	return retention.Defaulted
}

func (c Config) alone() bool { return len(c.Members) == 1 && c.Joined == nil }

func logAddr(addr string) (string, error) {
	host, text, err := net.SplitHostPort(addr)
	port, _ := strconv.Atoi(text)
	if err != nil || port < 1 || port+logPorts > 65535 {
		return "", fmt.Errorf("%q is not a host and a port up to %d, such as 127.0.0.1:9090", addr, 65535-logPorts)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+logPorts)), nil
}

// complete checks the configuration and fills in its defaults.
func (c Config) complete() (Config, error) {
	if c.Dir == "" || c.Name == "" {
		return c, errors.New("a server needs a --dir and a --name")
	}
	if len(c.Members) == 0 {
		if c.Listen == "" {
			c.Listen = "127.0.0.1:9090"
		}
		c.Members = []Member{{c.Name, c.Listen}}
	}
	for i, m := range c.Members {
		if slices.ContainsFunc(c.Members[:i], func(o Member) bool { return o.Name == m.Name || o.Addr == m.Addr }) {
			return c, fmt.Errorf("--members repeats the name or the address of %s=%s", m.Name, m.Addr)
		}
	}
	if len(c.Members) > placement.MaxMembers {
		return c, fmt.Errorf("--members lists %d servers, and a cluster has at most %d", len(c.Members), placement.MaxMembers)
	}
	self := slices.IndexFunc(c.Members, func(m Member) bool { return m.Name == c.Name })
	if self < 0 {
		return c, fmt.Errorf("--members does not include this server's --name, %s", c.Name)
	}
	if c.Listen == "" {
		c.Listen = c.Members[self].Addr
	}
	c.cores = runtime.GOMAXPROCS(0)
	c.Memory = cmp.Or(c.Memory, memory.Available())
	if c.Alerting.ExternalURL == "" {
		c.Alerting.ExternalURL = c.urlOf(c.Members[self])
	}
	host, _, _ := net.SplitHostPort(c.Members[self].Addr)
	if c.alone() {
		host = "" // No other server has to reach it, and it may listen on every address.
	}
	// The log's port is on the same host, so this check covers it too.
	return c, cmp.Or(placement.CheckZone(c.Zone), c.Check(), c.Alerting.Check(), c.Port.Credentials.CheckMember(host), c.Port.Check(c.Listen))
}
