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
	"strconv"
	"strings"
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
				if t := a.decided(); t.After(newest) {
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

type heldAlert struct {
	Annotations  map[string]string
	GeneratorURL string
}

// decided returns how far the alert's rule had got, or zero if it is none of ours. A plain notification says so only in its link.
func (a heldAlert) decided() time.Time {
	t, err := time.Parse(time.RFC3339, a.Annotations[watermarkNote])
	if link, _ := url.Parse(a.GeneratorURL); err != nil && link != nil && strings.HasSuffix(link.Path, "/api/v1/query") {
		if step, err := strconv.ParseFloat(link.Query().Get("time"), 64); err == nil {
			return time.Unix(int64(step), 0)
		}
	}
	return t
}

func heldAlerts(ctx context.Context, am *config.AlertmanagerConfig, url string) (alerts []heldAlert) {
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
