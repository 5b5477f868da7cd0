package server

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	core "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/tools/clientcmd"
)

const (
	zoneLabel   = "topology.kubernetes.io/zone"
	nodeTimeout = 5 * time.Second
)

// ZoneOfNode asks Kubernetes, which before 1.35 gives a pod its node's name and none of its labels. A server that has run
// before keeps its zone if there is no answer, so that it can restart while the API server is away.
func (c Config) ZoneOfNode(ctx context.Context, node string, log *slog.Logger) (string, error) {
	labels, err := labelsOfNode(ctx, node)
	if err == nil {
		if labels[zoneLabel] == "" {
			log.Warn("this server's node has no zone; label it, and restart the server", "node", node, "label", zoneLabel)
		}
		return labels[zoneLabel], nil
	}
	if _, unused := os.Stat(c.identityFile()); unused != nil {
		return "", fmt.Errorf("cannot read the zone of the node %s: %w; let the pod's service account get nodes, or give --zone instead", node, err)
	}
	log.Warn("cannot read the zone of this server's node, and keeping the one that it had; check the API server and the service account", "node", node, "err", err)
	return "", nil
}

// labelsOfNode goes by $KUBECONFIG, or else by the pod's service account.
func labelsOfNode(ctx context.Context, name string) (map[string]string, error) {
	access, err := clientcmd.NewNonInteractiveDeferredLoadingClientConfig(clientcmd.NewDefaultClientConfigLoadingRules(), nil).ClientConfig()
	if err != nil {
		return nil, err
	}
	client, err := core.NewForConfig(access)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	node, err := client.Nodes().Get(ctx, name, metav1.GetOptions{})
	if err != nil {
		return nil, err
	}
	return node.Labels, nil
}
