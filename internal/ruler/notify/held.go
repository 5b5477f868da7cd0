package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
)

const (
	askTimeout    = 5 * time.Second
	longestAlerts = 256 << 20 // bytes of an Alertmanager's list
)

// keptLabels returns the external labels that alerts still have when they arrive. A pair drops its replica label.
func (a *alertmanager) keptLabels() labels.Labels {
	kept := labels.NewBuilder(a.external)
	for _, c := range a.relabel {
		if c.Action == relabel.LabelDrop || c.Action == relabel.LabelKeep {
			relabel.ProcessBuilder(kept, c)
		}
	}
	return kept.Labels()
}

// heldAlerts lists the Alertmanager's alerts that have some labels.
func (a *alertmanager) heldAlerts(ctx context.Context, client *http.Client, wanted labels.Labels) (alerts []heldAlert, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	filters := url.Values{}
	wanted.Range(func(l labels.Label) { filters.Add("filter", fmt.Sprintf("%s=%q", l.Name, l.Value)) })
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url.String(), nil)
	if err != nil {
		return nil, err
	}
	req.URL.RawQuery = filters.Encode()
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(io.LimitReader(resp.Body, longestAlerts)).Decode(&alerts); err != nil {
		return nil, err
	}
	return alerts, nil
}

// firingStarts returns the starts of those that fire, by their keys.
func (a *alertmanager) firingStarts(ctx context.Context, client *http.Client, wanted labels.Labels) (map[string]time.Time, error) {
	held, err := a.heldAlerts(ctx, client, wanted)
	starts := map[string]time.Time{}
	for _, each := range held {
		if each.EndsAt.After(time.Now()) {
			starts[keyOf(each.Labels)] = each.StartsAt
		}
	}
	return starts, err
}

type heldAlert struct {
	Labels       labels.Labels
	StartsAt     time.Time
	EndsAt       time.Time
	Annotations  map[string]string
	GeneratorURL string
}

// decided returns how far the alert's rule had got, or zero if it is none of ours. A plain notification says so only in its link.
func (a heldAlert) decided() time.Time {
	t, err := time.Parse(time.RFC3339, a.Annotations[watermarkNote])
	if _, view, ours := strings.Cut(a.GeneratorURL, "/#/query?"); err != nil && ours {
		params, _ := url.ParseQuery(view) // Without the time, the next call fails.
		if step, err := strconv.ParseFloat(params.Get("end"), 64); err == nil {
			return time.Unix(int64(step), 0)
		}
	}
	return t
}
