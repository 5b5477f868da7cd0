package importer

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/collector/receive"
)

// A thanosMeta is what an import needs of a block's meta.json, as Thanos and Mimir write it.
type thanosMeta struct {
	MinTime, MaxTime int64 // the last is not included
	Thanos           struct {
		Labels     map[string]string
		Downsample struct{ Resolution int64 }
		Files      []struct {
			Path string `json:"rel_path"`
			Size int64  `json:"size_bytes"`
		}
	}
}

// mimirsOwnLabels say which of its processes made a block. They are on no series.
var mimirsOwnLabels = []string{"__compactor_shard_id__", "__ingester_id__", "__shard_id__", "__out_of_order__"}

func parseThanosMeta(text []byte) (meta thanosMeta, _ error) {
	err := json.Unmarshal(text, &meta)
	for _, name := range mimirsOwnLabels {
		delete(meta.Thanos.Labels, name)
	}
	return meta, err
}

func (m thanosMeta) labels() labels.Labels { return labels.FromMap(m.Thanos.Labels) }

func (m thanosMeta) isDownsampled() bool { return m.Thanos.Downsample.Resolution > 0 }

// ExternalLabels returns those that were given, and the others that Thanos has noted in the source's blocks.
func (s *Source) ExternalLabels(given map[string]string, replicas receive.ReplicaLabels) (map[string]string, error) {
	return externalLabels(s.thanos, given, replicas)
}

func externalLabels(thanos labels.Labels, given map[string]string, replicas receive.ReplicaLabels) (map[string]string, error) {
	all := map[string]string{}
	for name, value := range thanos.Map() {
		_, isGiven := given[name]
		isUnclear := replicas.Overlook(name) || (strings.HasPrefix(name, model.ReservedLabelPrefix) && !slices.Contains(replicas, name))
		switch {
		case isGiven:
		case !isUnclear:
			all[name] = value
		default:
			return nil, fmt.Errorf("the blocks have the Thanos label %s=%q, which the gateways may not save. If it tells replicas apart, give --replica-label %[1]s, "+
				"here and to every gateway. Otherwise keep it with --label %[1]s=%[2]s, or leave it out with --label %[1]s=", name, value)
		}
	}
	maps.Copy(all, given)
	return all, nil
}
