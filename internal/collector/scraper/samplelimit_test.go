package scraper

import (
	"log/slog"
	"os"
	"testing"
)

func TestASampleLimitOfZeroIsNoLimit(t *testing.T) {
	for text, want := range map[string]uint{
		"scrape_configs: [{job_name: a}, {job_name: b, sample_limit: 0}]": sampleLimit,
		"scrape_configs: [{job_name: a, sample_limit: 0}]":                0,
		"global: {sample_limit: 0}\nscrape_configs: [{job_name: a}]":      0,
	} {
		path := t.TempDir() + "/prometheus.yml"
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		cfg, err := Load(path, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if got := cfg.ScrapeConfigs[0].SampleLimit; got != want {
			t.Errorf("%s: the limit is %d, want %d", text, got, want)
		}
	}
}
