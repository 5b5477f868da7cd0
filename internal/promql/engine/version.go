package engine

import (
	"runtime/debug"
	"strings"
)

// Version is that of the linked Prometheus, such as 3.16.0, or "" if the build does not say.
func Version() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, dep := range build.Deps {
			// Prometheus 3.16.0 is the module v0.316.0.
			if v, ok := strings.CutPrefix(dep.Version, "v0."); ok && dep.Path == "github.com/prometheus/prometheus" {
				return v[:1] + "." + strings.TrimPrefix(v[1:], "0")
			}
		}
	}
	return ""
}
