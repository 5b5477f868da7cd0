package ruler

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	promconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/notifier"
)

// alertingConfig joins the configuration file and the URLs.
func (s Settings) alertingConfig() (cfg *config.Config, err error) {
	quiet := slog.New(slog.DiscardHandler)
	if s.ConfigFile == "" {
		cfg, err = config.Load("", quiet)
	} else {
		cfg, err = config.LoadFile(s.ConfigFile, false, quiet)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use --alerting-config: %w", err)
	}
	for _, am := range cfg.AlertingConfig.AlertmanagerConfigs {
		for _, found := range am.ServiceDiscoveryConfigs {
			if _, static := found.(discovery.StaticConfig); !static {
				return nil, fmt.Errorf("--alerting-config finds Alertmanagers by %s; list them under static_configs", found.Name())
			}
		}
	}
	if _, err := httpURL(s.ExternalURL); err != nil && s.ExternalURL != "" {
		return nil, fmt.Errorf("--external-url %w", err)
	}
	for _, text := range s.Alertmanagers {
		u, err := httpURL(text)
		if err != nil {
			return nil, fmt.Errorf("--alertmanager %w", err)
		}
		cfg.AlertingConfig.AlertmanagerConfigs = append(cfg.AlertingConfig.AlertmanagerConfigs, alertmanagerAt(u))
	}
	return cfg, nil
}

func httpURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, fmt.Errorf("%q is not a URL such as http://127.0.0.1:9093", text)
	}
	return u, nil
}

func alertmanagerAt(u *url.URL) *config.AlertmanagerConfig {
	am := config.DefaultAlertmanagerConfig
	am.Scheme, am.PathPrefix = u.Scheme, u.Path
	am.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{{Targets: []model.LabelSet{{model.AddressLabel: model.LabelValue(u.Host)}}}}}
	if password, ok := u.User.Password(); ok {
		am.HTTPClientConfig.BasicAuth = &promconfig.BasicAuth{Username: u.User.Username(), Password: promconfig.Secret(password)}
	}
	return &am
}

func (r *Ruler) notifies() bool { return len(r.alerting.AlertingConfig.AlertmanagerConfigs) > 0 }

// A sender is Prometheus's notifier, which drops what it fails to deliver, with a note of that.
type sender struct {
	*notifier.Manager
	failed      atomic.Bool
	undelivered *sync.Map    // the ruler's
	blackouts   sync.Map     // by way
	standIns    atomic.Int64 // how often the server has begun to stand in
	running     sync.WaitGroup
}

// startSender returns a sender even beside an error, after which its start can be tried again.
func (r *Ruler) startSender() (*sender, error) {
	s := &sender{undelivered: &r.undelivered}
	options := &notifier.Options{QueueCapacity: maxOutbox, Registerer: r.cfg.Registry, Do: s.do}
	s.Manager = notifier.NewManager(options, model.UTF8Validation, r.cfg.Logger)
	return s, s.start(r.alerting)
}

// start fails while a file that the configuration names cannot be read.
func (s *sender) start(alerting *config.Config) error {
	err := s.ApplyConfig(alerting)
	s.note("--alerting-config", err)
	if err != nil {
		return err
	}
	targets := map[string][]*targetgroup.Group{}
	for name, am := range alerting.AlertingConfig.AlertmanagerConfigs.ToMap() {
		for _, found := range am.ServiceDiscoveryConfigs {
			targets[name] = append(targets[name], found.(discovery.StaticConfig)...)
		}
	}
	updates := make(chan map[string][]*targetgroup.Group)
	s.running.Go(func() { s.Run(updates) })
	updates <- targets
	updates <- nil // Once this is taken, the targets are in place.
	return nil
}

func (s *sender) do(ctx context.Context, client *http.Client, req *http.Request) (*http.Response, error) {
	b, _ := s.blackouts.LoadOrStore(way{client, req.URL.String()}, new(blackout))
	resp, err := b.(*blackout).post(ctx, client, req, s.standIns.Load())
	failure := err
	if err == nil && blamesSomeAlert(resp) {
		failure = checkWay(ctx, client, req)
	} else if err == nil {
		failure = checkReply(req, resp)
	}
	s.note(req.URL.Redacted(), failure)
	if failure != nil {
		s.failed.Store(true)
	}
	return resp, err
}

// blamesSomeAlert reports whether a reply is like Alertmanager's to a list that it has taken in part: a 400 with a JSON string.
// For a list that it cannot parse it has an object, and a proxy has that or a page.
func blamesSomeAlert(resp *http.Response) bool {
	if resp.StatusCode != http.StatusBadRequest {
		return false
	}
	first, _ := io.ReadAll(io.LimitReader(resp.Body, 1)) // Nobody else reads it.
	return string(first) == `"`
}

// checkWay finds out who has answered a post with such a 400. If Alertmanager did, some alert is invalid, it has taken the rest, and
// no other server would fare better. Whatever else answers like that mostly does so also to a post with no alerts.
func checkWay(ctx context.Context, client *http.Client, req *http.Request) error {
	resp, err := doOrReset(ctx, client, withoutAlerts(req))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return checkReply(req, resp)
}

// checkReply fails unless a post has been taken.
func checkReply(req *http.Request, resp *http.Response) error {
	switch {
	case resp.StatusCode/100 != 2:
		return fmt.Errorf("%s answers %s", req.URL.Host, resp.Status)
	case resp.Request != nil && resp.Request.Method != req.Method: // After most redirects, the client merely reads the page.
		return fmt.Errorf("%s redirects to %s, which loses the alerts; give that address instead", req.URL.Host, resp.Request.URL.Redacted())
	}
	return nil
}

// note takes the outcome of an attempt to reach one Alertmanager.
func (s *sender) note(alertmanager string, failure error) {
	if failure == nil {
		s.undelivered.Delete(alertmanager)
	} else {
		s.undelivered.Store(alertmanager, deliveryFailure{failure, time.Now()})
	}
}

func (s *sender) close() {
	s.Stop()
	s.running.Wait()
}
