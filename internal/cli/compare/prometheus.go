package compare

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"vouch/internal/collector/receive"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/promjson"
)

// queryTimeout is above the time after which either side gives up on a query by default.
const queryTimeout = 3 * time.Minute

// A Prometheus is a server that answers Prometheus's API, and what it has said of itself.
type Prometheus struct {
	Defaults rule.Defaults

	api      promv1.API
	external model.LabelSet
	// closedWindows is set if a window has the sample at its very start, as before Prometheus 3.
	closedWindows bool
	recordings    recordings
}

// Connect asks the server at a URL about itself.
func Connect(ctx context.Context, address string, through *http.Client) (*Prometheus, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, fmt.Errorf("--prometheus is no URL: %w", errors.Unwrap(err))
	}
	c, err := api.NewClient(api.Config{Address: address, Client: through})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	p := &Prometheus{api: promv1.NewAPI(c), recordings: recordings{}}
	// Thanos and Mimir have versions of their own, so only a query tells which engine a server has.
	probe, _, err := p.query(ctx, "count_over_time(vector(1)[1m:1m]) == 2", gridTo(model.Now(), time.Minute, time.Minute))
	if err != nil {
		return nil, fmt.Errorf("cannot query %s (%w); give --prometheus the URL of its page, and --prometheus-http-config if it is secure", parsed.Redacted(), err)
	}
	p.closedWindows = len(probe) > 0

	// Those two may also lack the configuration and the rules. Without them more differs, and nothing less.
	var config struct {
		Global struct {
			External model.LabelSet `yaml:"external_labels"`
			Interval model.Duration `yaml:"evaluation_interval"`
		}
	}
	if reply, err := p.api.Config(ctx); err == nil && yaml.Unmarshal([]byte(reply.YAML), &config) == nil {
		p.external, p.Defaults.Interval = config.Global.External, time.Duration(config.Global.Interval)
	}
	rules, _ := p.api.Rules(ctx, nil)
	for _, g := range rules.Groups {
		for _, r := range g.Rules {
			if r, ok := r.(promv1.RecordingRule); ok {
				p.recordings.add(r.Name, r.Query, r.Labels)
			}
		}
	}
	return p, nil
}

// replica returns the server's name within its pair, or "".
func (p *Prometheus) replica() string {
	for _, name := range receive.DefaultReplicaLabels {
		if value := p.external[model.LabelName(name)]; value != "" {
			return string(value)
		}
	}
	return ""
}

func (p *Prometheus) query(ctx context.Context, expr string, g grid) (all model.Matrix, warnings []string, err error) {
	var value model.Value
	if g.step == 0 {
		value, warnings, _, err = p.api.Query(ctx, expr, g.end.Time())
	} else {
		value, warnings, _, err = p.api.QueryRange(ctx, expr, promv1.Range{Start: g.start.Time(), End: g.end.Time(), Step: g.step})
	}
	switch v := value.(type) {
	case model.Matrix:
		all = v
	case *model.Scalar:
		all = model.Matrix{{Values: []model.SamplePair{{Timestamp: v.Timestamp, Value: v.Value}}}}
	case model.Vector:
		all = promjson.AsMatrix(v)
	}
	return all, warnings, err
}
