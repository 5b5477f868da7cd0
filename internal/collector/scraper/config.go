package scraper

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	common "github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/config"
)

// sampleLimit is the default sample_limit: as many series as a cluster lets a producer have by default.
const sampleLimit = 200_000

// Load reads a configuration in the format of prometheus.yml, with each of vars in place of its ${name}.
// The jobs of scrape_config_files are among those of the result.
func Load(file string, vars map[string]string, logger *slog.Logger) (*config.Config, error) {
	cfg, err := load(file, vars, logger)
	if err != nil {
		return nil, fmt.Errorf("cannot load the scrape configuration %s: %w", file, err)
	}
	if len(cfg.RemoteWriteConfigs)+len(cfg.RemoteReadConfigs)+len(cfg.RuleFiles)+len(cfg.AlertingConfig.AlertmanagerConfigs) > 0 {
		logger.Warn("a collector uses only global and scrape_configs; the rest is ignored", "file", file)
	}
	return cfg, nil
}

func load(file string, vars map[string]string, logger *slog.Logger) (*config.Config, error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	text := string(content)
	for name, value := range vars {
		text = strings.ReplaceAll(text, "${"+name+"}", value)
	}
	cfg, err := config.Load(text, logger)
	if err != nil {
		return nil, explainDiscovery(err)
	}
	cfg.SetDirectory(filepath.Dir(file))
	if cfg.ScrapeConfigs, err = cfg.GetScrapeConfigs(); err != nil {
		return nil, explainDiscovery(err)
	}
	cfg.ScrapeConfigFiles = nil
	for _, job := range cfg.ScrapeConfigs {
		// Prometheus's default is no limit, which lets one target take all of its host's memory.
		job.SampleLimit = cmp.Or(job.SampleLimit, sampleLimit)
		// The scrape manager would find an unreadable certificate only after it had stopped the old job.
		if _, err := common.NewClientFromConfig(job.HTTPClientConfig, job.JobName); err != nil {
			return nil, fmt.Errorf("job %q: %w", job.JobName, err)
		}
	}
	return cfg, nil
}

func explainDiscovery(err error) error {
	if strings.Contains(err.Error(), "_sd_configs not found") {
		return fmt.Errorf("%w\nVouch discovers by static, file, DNS, HTTP, Consul and Kubernetes configurations. "+
			"For any other kind, keep a Prometheus in agent mode and have it write to a gateway", err)
	}
	return err
}
