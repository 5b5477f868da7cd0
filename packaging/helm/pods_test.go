package helm_test

import (
	"encoding/json"
	"fmt"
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
		{"servers: {objectStore: {url: s3://a/b, localRetention: 9d}}", `"--object-store=s3://a/b"`, 2},
		{"servers: {objectStore: {url: s3://a/b, localRetention: 9d}}", "--local-retention=9d", 2},
		{"{}", "--object-store", 0},
		{"image: {tag: 20270109}", "vouch:20270109", 5},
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

// kubernetesWith plays a cluster that has only some objects, which go by their paths.
func kubernetesWith(objects map[string]dict) http.HandlerFunc {
	objects["/version"] = dict{"major": "1", "minor": "33", "gitVersion": "v1.33.0"}
	objects["/api"] = dict{"versions": []string{"v1"}}
	var groups []dict
	for group, kinds := range map[string]string{
		"": "Pod ConfigMap Service ServiceAccount PersistentVolumeClaim", "batch": "Job", "apps": "DaemonSet StatefulSet Deployment", "policy": "PodDisruptionBudget",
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

// renderBeside renders the chart in a cluster that has some objects.
func renderBeside(t *testing.T, objects map[string]dict, values string, flags ...string) string {
	t.Helper()
	t.Setenv("KUBECACHEDIR", t.TempDir())
	kubernetes := httptest.NewServer(kubernetesWith(objects))
	defer kubernetes.Close()
	out, err := exec.Command(harness.Installed(t, "helm"), append([]string{"template", release, "vouch", "--namespace", namespace, "--set", "open=true,image.repository=vouch," + values,
		"--dry-run=server", "--disable-openapi-validation", "--kubeconfig", harness.File(t, "none", ""), "--kube-apiserver", kubernetes.URL}, flags...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v %s", err, out)
	}
	return string(out)
}

func TestCollectorsAreNotReplacedWhileAServerIsTooOldToExcuseTheirTargets(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"0.3.0", "0.5.0", "OnDelete"}, {"0.3.0", "0.3.0", "RollingUpdate"}, {"0.4.0", "0.5.0", "RollingUpdate"}, {"0.30.0", "0.31.0", "RollingUpdate"},
	} {
		pod := dict{"apiVersion": "v1", "kind": "Pod", "spec": dict{"containers": []dict{{"name": "server", "image": "vouch:" + c.from}}}}
		out := renderBeside(t, map[string]dict{"/api/v1/namespaces/" + namespace + "/pods/" + release + "-server-1": pod}, "image.tag="+c.to, "--show-only", "templates/collectors.yaml")
		if !strings.Contains(out, "updateStrategy: {type: "+c.want+"}") {
			t.Errorf("from %s to %s, want %s: %s", c.from, c.to, c.want, out)
		}
	}
}

func TestOnlyAFirstInstallOrdersACluster(t *testing.T) {
	volume := func(set string) map[string]dict {
		return map[string]dict{"/api/v1/namespaces/" + namespace + "/persistentvolumeclaims/data-" + release + "-" + set + "-0": {"apiVersion": "v1", "kind": "PersistentVolumeClaim"}}
	}
	lastJob := func(status dict) map[string]dict { // To `helm template`, an upgrade is revision 1 too.
		return map[string]dict{"/apis/batch/v1/namespaces/" + namespace + "/jobs/" + release + "-init-0": {"apiVersion": "batch/v1", "kind": "Job", "status": status}}
	}
	for name, c := range map[string]struct {
		objects         map[string]dict
		values          string
		upgrade, orders bool
	}{
		"an install":                          {map[string]dict{}, "", false, true},
		"one over the founders' volumes":      {volume("server"), "", false, true},
		"one beside an added server's volume": {volume("added"), "", false, false},
		"the same, at the user's word":        {volume("added"), "servers.init=true", false, true},
		"a restore":                           {map[string]dict{}, "servers.flags={--restore=/b}", false, false},
		"a restore in two words":              {map[string]dict{}, "servers.flags={--restore,/b}", false, false},
		"a later sync":                        {map[string]dict{}, "servers.init=false", false, false},
		"an upgrade":                          {map[string]dict{}, "", true, false},
		"the first upgrade":                   {lastJob(dict{"succeeded": 1}), "", true, false},
		"one that mends an install":           {lastJob(dict{"active": 1}), "", true, true},
	} {
		out := renderBeside(t, c.objects, c.values, fmt.Sprint("--is-upgrade=", c.upgrade))
		if strings.Contains(out, "kind: Job") != c.orders {
			t.Errorf("%s: want a Job: %v", name, c.orders)
		}
	}
}
