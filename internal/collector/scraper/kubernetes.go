package scraper

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	common "github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/discovery/kubernetes"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/metadata"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"

	"vouch/internal/sched/pause"
)

// The library's Kubernetes discovery says nothing of a namespace in which it finds no object, just as when the API server hangs.
// So the API server is asked here too, about the namespaces of which the library has said nothing.

const (
	// firstListAfter gives the library time to answer, so that mostly only empty lists are asked for.
	firstListAfter    = time.Second
	listsAtLeastEvery = 15 * time.Second
)

// resources are the objects that each role makes its targets of.
var resources = map[kubernetes.Role]schema.GroupVersionResource{
	kubernetes.RoleNode:          {Version: "v1", Resource: "nodes"},
	kubernetes.RolePod:           {Version: "v1", Resource: "pods"},
	kubernetes.RoleService:       {Version: "v1", Resource: "services"},
	kubernetes.RoleEndpoint:      {Version: "v1", Resource: "endpoints"},
	kubernetes.RoleEndpointSlice: {Group: "discovery.k8s.io", Version: "v1", Resource: "endpointslices"},
	kubernetes.RoleIngress:       {Group: "networking.k8s.io", Version: "v1", Resource: "ingresses"},
}

// namespacesOf returns the namespaces that a source lists one by one. It returns none if one list has all of its objects.
func namespacesOf(source *kubernetes.SDConfig) []string {
	names := source.NamespaceDiscovery.Names
	if source.Role == kubernetes.RoleNode || slices.Contains(names, "") {
		return nil
	} else if source.NamespaceDiscovery.IncludeOwnNamespace {
		if own, err := os.ReadFile("/var/run/secrets/kubernetes.io/serviceaccount/namespace"); err == nil {
			return append(slices.Clone(names), string(own))
		}
	}
	return names
}

// awaitEmptyLists answers for the parts of a Kubernetes source that have no object, until all parts have an answer.
func (s watchedSource) awaitEmptyLists(ctx context.Context, source *kubernetes.SDConfig) {
	client, err := kubernetesClient(source)
	if err != nil {
		return // The library has failed likewise, and logged why.
	}
	var parts []part
	for _, namespace := range namespacesOf(source) {
		parts = append(parts, part{namespaceLabel, namespace})
	}
	if parts == nil {
		parts = []part{{}}
	}
	isAnswered := func(p part) bool { return s.hasAnswered(p, time.Now()) }
	for wait := firstListAfter; len(parts) > 0 && pause.For(ctx, wait); wait = min(2*wait, listsAtLeastEvery) {
		parts = slices.DeleteFunc(parts, isAnswered)
		for _, p := range parts {
			if listsNoObject(ctx, client, source, p.name) {
				s.mu.Lock()
				s.heard[p] = cmp.Or(s.heard[p], time.Now())
				s.mu.Unlock()
			}
		}
	}
}

// listsNoObject is false after any error, which the library meets too, and logs.
func listsNoObject(ctx context.Context, client metadata.Interface, source *kubernetes.SDConfig, namespace string) bool {
	options := metav1.ListOptions{Limit: 1, ResourceVersion: "0"} // From the server's cache, like the library's first list.
	for _, selector := range source.Selectors {
		if selector.Role == source.Role {
			options.LabelSelector = selector.Label
			options.FieldSelector = selector.Field
		}
	}
	list, err := client.Resource(resources[source.Role]).Namespace(namespace).List(ctx, options)
	return err == nil && list.ResourceVersion != "" && len(list.Items) == 0 && list.Continue == ""
}

// kubernetesClient reaches the API server that the library does, with the same credentials.
func kubernetesClient(source *kubernetes.SDConfig) (_ metadata.Interface, err error) {
	var cfg *rest.Config
	switch {
	case source.APIServer.URL != nil:
		cfg = &rest.Config{Host: source.APIServer.String()}
		cfg.Transport, err = common.NewRoundTripperFromConfig(source.HTTPClientConfig, "kubernetes_sd", common.WithKeepAlivesDisabled())
	case source.KubeConfig != "":
		cfg, err = clientcmd.BuildConfigFromFlags("", source.KubeConfig)
	default:
		cfg, err = rest.InClusterConfig()
	}
	if err != nil {
		return nil, err
	}
	cfg.Timeout = listsAtLeastEvery
	return metadata.NewForConfig(cfg)
}
