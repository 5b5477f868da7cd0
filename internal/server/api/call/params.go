package call

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
)

// Params reads a request's parameters and remembers the first that was wrong. One that is
// missing or wrong reads as its fallback.
type Params struct {
	url.Values
	Now int64 // the time of an instant query that names none
	Err error
}

func (p *Params) Reject(name, format string, args ...any) {
	if p.Err == nil {
		p.Err = BadRequest("invalid parameter %q: %s", name, fmt.Sprintf(format, args...))
	}
}

func (p *Params) Require(names ...string) {
	for _, name := range names {
		if p.Get(name) == "" {
			p.Reject(name, "it is required")
		}
	}
}

func Param[T any](p *Params, name string, fallback T, parse func(string) (T, error)) T {
	text := p.Get(name)
	if text == "" {
		return fallback
	}
	v, err := parse(text)
	if err != nil {
		p.Reject(name, "%v", err)
		return fallback
	}
	return v
}

func Choice[T ~string](p *Params, name string, fallback T, choices ...T) T {
	return Param(p, name, fallback, func(text string) (T, error) {
		if !slices.Contains(choices, T(text)) {
			return "", fmt.Errorf("%q is not one of %q", text, slices.Clone(choices))
		}
		return T(text), nil
	})
}

func ParseLimit(text string) (int, error) {
	if n, err := strconv.Atoi(text); err == nil && n >= 0 {
		return n, nil
	}
	return 0, errors.New("it must be a whole number, or 0 for no limit")
}

func (p *Params) AllowsUnconfirmed() bool {
	return Choice(p, "unconfirmed", "refuse", "refuse", "allow") == "allow"
}
