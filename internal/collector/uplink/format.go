package uplink

import (
	"net/http"
	"strconv"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// writes is the format of this collector's batches: the cluster's as last heard, or the nearest that it knows.
// A server refuses a request whole if that is too new, and its reply corrects the next.
func (u *Uplink) writes() int {
	if heard := u.clusterFormat.Load(); heard != 0 {
		return format.Nearest(int(heard))
	}
	return format.Newest()
}

// Format is the cluster's as last heard. Until then it is the oldest that this collector knows.
func (u *Uplink) Format() int { return format.Nearest(int(u.clusterFormat.Load())) }

func (u *Uplink) hearFormat(reply http.Header) {
	if header := reply.Get(format.Header); header != "" {
		heard, _ := strconv.ParseInt(header, 10, 64)
		u.clusterFormat.Store(heard)
	}
}

// forCluster returns batches in the format that this collector writes. It leaves its argument as it is.
func (u *Uplink) forCluster(encoded [][]byte) [][]byte {
	f := u.writes()
	if f == format.Newest() {
		return encoded
	}
	rewritten := make([][]byte, len(encoded))
	for i, one := range encoded {
		rewritten[i] = one
		// An import loses nothing by being refused until the upgrade is done. Without its notes, it would be misjudged for good.
		if h, _ := batch.HeaderOf(one); !h.Imported {
			rewritten[i] = batch.Rewrite(one, f)
		}
	}
	return rewritten
}
