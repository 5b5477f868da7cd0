package remoteraw

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
)

// PathPrefix is where a server mounts the handler. An operation's name follows it.
const PathPrefix = "/internal/v1/raw/"

// maxRequest is room for the longest expression that the API takes.
const maxRequest = 16 << 20

type operation string

const (
	opSamples  operation = "samples" // as they were at the position
	opSeries   operation = "series"  // the same without samples
	opNames    operation = "names"
	opValues   operation = "values"
	opEvaluate operation = "evaluate"
)

// A request has the fields of every operation. Text that a client chose is bytes, since JSON would
// rewrite what is not UTF-8.
type request struct {
	Shard    int
	Position uint64
	Through  int64
	Latest   bool // read all that there is, rather than at Position and up to Through
	Claim    exact.Claim

	From, To int64     `json:",omitzero"`
	Matchers []matcher `json:",omitzero"`
	Sorted   bool      `json:",omitzero"`
	Limit    int       `json:",omitzero"`
	Name     []byte    `json:",omitzero"`

	Expr        []byte        `json:",omitzero"`
	Grid        engine.Grid   `json:",omitzero"`
	Lookback    time.Duration `json:",omitzero"`
	MaxSamples  int           `json:",omitzero"`
	EverySample bool          `json:",omitzero"`
	Condense    bool          `json:",omitzero"`
	With        []shard.Place `json:",omitzero"` // further shards to evaluate, whose results follow
}

type matcher struct {
	Type        labels.MatchType
	Name, Value []byte
}

func encodeMatchers(matchers []*labels.Matcher) (encoded []matcher) {
	for _, m := range matchers {
		encoded = append(encoded, matcher{m.Type, []byte(m.Name), []byte(m.Value)})
	}
	return encoded
}

// textOf is the same only for equal matchers.
func textOf(encoded []matcher) string {
	var text strings.Builder
	for _, m := range encoded {
		fmt.Fprintf(&text, "%d %d %d %s%s", m.Type, len(m.Name), len(m.Value), m.Name, m.Value)
	}
	return text.String()
}

func decodeMatchers(encoded []matcher) (matchers []*labels.Matcher, err error) {
	for _, e := range encoded {
		if e.Type < labels.MatchEqual || e.Type > labels.MatchNotRegexp {
			return nil, errMalformed
		}
		m, err := labels.NewMatcher(e.Type, string(e.Name), string(e.Value))
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, m)
	}
	return matchers, nil
}
