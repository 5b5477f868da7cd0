package scraper

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	consulapi "github.com/hashicorp/consul/api"
	common "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/discovery"
	"github.com/prometheus/prometheus/discovery/consul" // Each of these also registers its section of a scrape configuration.
	"github.com/prometheus/prometheus/discovery/dns"
	"github.com/prometheus/prometheus/discovery/file"
	"github.com/prometheus/prometheus/discovery/http"
	"github.com/prometheus/prometheus/discovery/kubernetes"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"go.yaml.in/yaml/v3"
)

// A part is what a source answers for at one time: a URL, a file, a DNS name, a Consul service or a Kubernetes namespace.
// It is named by the label that discovery gives its targets. Static targets and Kubernetes nodes have the zero part.
type part struct{ label, name string }

const (
	urlLabel       = "__meta_url"
	fileLabel      = "__meta_filepath"
	dnsLabel       = "__meta_dns_name"
	serviceLabel   = "__meta_consul_service"
	namespaceLabel = "__meta_kubernetes_namespace"
)

// partOf returns the part of a target with some discovered labels. A URL or a file may pass on those of another kind.
func partOf(get func(label string) string) part {
	for _, label := range []string{urlLabel, fileLabel, dnsLabel, serviceLabel, namespaceLabel} {
		if name := get(label); name != "" {
			return part{label, name}
		}
	}
	return part{}
}

// partByLabels is for a target of an earlier run, whose discovered labels are not kept. Most jobs copy its
// namespace to a label. Without that, its end waits for all namespaces.
func partByLabels(job *config.ScrapeConfig, target labels.Labels) part {
	label := ""
	plain := relabel.DefaultRelabelConfig
	for _, c := range job.RelabelConfigs {
		if c.Action == relabel.Replace && slices.Equal(c.SourceLabels, model.LabelNames{namespaceLabel}) &&
			c.Regex.String() == plain.Regex.String() && c.Replacement == plain.Replacement {
			label = c.TargetLabel
		} else if c.Action == relabel.LabelMap || c.TargetLabel == label {
			label = ""
		}
	}
	if !target.Has(label) {
		return part{}
	}
	return part{namespaceLabel, target.Get(label)}
}

// answers are what one discoverer has said so far.
type answers struct {
	mu       sync.Mutex         // guards the rest
	heard    map[part]time.Time // when it first answered for each, be that with no targets. Any answer counts for the zero part
	listed   map[part]bool      // those that have had a target
	services []string           // that Consul has to answer for, or nil until they are known
}

func newAnswers() *answers { return &answers{heard: map[part]time.Time{}, listed: map[part]bool{}} }

func (s watchedSource) note(groups []*targetgroup.Group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hear := func(p part) { s.heard[p] = cmp.Or(s.heard[p], time.Now()) }
	hear(part{})
	for _, group := range groups {
		if group == nil {
			continue
		}
		hear(s.partOfGroup(group.Source))
		for _, target := range group.Targets {
			s.listed[partOf(func(l string) string {
				return string(cmp.Or(target[model.LabelName(l)], group.Labels[model.LabelName(l)]))
			})] = true
		}
	}
}

// partOfGroup goes by the name that the library gives a group, since an empty one has no labels.
func (s watchedSource) partOfGroup(name string) part {
	switch s.Config.(type) {
	case *file.SDConfig: // path:index
		return part{fileLabel, name[:max(0, strings.LastIndexByte(name, ':'))]}
	case *dns.SDConfig:
		return part{dnsLabel, name}
	case *consul.SDConfig:
		return part{serviceLabel, name}
	case *kubernetes.SDConfig: // kind/namespace/object, or node/object
		if fields := strings.Split(name, "/"); len(fields) == 3 {
			return part{namespaceLabel, fields[1]}
		}
	}
	return part{}
}

func (a *answers) addListed(parts map[part]bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.Copy(parts, a.listed)
}

// hasAnswered reports whether, by some time, the source had answered for a part, or for all that it has.
func (s watchedSource) hasAnswered(of part, by time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	heard := func(p part) bool { return !s.heard[p].IsZero() && !s.heard[p].After(by) }
	all := func(label string, names []string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !heard(part{label, name}) })
	}
	if of != (part{}) && heard(of) {
		return true
	}
	switch source := s.Config.(type) {
	case discovery.StaticConfig:
		return true
	case *http.SDConfig:
		return heard(part{})
	case *file.SDConfig:
		files, _ := filesOf(source) // A pattern often matches none, as *.yml beside *.json. If all do, a path is probably wrong.
		return heard(part{}) && len(files) > 0 && !slices.ContainsFunc(files, func(f string) bool { return !heard(part{fileLabel, f}) && !listsNothing(f) })
	case *dns.SDConfig: // It leaves out the names that it cannot resolve.
		return all(dnsLabel, source.Names)
	case *consul.SDConfig:
		return s.services != nil && all(serviceLabel, s.services)
	case *kubernetes.SDConfig: // It says nothing of a namespace until it has listed it, and then gives its objects in a burst.
		namespaces := namespacesOf(source)
		if len(namespaces) == 0 {
			return heard(part{})
		}
		return all(namespaceLabel, namespaces) || of.label == namespaceLabel && !slices.Contains(namespaces, of.name)
	}
	return false
}

// filesOf returns the files that a source reads, and whether one of its patterns matches none.
func filesOf(source discovery.Config) (files []string, lacking bool) {
	if source, ok := source.(*file.SDConfig); ok {
		for _, pattern := range source.Files {
			matched, _ := filepath.Glob(pattern) // A bad pattern matches none.
			files = append(files, matched...)
			lacking = lacking || len(matched) == 0
		}
	}
	return files, lacking
}

// listsNothing reports whether a file is an empty list. The library's answer for one does not say which file it is for.
func listsNothing(path string) bool {
	var groups []any
	content, err := os.ReadFile(path)
	return err == nil && yaml.Unmarshal(content, &groups) == nil && len(groups) == 0 && (groups != nil || filepath.Ext(path) != ".json")
}

// awaitServices learns which services a Consul source has to answer for. The library may take them from the catalog, and does not
// say which it has found, so the catalog is asked here too. That is repeated until all have answered, since one may go meanwhile.
func (s watchedSource) awaitServices(ctx context.Context, source *consul.SDConfig) {
	for !s.hasAnswered(part{}, time.Now()) {
		if services, err := servicesOf(ctx, source); err == nil { // The library logs the same error.
			s.mu.Lock()
			s.services = services
			s.mu.Unlock()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(source.RefreshInterval)):
		}
	}
}

func servicesOf(ctx context.Context, source *consul.SDConfig) ([]string, error) {
	if len(source.Services) > 0 && len(source.ServiceTags) == 0 && source.Filter == "" {
		return source.Services, nil
	}
	transport, err := common.NewClientFromConfig(source.HTTPClientConfig, "consul_sd")
	if err != nil {
		return nil, err
	}
	defer transport.CloseIdleConnections()
	transport.Timeout = time.Minute
	client, err := consulapi.NewClient(&consulapi.Config{
		Address: source.Server, PathPrefix: source.PathPrefix, Scheme: source.Scheme, Datacenter: source.Datacenter,
		Namespace: source.Namespace, Partition: source.Partition, Token: string(source.Token), HttpClient: transport,
	})
	if err != nil {
		return nil, err
	}
	query := consulapi.QueryOptions{AllowStale: source.AllowStale, NodeMeta: source.NodeMeta, Filter: source.Filter}
	catalog, _, err := client.Catalog().Services(query.WithContext(ctx))
	services := []string{}
	for name, tags := range catalog {
		tagged := !slices.ContainsFunc(source.ServiceTags, func(tag string) bool { return !slices.Contains(tags, tag) })
		if tagged && (len(source.Services) == 0 || slices.Contains(source.Services, name)) {
			services = append(services, name)
		}
	}
	return services, err
}
