package format

import (
	"fmt"
	"strconv"
	"strings"
)

// ClusterName names a new cluster. The name says in which format the cluster was founded, since it is the one thing that
// every server, collector and backup of the cluster has, and that never changes.
func ClusterName(random uint64) string { return fmt.Sprintf("%016xv%d", random, Current) }

// Founded returns the format in which a cluster was founded, or 0 if that was before format 6.
// A default that changes the labels of series holds only for the clusters that have always had it.
func Founded(cluster string) int {
	_, suffix, _ := strings.Cut(cluster, "v")
	format, _ := strconv.Atoi(suffix) // Older names have none.
	return format
}
