package scraper

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	common "github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/config"
	"go.yaml.in/yaml/v3"

	"vouch/internal/wire/yamlfile"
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
	if keys := Ignored(text); len(keys) > 0 {
		logger.Warn("a collector ignores these parts of its configuration; `vouch check` says what takes their place", "file", file, "ignored", keys)
	}
	cfg.SetDirectory(filepath.Dir(file))
	if cfg.ScrapeConfigs, err = cfg.GetScrapeConfigs(); err != nil {
		return nil, explainDiscovery(err)
	}
	unlimited := unlimitedJobs(text, cfg.ScrapeConfigFiles)
	cfg.ScrapeConfigFiles = nil
	if len(cfg.ScrapeConfigs) == 0 {
		logger.Warn("the configuration has no scrape_configs, so nothing is scraped", "file", file)
	}
	for _, job := range cfg.ScrapeConfigs {
		// Prometheus's default is no limit, which lets one target take all of its host's memory.
		if !unlimited[job.JobName] && !unlimited[""] {
			job.SampleLimit = cmp.Or(job.SampleLimit, sampleLimit)
		}
		// The scrape manager would find an unreadable certificate only after it had stopped the old job.
		if _, err := common.NewClientFromConfig(job.HTTPClientConfig, job.JobName); err != nil {
			return nil, fmt.Errorf("job %q: %w", job.JobName, err)
		}
	}
	return cfg, nil
}

// unlimitedJobs finds those that say `sample_limit: 0`, which Prometheus's loader cannot tell from saying nothing.
// The global section has the name "". Load has checked the files.
func unlimitedJobs(text string, included []string) map[string]bool {
	texts := [][]byte{[]byte(text)}
	for _, pattern := range included {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			texts = append(texts, content)
		}
	}
	type section struct {
		Job   string `yaml:"job_name"`
		Limit *uint  `yaml:"sample_limit"`
	}
	unlimited := map[string]bool{}
	for _, text := range texts {
		var file struct {
			Global section
			Jobs   []section `yaml:"scrape_configs"`
		}
		_ = yaml.Unmarshal(text, &file)
		for _, s := range append(file.Jobs, file.Global) {
			if s.Limit != nil && *s.Limit == 0 {
				unlimited[s.Job] = true
			}
		}
	}
	return unlimited
}

// LaterDocuments stands, in the result of Ignored, for all that follows a file's first YAML document.
const LaterDocuments = "later YAML documents"

// Ignored lists the parts of a configuration that a collector does not go by. Sections that are empty do not count.
func Ignored(text string) (keys []string) {
	var sections map[string]any
	_ = yaml.Unmarshal([]byte(text), &sections) // Load says what is wrong.
	for key, value := range sections {
		used := key == "global" || key == "scrape_configs" || key == "scrape_config_files"
		if !used && value != nil {
			keys = append(keys, key)
		}
	}
	if global, _ := sections["global"].(map[string]any); global["query_log_file"] != nil {
		keys = append(keys, "query_log_file")
	}
	slices.Sort(keys)
	if yamlfile.HasMore([]byte(text)) {
		keys = append(keys, LaterDocuments)
	}
	return keys
}

func explainDiscovery(err error) error {
	if strings.Contains(err.Error(), "_sd_configs not found") {
		return fmt.Errorf("%w\nVouch discovers by static, file, DNS, HTTP, Consul and Kubernetes configurations. "+
			"For any other kind, keep a Prometheus in agent mode and have it write to a gateway", err)
	}
	return err
}
