package notify

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

const (
	usualGroupInterval = longestReplay * time.Millisecond
	longestStatus      = 16 << 20 // bytes
)

// A route is one of an Alertmanager's.
type route struct {
	GroupInterval model.Duration `yaml:"group_interval"`
	Routes        []route
}

func (r *route) longestInterval(inherited time.Duration) time.Duration {
	if r.GroupInterval != 0 {
		inherited = time.Duration(r.GroupInterval)
	}
	longest := inherited
	for _, child := range r.Routes {
		longest = max(longest, child.longestInterval(inherited))
	}
	return longest
}

// flushesWithin returns how long the Alertmanager may take to notice that an alert has ended. That is the usual time, unless it says otherwise.
func (a *alertmanager) flushesWithin(ctx context.Context, client *http.Client) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url.JoinPath("../status").String(), nil)
	if err != nil {
		return usualGroupInterval
	}
	resp, err := client.Do(req)
	if err != nil {
		return usualGroupInterval
	}
	defer resp.Body.Close()
	var status struct{ Config struct{ Original string } }
	var config struct{ Route route }
	if json.NewDecoder(io.LimitReader(resp.Body, longestStatus)).Decode(&status) != nil || yaml.Unmarshal([]byte(status.Config.Original), &config) != nil {
		return usualGroupInterval
	}
	return config.Route.longestInterval(usualGroupInterval)
}
