package ruler

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/config"
	"go.yaml.in/yaml/v3"

	"vouch/internal/wire/yamlfile"
)

// loadForAlerting reads a prometheus.yml without the discovery of its scrape jobs. That may be of kinds that only Prometheus has.
func loadForAlerting(path string, logger *slog.Logger) (*config.Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if roots, _ := yamlfile.Documents(content); len(roots) > 0 && dropDiscovery(roots[0]) { // Load says what is wrong.
		if content, err = yamlfile.Marshal(roots[0]); err != nil {
			return nil, err
		}
	}
	cfg, err := config.Load(string(content), logger)
	if err != nil {
		return nil, err
	}
	cfg.SetDirectory(filepath.Dir(path))
	return cfg, nil
}

func dropDiscovery(root *yaml.Node) (dropped bool) {
	for section := range slices.Chunk(root.Content, 2) {
		if len(section) < 2 || section[0].Value != "scrape_configs" {
			continue
		}
		for _, job := range section[1].Content {
			for i := len(job.Content) - 2; i >= 0; i -= 2 {
				if strings.HasSuffix(job.Content[i].Value, "_sd_configs") && !hasAnchor(job.Content[i+1]) {
					job.Content, dropped = slices.Delete(job.Content, i, i+2), true
				}
			}
		}
	}
	return dropped
}

// hasAnchor reports whether the discovery of Alertmanagers may refer to a node.
func hasAnchor(n *yaml.Node) bool { return n.Anchor != "" || slices.ContainsFunc(n.Content, hasAnchor) }
