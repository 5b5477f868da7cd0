package slabs

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"

	"vouch/internal/promql/program"
)

// ErrBug is in the error of work that has panicked.
var ErrBug = errors.New("computing its summaries met a bug")

// Guard turns a panic into an error. It is for a build or a mend on a goroutine that is no query's. Their definitions are any
// client's, and a retry goes to the next replica, so a panic that ended the process would end every server in turn.
func Guard(work func() error) (err error) {
	defer func() {
		switch value := recover(); {
		case value == nil:
		case isBug(value): // It has been reported on another core.
			err = value.(error)
		default:
			program.Panics.Add(1)
			slog.Error("a build or a mend of summaries met a bug; please report it", "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w (%.200v); please report it, with the server's log", ErrBug, value)
		}
	}()
	return work()
}

func isBug(value any) bool {
	err, _ := value.(error)
	return errors.Is(err, ErrBug)
}
