package helm_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"strings"
	"testing"

	"vouch/tools/harness"
)

func TestValuesReachThePodsThatTheyAreFor(t *testing.T) {
	helm := harness.Installed(t, "helm")
	const byRack = "servers: {affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: rack}]}}}"
	for _, c := range []struct {
		values, text string
		times        int
	}{
		{byRack, `"topologyKey":"kubernetes.io/hostname"`, 2},
		{byRack, `"topologyKey":"rack"`, 2},
		{"servers: {added: 1, flags: [--restore=/backup]}", "--restore=", 1},
		{"servers: {added: 1, flags: [--restore, /backup, --retention=9d]}", `"--restore"`, 1},
		{"servers: {added: 1, flags: [--restore, /backup, --retention=9d]}", `"/backup"`, 1},
		{"servers: {added: 1, flags: [--restore, /backup, --retention=9d]}", "--retention=9d", 2},
		{"image: {tag: 20270109}", "vouch:20270109", 4},
		{"{}", "hostPath:", 1},
		{"{}", "/var/lib/vouch-receipt", 2}, // A gateway's --dir, and its volume.
		{"collectors: {spoolOnNode: false}", "hostPath:", 0},
	} {
		command := exec.Command(helm, "template", release, "vouch", "--set", "open=true,image.repository=vouch", "--values", "-")
		command.Stdin = strings.NewReader(c.values)
		out, err := command.CombinedOutput()
		if got := strings.Count(string(out), c.text); err != nil || got != c.times {
			t.Errorf("%s gives %s %d times: %v %.300s", c.values, c.text, got, err, out)
		}
	}
}

// kubernetesWith plays a cluster whose only object is a server's pod.
func kubernetesWith(image string) http.HandlerFunc {
	objects := map[string]dict{
		"/version": {"major": "1", "minor": "33", "gitVersion": "v1.33.0"},
		"/api":     {"versions": []string{"v1"}},
		"/api/v1/namespaces/" + namespace + "/pods/" + release + "-server-1": {
			"apiVersion": "v1", "kind": "Pod", "spec": dict{"containers": []dict{{"name": "server", "image": image}}},
		},
	}
	var groups []dict
	for group, kinds := range map[string]string{
		"": "Pod ConfigMap Service ServiceAccount", "apps": "DaemonSet StatefulSet Deployment", "policy": "PodDisruptionBudget",
		"rbac.authorization.k8s.io": "ClusterRole ClusterRoleBinding",
	} {
		var resources []dict
		for kind := range strings.FieldsSeq(kinds) {
			resources = append(resources, dict{"name": strings.ToLower(kind) + "s", "kind": kind, "namespaced": true})
		}
		root, version := "/api/", path.Join(group, "v1")
		if group != "" {
			root, groups = "/apis/", append(groups, dict{"name": group, "versions": []dict{{"groupVersion": version, "version": "v1"}}})
		}
		objects[root+version] = dict{"groupVersion": version, "resources": resources}
	}
	objects["/apis"] = dict{"groups": groups}
	return func(w http.ResponseWriter, r *http.Request) {
		if objects[r.URL.Path] == nil {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(objects[r.URL.Path]) // Helm then fails.
	}
}

func TestCollectorsAreNotReplacedWhileAServerIsTooOldToExcuseTheirTargets(t *testing.T) {
	helm := harness.Installed(t, "helm")
	t.Setenv("KUBECACHEDIR", t.TempDir())
	for _, c := range []struct{ from, to, want string }{
		{"0.3.0", "0.5.0", "OnDelete"}, {"0.3.0", "0.3.0", "RollingUpdate"}, {"0.4.0", "0.5.0", "RollingUpdate"}, {"0.30.0", "0.31.0", "RollingUpdate"},
	} {
		kubernetes := httptest.NewServer(kubernetesWith("vouch:" + c.from))
		out, err := exec.Command(helm, "template", release, "vouch", "--namespace", namespace, "--set", "open=true,image.repository=vouch,image.tag="+c.to,
			"--show-only", "templates/collectors.yaml", "--dry-run=server", "--disable-openapi-validation",
			"--kubeconfig", harness.File(t, "none", ""), "--kube-apiserver", kubernetes.URL).CombinedOutput()
		kubernetes.Close()
		if err != nil || !strings.Contains(string(out), "updateStrategy: {type: "+c.want+"}") {
			t.Errorf("from %s to %s, want %s: %v %s", c.from, c.to, c.want, err, out)
		}
	}
}
