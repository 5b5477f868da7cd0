package receive

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// Settings say which labels pushed series get. All of a cluster's gateways must have the same.
type Settings struct {
	ReplicaLabels ReplicaLabels
	// Promoted are the attributes of an OTLP resource that become labels of all its series.
	Promoted []string
	// InstanceFrom are the attributes that stand in for a service.instance.id that is missing, in order.
	// If it is nil, it is DefaultInstanceFrom in a cluster that has always done so, and empty in an older one.
	InstanceFrom []string
}

// DefaultInstanceFrom goes from the most particular attribute to the least.
var DefaultInstanceFrom = []string{"k8s.pod.name", "container.id", "host.name"}

// ReplicaLabels are external labels that tell apart the Prometheus servers of a pair. None of them is saved.
type ReplicaLabels []string

// DefaultReplicaLabels are also what a server takes them to be.
var DefaultReplicaLabels = ReplicaLabels(batch.DefaultReplicaLabels)

func (r ReplicaLabels) has(name []byte) bool {
	return slices.ContainsFunc(r, func(label string) bool { return label == string(name) })
}

// Overlook reports whether an external label is none of them, though its name suggests a replica, as Thanos's `replica` does.
func (r ReplicaLabels) Overlook(name string) bool {
	return strings.Contains(strings.ToLower(name), "replica") && !slices.Contains(r, name)
}

// valueIn returns the replica that a set's labels name, as the decoders of remote write do.
func (r ReplicaLabels) valueIn(set labels.Labels) (value []byte) {
	set.Range(func(l labels.Label) {
		if slices.Contains(r, l.Name) {
			value = batch.JoinReplicas(value, []byte(l.Value))
		}
	})
	return value
}

// Cut returns a series as it would be saved if it were pushed, and the values of its replica labels.
func (r ReplicaLabels) Cut(series labels.Labels) (_ labels.Labels, replica string) {
	var wire []byte
	series.Range(func(l labels.Label) { wire = appendLabel(wire, l.Name, l.Value) })
	saved, err := (&labelParser{drop: r}).parse(wire)
	if err != nil {
		return series, ""
	}
	return saved, series.MatchLabels(true, r...).String()
}
