package notify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-openapi/strfmt"
	"github.com/prometheus/alertmanager/api/v2/models"
	promconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/sigv4"
)

const (
	alertsInPost  = 256       // as in Prometheus
	bytesInPost   = 512 << 10 // but for its last alert; proxies often take 1 MiB
	longestReply  = 4096      // bytes that are read of the reply to a post
	longestReason = 200       // and that are quoted
)

var emptyPost = []byte("[]")

// objections are the statuses with which Alertmanager, or a proxy before it, answers a post for what is in it.
var objections = []int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotAcceptable, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}

// An alertmanager is one address in the configuration.
type alertmanager struct {
	url      url.URL
	cfg      *config.AlertmanagerConfig
	external labels.Labels
	relabel  []*relabel.Config // of alerts
}

func alertmanagersOf(alerting *config.Config, found discovered) (all []*alertmanager) {
	for i, cfg := range alerting.AlertingConfig.AlertmanagerConfigs {
		urls, _ := urlsOf(cfg, found[strconv.Itoa(i)]) // See invalidTarget.
		for _, address := range urls {
			all = append(all, &alertmanager{
				url:      address,
				cfg:      cfg,
				external: alerting.GlobalConfig.ExternalLabels,
				relabel:  slices.Concat(alerting.AlertingConfig.AlertRelabelConfigs, cfg.AlertRelabelConfigs),
			})
		}
	}
	return all
}

// invalidTarget says why some Alertmanagers of a configuration are left out, if any are.
func invalidTarget(alerting *config.Config, found discovered) error {
	for i, cfg := range alerting.AlertingConfig.AlertmanagerConfigs {
		if _, err := urlsOf(cfg, found[strconv.Itoa(i)]); err != nil {
			return fmt.Errorf("a group of Alertmanagers is left out: %w; check the relabel_configs of --alerting-config", err)
		}
	}
	return nil
}

// urlsOf has Prometheus's code relabel the static targets and those that were discovered. That leaves out a whole group
// in which some address is invalid. The error is about such a group, and the URLs are those of the others.
func urlsOf(cfg *config.AlertmanagerConfig, found discovery.StaticConfig) (all []url.URL, invalid error) {
	found = slices.SortedFunc(slices.Values(found), func(a, b *targetgroup.Group) int { return strings.Compare(a.Source, b.Source) })
	for _, source := range append(slices.Clip(cfg.ServiceDiscoveryConfigs), found) {
		groups, _ := source.(discovery.StaticConfig)
		for _, group := range groups {
			kept, _, err := notifier.AlertmanagerFromGroup(group, cfg)
			invalid = cmp.Or(invalid, err)
			for _, target := range kept {
				label := target.(interface{ Get(string) string }).Get // A target exports its labels, but not its URL.
				address := url.URL{Scheme: label(model.SchemeLabel), Host: label(model.AddressLabel), Path: label(pathLabel)}
				if !slices.Contains(all, address) {
					all = append(all, address)
				}
			}
		}
	}
	return all, invalid
}

const pathLabel = "__alerts_path__"

// labelsOf gives an alert the external labels that it lacks, and relabels it. Relabelling may drop it.
func (a *alertmanager) labelsOf(own labels.Labels) (sent labels.Labels, kept bool) {
	b := labels.NewBuilder(a.external)
	own.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
	kept = relabel.ProcessBuilder(b, a.relabel...)
	return b.Labels(), kept
}

// newClient fails while a file that the configuration names cannot be read.
func newClient(cfg *config.AlertmanagerConfig) (*http.Client, error) {
	client, err := promconfig.NewClientFromConfig(cfg.HTTPClientConfig, "alertmanager", promconfig.WithDialContextFunc(dialToReset))
	if err == nil && cfg.SigV4Config != nil {
		client.Transport, err = sigv4.NewSigV4RoundTripper(cfg.SigV4Config, client.Transport)
	}
	if err != nil {
		return nil, err
	}
	return client, nil
}

// dialToReset keeps the kernel from delivering a post that has been given up, which it would try for minutes.
func dialToReset(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if socket, ok := conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // It fails only for one that is closed.
	}
	return conn, err
}

// post fails unless Alertmanager has taken all the alerts.
func (a *alertmanager) post(ctx context.Context, client *http.Client, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(a.cfg.Timeout))
	defer cancel()
	var conn net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { conn = c.Conn }}
	req, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, a.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("User-Agent", "Vouch")
	resp, err := client.Do(req)
	if err != nil {
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		if conn != nil {
			conn.Close() // HTTP/2 would keep it, with the post in it.
		}
		return err
	}
	reply, _ := io.ReadAll(io.LimitReader(resp.Body, longestReply)) // The status says enough without it.
	resp.Body.Close()
	switch {
	case slices.Contains(objections, resp.StatusCode):
		return refusal{fmt.Errorf("%s answers %s: %s", a.url.Host, resp.Status, cut(strings.Join(strings.Fields(string(reply)), " "), longestReason))}
	case resp.StatusCode/100 != 2:
		return fmt.Errorf("%s answers %s", a.url.Host, resp.Status)
	case resp.Request != nil && resp.Request.Method != req.Method: // After most redirects, the client merely reads the page.
		return fmt.Errorf("%s redirects to %s, which loses the alerts; give that address instead", a.url.Host, resp.Request.URL.Redacted())
	}
	return nil
}

// A payload is the alerts of one post.
type payload struct {
	alerts models.PostableAlerts
	bytes  uint64
}

func (p *payload) full() bool { return len(p.alerts) >= alertsInPost || p.bytes >= bytesInPost }

func (p *payload) add(a notifier.Alert) {
	p.bytes += a.Labels.ByteSize() + a.Annotations.ByteSize() + uint64(len(a.GeneratorURL))
	p.alerts = append(p.alerts, &models.PostableAlert{
		Alert:       models.Alert{Labels: a.Labels.Map(), GeneratorURL: strfmt.URI(a.GeneratorURL)},
		Annotations: a.Annotations.Map(),
		StartsAt:    strfmt.DateTime(a.StartsAt),
		EndsAt:      strfmt.DateTime(a.EndsAt),
	})
}

func (p *payload) encode() []byte {
	body, _ := json.Marshal(p.alerts) // It is plain data.
	return body
}
