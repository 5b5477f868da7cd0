package ruler

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"time"

	promconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
)

const (
	watermarkNote        = "vouch_watermark"
	alertmanagerTimeout  = 5 * time.Second
	maxAlertmanagerReply = 256 << 20 // bytes
)

// newestWatermark returns how far the cluster had decided, by the alerts that its Alertmanagers hold.
// One that cannot be asked counts for nothing: the caller then pages, which is the safe mistake.
func newestWatermark(ctx context.Context, alerting *config.Config) (newest time.Time) {
	for _, am := range alerting.AlertingConfig.AlertmanagerConfigs {
		ours := url.Values{}
		keptLabels(alerting, am).Range(func(l labels.Label) { ours.Add("filter", fmt.Sprintf("%s=%q", l.Name, l.Value)) })
		for _, address := range addressesOf(am) {
			u := url.URL{Scheme: am.Scheme, Host: address, Path: path.Join("/", am.PathPrefix, "api/v2/alerts"), RawQuery: ours.Encode()}
			for _, a := range heldAlerts(ctx, am, u.String()) {
				if t, err := time.Parse(time.RFC3339, a.Annotations[watermarkNote]); err == nil && t.After(newest) {
					newest = t
				}
			}
		}
	}
	return newest
}

// keptLabels returns the external labels that alerts still have when they reach an Alertmanager. A pair drops its replica label.
func keptLabels(alerting *config.Config, am *config.AlertmanagerConfig) labels.Labels {
	kept := labels.NewBuilder(alerting.GlobalConfig.ExternalLabels)
	for _, c := range slices.Concat(alerting.AlertingConfig.AlertRelabelConfigs, am.AlertRelabelConfigs) {
		if c.Action == relabel.LabelDrop || c.Action == relabel.LabelKeep {
			relabel.ProcessBuilder(kept, c)
		}
	}
	return kept.Labels()
}

func addressesOf(am *config.AlertmanagerConfig) (all []string) {
	for _, found := range am.ServiceDiscoveryConfigs {
		for _, group := range found.(discovery.StaticConfig) {
			for _, target := range group.Targets {
				all = append(all, string(target[model.AddressLabel]))
			}
		}
	}
	return all
}

func heldAlerts(ctx context.Context, am *config.AlertmanagerConfig, url string) (alerts []struct{ Annotations map[string]string }) {
	ctx, cancel := context.WithTimeout(ctx, alertmanagerTimeout)
	defer cancel()
	client, err := promconfig.NewClientFromConfig(am.HTTPClientConfig, "alertmanager", promconfig.WithKeepAlivesDisabled())
	if err != nil {
		return nil
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	if json.NewDecoder(io.LimitReader(resp.Body, maxAlertmanagerReply)).Decode(&alerts) != nil {
		return nil
	}
	return alerts
}
