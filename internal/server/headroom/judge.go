package headroom

import (
	"errors"
	"fmt"
	"syscall"

	"vouch/internal/wire/apiv1"
)

const (
	// nearShare is of a team's limit, and of a server's cores. Above it, a cluster is slow to take in a backlog.
	nearShare = 0.8

	// lowDiskShare leaves two days to a server that is growing towards the default retention.
	lowDiskShare = 0.15
	// ampleDisk is enough for a small server on a large disk that it shares with others.
	ampleDisk = 1 << 30
	// leastDisk is what a shard wants to spare before it merges any files.
	leastDisk = 64 << 20
)

// A Volume is the file system of a server's folder.
type Volume struct {
	Size, Free int64
	NoInodes   bool
	Stored     int64 // by the server
	WriteError error // while the log cannot write
}

// Disk judges a server's volume.
func Disk(server string, v Volume) apiv1.ResourceUse {
	u := apiv1.ResourceUse{Resource: apiv1.Disk, Used: float64(v.Size - v.Free), Limit: float64(v.Size)}
	isRefusedRoom := errors.Is(v.WriteError, syscall.ENOSPC) || errors.Is(v.WriteError, syscall.EDQUOT)
	// The last bytes may never go, since a write that does not fit is taken back.
	isUsedUp := v.Free < min(leastDisk, v.Size/100)
	isLow := float64(v.Free) < lowDiskShare*float64(v.Size) && v.Free < max(ampleDisk, v.Stored)
	const advice = "make room, or restart it with a lower --retention-bytes"
	switch {
	case v.NoInodes:
		return warn(u, apiv1.Full, "VouchDiskFull", "the disk of %s is full, as it has no inodes left; delete some files that are not the server's", server)
	case isRefusedRoom || isUsedUp:
		return warn(u, apiv1.Full, "VouchDiskFull", "the disk of %s is full, and it cannot save or answer without room; %s", server, advice)
	case v.WriteError != nil:
		return warn(u, apiv1.Failing, "VouchDiskFailing", "the disk of %s takes no writes (%v), so it cannot save or answer; check the disk", server, v.WriteError)
	case isLow:
		return warn(u, apiv1.Near, "VouchDiskFilling", "the disk of %s is %.0f%% used, with %d MiB left; %s", server, percent(u), v.Free>>20, advice)
	}
	return u
}

// Memory takes what counts against the limits at which a server forgets ended series early, and refuses new ones.
func Memory(server string, used, soft, hard int64) apiv1.ResourceUse {
	u := apiv1.ResourceUse{Resource: apiv1.Memory, Used: float64(used), Limit: float64(hard)}
	const advice = "find what has grown with `vouch usage`, or raise --memory"
	switch {
	case used > hard:
		return warn(u, apiv1.Full, "VouchMemoryHigh", "the memory of %s is full, so it refuses new series; %s", server, advice)
	case used > soft:
		return warn(u, apiv1.Near, "VouchMemoryHigh", "%s has used %.0f%% of its memory for series, and will refuse new ones at 100%%; %s", server, percent(u), advice)
	}
	return u
}

// Cores are never full, since what a busy server refuses is counted by itself.
func Cores(server string, busy float64, cores int) apiv1.ResourceUse {
	u := apiv1.ResourceUse{Resource: apiv1.Cores, Used: busy, Limit: float64(cores)}
	if busy >= nearShare*u.Limit {
		return warn(u, apiv1.Near, "VouchCoresBusy", "the cores of %s are %.0f%% busy, which leaves too little for a backlog or a rush; add cores or servers", server, percent(u))
	}
	return u
}

var teamUnits = map[apiv1.Resource]string{
	apiv1.TeamSeries:   "series",
	apiv1.TeamSamples:  "samples a second",
	apiv1.TeamExact:    "raw samples a second",
	apiv1.TeamRules:    "rules",
	apiv1.TeamDeclared: "declared queries",
}

// Team judges one of a team's limits, which is 0 if it has none.
func Team(team string, resource apiv1.Resource, used float64, limit int) apiv1.ResourceUse {
	u := apiv1.ResourceUse{Resource: resource, Team: team, Used: used, Limit: float64(limit)}
	flag := resource
	if resource == apiv1.TeamDeclared {
		flag = apiv1.TeamRules
	}
	switch {
	case limit == 0:
	case resource == apiv1.TeamQueries: // Every dashboard that loads takes all the places, and its panels only wait.
	case used >= u.Limit:
		return warn(u, apiv1.Full, "VouchTeamNearLimit", "team %s has reached its limit of %d %s, and more are refused; use fewer, or raise its --%s", team, limit, teamUnits[resource], flag)
	case used >= nearShare*u.Limit:
		return warn(u, apiv1.Near, "VouchTeamNearLimit", "team %s uses %.0f of its %d %s; use fewer, or raise its --%s", team, used, limit, teamUnits[resource], flag)
	}
	return u
}

// Foreign is for a team in whose name a gateway has been pushed samples that are not its own.
func Foreign(team, selector string, samples float64) apiv1.ResourceUse {
	return warn(apiv1.ResourceUse{Resource: apiv1.TeamSelector, Team: team, Used: samples}, apiv1.Full, "VouchSamplesRefused",
		"samples that were pushed as team %s's were refused and are lost, since they do not match %s; correct their labels, or the selector", team, selector)
}

func warn(u apiv1.ResourceUse, level apiv1.Level, alert, format string, args ...any) apiv1.ResourceUse {
	u.Level, u.Runbook, u.Warning = level, alert, fmt.Sprintf(format, args...)
	return u
}

func percent(u apiv1.ResourceUse) float64 { return min(100, 100*u.Used/u.Limit) }
