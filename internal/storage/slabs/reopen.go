package slabs

import "vouch/internal/promql/plan"

// What puts a view over budget mostly passes: a leak of series, other views that fill the shard, busy cores.
// Only computing it tells, so it is tried again, but seldom enough that one which never fits costs little.

// These bound the rest before that, in milliseconds.
const soonestRetry, latestRetry = 30_000, 30 * 60_000

// A closure is what is known of a view's last time over budget.
type closure struct {
	why       string // until it has been filled again
	retryAt   int64
	hadBytes  int64 // by then
	retriedAt int64 // 0 unless it is being filled again
	retryTook int64
}

// restAfterClosure is longer the more the last try has cost.
func (v *view) restAfterClosure() int64 {
	if v.class >= learned {
		return latestRetry
	}
	return min(max(soonestRetry, 4*v.retryTook), latestRetry)
}

// reopen gives another chance to the views that are due one, the most valuable first.
func (all *views) reopen(clock int64) {
	var due []plan.Entry
	expected := all.bytes
	for _, v := range all.inOrder() {
		isDue := v.closed && clock >= v.retryAt || !v.closed && v.shortUntil != 0 && clock >= v.shortUntil
		if !isDue {
			continue
		}
		// Without ample room it would only push another out.
		if v.why == all.budget.full() && expected > 0 && expected+v.hadBytes > all.budget.limitFor(v)-all.budget.ShardBytes/4 {
			continue
		}
		if e, planned := all.plan.Find(v.ID); planned {
			expected += v.hadBytes
			due = append(due, e)
		}
	}
	if len(due) > 0 {
		all.apply(due, nil)
	}
}

// renew replaces a closed view by one that is yet to be filled.
func (all *views) renew(closed *view, clock int64) *view {
	all.remove(closed)
	v := all.create(closed.View, nil)
	v.closure = closure{why: closed.why, retriedAt: clock}
	return v
}
