package promjson

import (
	"math"
	"strconv"
)

// AppendNumber appends a bare JSON number. JSON has none for NaN and the infinities, which
// become null.
func AppendNumber(dst []byte, v float64) []byte {
	if math.IsNaN(v) || math.IsInf(v, 0) {
		return append(dst, "null"...)
	}
	return appendFloat(dst, v)
}

// AppendSeconds is AppendNumber, but quicker for a time in whole milliseconds.
func AppendSeconds(dst []byte, v float64) []byte {
	ms := int64(v*1000 + 0.5)
	if v < 1 || v > 1e11 || float64(ms)/1000 != v {
		return AppendNumber(dst, v)
	}
	dst = appendTime(dst, ms)
	for ms%1000 != 0 && dst[len(dst)-1] == '0' {
		dst = dst[:len(dst)-1]
	}
	return dst
}

// appendValue appends a sample's value, which is quoted so that it can be NaN or infinite.
func appendValue(dst []byte, v float64) []byte {
	return append(appendFloat(append(dst, '"'), v), '"')
}

func appendFloat(dst []byte, v float64) []byte {
	size := math.Abs(v)
	switch {
	case size >= 1 && size < 1<<53 && v == math.Trunc(v):
		return strconv.AppendInt(dst, int64(v), 10) // The same digits, sooner.
	case size != 0 && (size < 1e-6 || size >= 1e21):
		return strconv.AppendFloat(dst, v, 'e', -1, 64)
	default:
		return strconv.AppendFloat(dst, v, 'f', -1, 64)
	}
}

// appendTime appends seconds, with three decimals or none.
func appendTime(dst []byte, t int64) []byte {
	ms := uint64(t)
	if t < 0 {
		dst = append(dst, '-')
		ms = -ms
	}
	dst = strconv.AppendUint(dst, ms/1000, 10)
	ms %= 1000
	if ms != 0 {
		dst = append(dst, '.', '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10))
	}
	return dst
}

// AppendString appends a quoted string, escaping only what JSON requires.
func AppendString(dst []byte, s string) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	done := 0
	for i := range len(s) {
		c := s[i]
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		dst = append(dst, s[done:i]...)
		done = i + 1
		switch c {
		case '"', '\\':
			dst = append(dst, '\\', c)
		case '\n':
			dst = append(dst, `\n`...)
		case '\r':
			dst = append(dst, `\r`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(append(dst, s[done:]...), '"')
}
