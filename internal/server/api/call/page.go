package call

import "cmp"

const DefaultPage, MaxPage = 50, 1000

// PageSize reads the `limit` of a list that is always sent a page at a time.
func PageSize(p *Params) int {
	return min(cmp.Or(Param(p, "limit", 0, ParseLimit), DefaultPage), MaxPage)
}

// Page is never nil, so that JSON has a list.
func Page[T any](all []T, offset, limit int) []T {
	all = all[min(offset, len(all)):]
	return append([]T{}, all[:min(limit, len(all))]...)
}
