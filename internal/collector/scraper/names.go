package scraper

import (
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/relabel"

	"vouch/internal/wire/batch"
)

// A target called localhost:9100 is another one on every host. A lone collector keeps that name, which is the one that
// Prometheus gives and dashboards use. But the collector tells the cluster which machine it means. If two machines turn out to
// have one name, the cluster says so, and each collector calls its target after its host from then on.

// A rename replaces one value of the producer label.
type rename struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// renames are in the order in which they apply.
type renames []rename

// isLocal reports whether another machine's collector may have given a different target the same name.
func (r renames) isLocal(producer string) bool {
	return batch.IsLoopback(producer) || r.gave(producer)
}

func (r renames) gave(producer string) bool {
	return slices.ContainsFunc(r, func(n rename) bool { return n.To == producer })
}

func (r renames) replace(producer string) bool {
	return slices.ContainsFunc(r, func(n rename) bool { return n.From == producer })
}

// with adds a name for a producer that has the host's in it. Clones of one image have the same, so the second try adds the collector's number.
func (r renames) with(producer, host string, collector uint32) renames {
	if r.gave(producer) || host == "" || batch.IsLoopback(host) {
		host = fmt.Sprintf("%s-%08x", host, collector)
	}
	if port := (&url.URL{Host: producer}).Port(); port != "" {
		host = net.JoinHostPort(host, port)
	}
	return append(slices.Clip(r), rename{producer, host})
}

// applyTo returns a configuration whose jobs end their relabelling with the renames.
func (r renames) applyTo(cfg *config.Config, label string) *config.Config {
	var rules []*relabel.Config
	for _, n := range r {
		rule, from := relabel.DefaultRelabelConfig, regexp.QuoteMeta(n.From)
		pattern := from + ";.*"
		if label == model.InstanceLabel { // It gets the address only after the rules have run.
			pattern += "|;" + from
		}
		rule.SourceLabels = model.LabelNames{model.LabelName(label), model.AddressLabel}
		rule.Regex = relabel.MustNewRegexp(pattern)
		rule.TargetLabel = label
		rule.Replacement = strings.ReplaceAll(n.To, "$", "$$")
		rule.NameValidationScheme = model.UTF8Validation
		rules = append(rules, &rule)
	}
	if rules == nil {
		return cfg
	}
	renamed := *cfg
	renamed.ScrapeConfigs = nil
	for _, job := range cfg.ScrapeConfigs {
		own := *job
		own.RelabelConfigs = slices.Concat(job.RelabelConfigs, rules)
		renamed.ScrapeConfigs = append(renamed.ScrapeConfigs, &own)
	}
	return &renamed
}

func renamesPath(dir string) string { return dir + ".names" }

// readRenames returns none if the file is missing or damaged. The cluster then asks for them again.
func readRenames(dir string) (r renames) {
	content, _ := os.ReadFile(renamesPath(dir))
	if json.Unmarshal(content, &r) != nil {
		return nil
	}
	return r
}

func (r renames) save(dir string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(renamesPath(dir), content, 0o600)
}

// renameAmbiguous acts on the cluster's word. The caller holds mu.
func (s *Scraper) renameAmbiguous() {
	for _, producer := range s.sink.streams.Ambiguous() {
		old := *s.sink.renames.Load()
		if old.replace(producer) || !old.isLocal(producer) {
			continue
		}
		host, _ := os.Hostname() // Without it, the collector's number will do.
		next := old.with(producer, host, uint32(s.sink.streams.Stream()))
		s.sink.renames.Store(&next)
		if err := s.apply(s.applied); err != nil {
			s.sink.renames.Store(&old)
			s.sink.Logger.Error("another host has a target of the same name, and this one cannot be renamed; give it a name of its own", "producer", producer, "err", err)
			continue
		}
		s.sink.Logger.Warn("another host has a target of the same name, so this one is now called after its host; set the label yourself to choose the name",
			"label", s.sink.ProducerLabel, "was", producer, "is", next[len(next)-1].To, "save_err", next.save(s.sink.Dir))
	}
}
