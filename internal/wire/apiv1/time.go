package apiv1

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
)

// ParseTime reads Unix seconds or an RFC 3339 time, and returns Unix milliseconds.
func ParseTime(text string) (int64, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) && !math.IsInf(seconds, 0) {
		// Clients ask for "all of time" with enormous numbers.
		return int64(min(max(math.Round(seconds*1000), -Farthest), Farthest)), nil
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return t.UnixMilli(), nil
	}
	switch text { // Prometheus's clients send these for "all of time".
	case "-292273086-05-16T16:47:06Z":
		return -Farthest, nil
	case "292277025-08-18T07:12:54.999999999Z":
		return Farthest, nil
	}
	return 0, fmt.Errorf("%q is neither Unix seconds nor an RFC 3339 time", text)
}

// ParseDuration reads seconds or a Prometheus duration, such as 1m30s.
func ParseDuration(text string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		d, err := model.ParseDuration(text)
		if err != nil {
			return 0, fmt.Errorf("%q is neither seconds nor a duration such as 1m30s", text)
		}
		return time.Duration(d), nil
	}
	if !(seconds >= 0 && seconds*1e9 < math.MaxInt64) {
		return 0, fmt.Errorf("%s seconds is negative or too long", text)
	}
	return time.Duration(math.Round(seconds * 1e9)), nil
}

// Farthest bounds times, in milliseconds, so that arithmetic on them cannot overflow.
const Farthest = 1 << 53
