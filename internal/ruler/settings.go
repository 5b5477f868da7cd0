package ruler

import (
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"time"

	promconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"

	"vouch/internal/promql/plan"
	"vouch/internal/ruler/rule"
	"vouch/internal/wire/yamlfile"
)

// alertingConfig joins the configuration file and the URLs.
func (s Settings) alertingConfig() (cfg *config.Config, err error) {
	quiet := slog.New(slog.DiscardHandler)
	if s.ConfigFile == "" {
		cfg, err = config.Load("", quiet)
	} else {
		cfg, err = loadForAlerting(s.ConfigFile, quiet)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use --alerting-config: %w", err)
	}
	if content, _ := os.ReadFile(s.ConfigFile); yamlfile.HasMore(content) {
		return nil, errors.New("--alerting-config has several YAML documents, and only the first would count; merge them")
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

// DefaultsOf returns what a Prometheus configuration says about all rules.
func DefaultsOf(cfg *config.Config) rule.Defaults {
	global := cfg.GlobalConfig
	return rule.Defaults{Interval: time.Duration(global.EvaluationInterval), Offset: time.Duration(global.RuleQueryOffset)}
}

// Defaults returns what --alerting-config said about all rules when it was last read.
func (r *Ruler) Defaults() rule.Defaults {
	if d := r.defaults.Load(); d != nil {
		return *d
	}
	return rule.Defaults{}
}

func (r *Ruler) takeDefaults(cfg *config.Config) {
	if r.cfg.ConfigFile != "" {
		r.defaults.Store(new(DefaultsOf(cfg)))
	}
}

// takeAlerting takes all else from a configuration.
func (r *Ruler) takeAlerting(cfg *config.Config) {
	r.notifier.Configure(cfg)
	r.evaluator.SetExternalLabels(cfg.GlobalConfig.ExternalLabels)
	r.global.Store(&cfg.GlobalConfig)
}

// Global returns that section of --alerting-config, or what holds without one.
func (r *Ruler) Global() config.GlobalConfig {
	if r.cfg.ConfigFile == "" {
		return config.GlobalConfig{EvaluationInterval: model.Duration(plan.BaseStep)}
	}
	return *r.global.Load()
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
	am.Scheme = u.Scheme
	am.PathPrefix = u.Path
	am.ServiceDiscoveryConfigs = discovery.Configs{discovery.StaticConfig{{Targets: []model.LabelSet{{model.AddressLabel: model.LabelValue(u.Host)}}}}}
	if password, ok := u.User.Password(); ok {
		am.HTTPClientConfig.BasicAuth = &promconfig.BasicAuth{Username: u.User.Username(), Password: promconfig.Secret(password)}
	}
	return &am
}
