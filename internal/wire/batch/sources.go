package batch

import (
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
)

// IsLoopback reports whether an address, with or without a port, means whichever machine uses it.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	if host == "" || host[0] > ':' { // It is no such IP address, and the attempt to parse it would allocate.
		return host == "localhost"
	}
	ip := net.ParseIP(host)
	return ip.IsLoopback() || ip.IsUnspecified()
}

// A Machine stands for what a sender means by a name like localhost: a host, and a target on it.
type Machine uint64

// MachineOf takes a hash of the target's URL, or 0 if that is not known. It never returns 0.
func MachineOf(host string, target uint64) Machine {
	return Machine((xxhash.Sum64String(host)|1)<<32 | target>>32)
}

// SharesHost reports whether two are on one host.
func (m Machine) SharesHost(other Machine) bool { return m>>32 == other>>32 }

// InfoName is the metric that has an OTLP resource's attributes.
const InfoName = "target_info"

// DefaultReplicaLabels are those of Mimir's guides and of the Prometheus Operator.
var DefaultReplicaLabels = []string{"__replica__", "prometheus_replica"}

// ReplicaLabelHeader has each of a gateway's replica labels, in a request that it passes on.
const ReplicaLabelHeader = "Vouch-Replica-Label"

// ScopeLabel carries a series' Scope from the gateway to the shard. It is never stored.
const ScopeLabel = "__otel_scope__"

// ScopeVersionLabel is among those that Scope.Label adds.
const ScopeVersionLabel = "otel_scope_version"

// A Scope is the library that an OTLP series is from.
type Scope struct {
	Name, Version string
	ID            string // stands for whatever else tells it from others, or is empty
}

const scopeSeparator = "\n"

// NewScope takes a hash of the scope's attributes, or 0 if it has none. Texts that are unfit for a label go into the ID.
func NewScope(name, version string, attributes uint64) Scope {
	const longest = 128
	fit := func(text string) string {
		return strings.ReplaceAll(strings.ToValidUTF8(text[:min(len(text), longest)], ""), scopeSeparator, " ")
	}
	s := Scope{Name: fit(name), Version: fit(version)}
	if s.Name != name || s.Version != version {
		attributes += xxhash.Sum64String(name + "\xff" + version)
	}
	if attributes != 0 {
		s.ID = strconv.FormatUint(attributes>>32, 10)
	}
	return s
}

// String returns the value of ScopeLabel.
func (s Scope) String() string { return s.Name + scopeSeparator + s.Version + scopeSeparator + s.ID }

// CutScope takes ScopeLabel off a series, and reports whether it had that.
func CutScope(series labels.Labels) (s Scope, rest labels.Labels, found bool) {
	text := series.Get(ScopeLabel)
	if text == "" || series.Len() == 1 {
		return s, series, false
	}
	s.Name, text, _ = strings.Cut(text, scopeSeparator)
	s.Version, s.ID, _ = strings.Cut(text, scopeSeparator)
	return s, labels.NewBuilder(series).Del(ScopeLabel).Labels(), true
}

// Label returns a series with the labels that tell it from another scope's. They never leave it as it was.
func (s Scope) Label(series labels.Labels) labels.Labels {
	b := labels.NewBuilder(series)
	add := func(name, value string) {
		for series.Has(name) { // The point's own attribute may be all that tells it from another.
			name += "_"
		}
		b.Set(name, value)
	}
	if s == (Scope{}) {
		s.ID = "0"
	}
	add("otel_scope_name", s.Name)
	add(ScopeVersionLabel, s.Version)
	add("otel_scope_id", s.ID)
	return b.Labels()
}
