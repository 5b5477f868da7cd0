package migration

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"go.yaml.in/yaml/v3"

	"vouch/internal/collector/scraper"
	"vouch/internal/ruler"
)

// insteadOf says what takes the place of each part of a prometheus.yml that a collector ignores.
var insteadOf = map[string]string{
	"rule_files":   "A collector ignores rule_files. Give them to the servers, with --rules or `vouch rules apply`.",
	"alerting":     "A collector ignores alerting. Give this file to the servers as --alerting-config.",
	"remote_write": noRemotes,
	"remote_read":  noRemotes,
	"storage":      "storage is ignored. The servers have --retention, --retention-bytes and --max-late.",
	"otlp":         "otlp is ignored. Give promote_resource_attributes to the gateways as --otlp-promote. They translate names as Prometheus does by default.",

	scraper.LaterDocuments: "Only the first YAML document of a prometheus.yml is read, as in Prometheus. Merge the others into it.",
}

const noRemotes = "remote_write and remote_read are ignored: Vouch sends samples nowhere else, and reads only its own."

func (c *Check) addConfig(path string, content []byte) error {
	if cfg, err := scraper.Load(path, nil, slog.New(slog.DiscardHandler)); err != nil {
		c.blocks(path, "A collector would not start: "+err.Error())
	} else {
		c.checkConfig(path, cfg)
	}
	for _, key := range scraper.Ignored(string(content)) {
		c.differs(path, cmp.Or(insteadOf[key], key+" is ignored: Vouch has no such settings."))
	}
	var rules struct { // They are read even if the rest cannot be.
		Patterns []string `yaml:"rule_files"`
	}
	_ = yaml.Unmarshal(content, &rules) // The mistake has been noted.
	for _, pattern := range rules.Patterns {
		if !filepath.IsAbs(pattern) {
			pattern = filepath.Join(filepath.Dir(path), pattern)
		}
		files, _ := filepath.Glob(pattern) // Likewise.
		if len(files) == 0 && strings.ContainsAny(pattern, "*?[") {
			c.differs(path+": "+pattern, "These rule_files match no file. The servers refuse such a pattern in --rules.")
		} else if len(files) == 0 {
			c.blocks(path+": "+pattern, "These rule_files do not exist.")
		}
		for _, file := range files {
			content, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			c.ruleTexts = append(c.ruleTexts, ruleText{file, content})
		}
	}
	return nil
}

func (c *Check) checkConfig(path string, cfg *config.Config) {
	if len(cfg.AlertingConfig.AlertmanagerConfigs) > 0 {
		if err := (ruler.Settings{ConfigFile: path}).Check(); err != nil {
			c.blocks(path, "A server would not start: "+err.Error())
		}
	}
	c.checkExternalLabels(path, cfg.GlobalConfig.ExternalLabels)
	for _, am := range cfg.AlertingConfig.AlertmanagerConfigs {
		for _, source := range am.ServiceDiscoveryConfigs {
			static, _ := source.(discovery.StaticConfig)
			if slices.ContainsFunc(static, func(g *targetgroup.Group) bool { return slices.ContainsFunc(g.Targets, isLoopback) }) {
				c.differs(path, "An Alertmanager is on loopback, so each server would look for it on its own machine. Give it an address that all servers can reach.")
			}
		}
	}
	c.defaults = ruler.DefaultsOf(cfg)
	for _, job := range cfg.ScrapeConfigs {
		c.report.Jobs++
		c.checkJob(fmt.Sprintf("%s: job %s", path, job.JobName), job)
	}
}

func (c *Check) checkJob(place string, job *config.ScrapeConfig) {
	for _, source := range job.ServiceDiscoveryConfigs {
		static, ok := source.(discovery.StaticConfig)
		if !ok {
			c.differs(place, "Each collector scrapes all that it discovers, so several would each scrape and store every target. "+
				"Run these jobs in one collector, or keep each to its own host with --config-var.")
		}
		for _, group := range static {
			if len(job.RelabelConfigs) == 0 && group.Labels[model.LabelName(c.ProducerLabel)] == "" && slices.ContainsFunc(group.Targets, isLoopback) {
				c.differs(place, "A target on loopback has the same instance on every host, so the collectors that share it would rename it. Give it the host's name.")
			}
		}
	}
	if job.HonorLabels {
		c.differs(place, "With honor_labels, each value of "+c.ProducerLabel+" in a scrape is a producer. The collector needs the write token, and not a host's.")
	}
	if job.ScrapeFailureLogFile != "" {
		c.differs(place, "scrape_failure_log_file is not written. /api/v1/targets has each target's last error.")
	}
}

func isLoopback(target model.LabelSet) bool {
	host := (&url.URL{Host: string(target[model.AddressLabel])}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
