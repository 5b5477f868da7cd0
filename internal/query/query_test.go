package query_test

import (
	"strconv"
	"time"

	"vouch/internal/query"
)

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func exactValues(r *query.Request) { r.MaxError = 0 }

func formatFloat(v float64) string { return strconv.FormatFloat(v, 'g', -1, 64) }
