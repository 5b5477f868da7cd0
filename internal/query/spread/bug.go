package spread

import (
	"fmt"
	"runtime/debug"
)

// A Bug is a panic, which has failed one query. Rules, warming and prefetching ask the same again after every
// start, so a panic that ended the process would end every server for good.
type Bug struct {
	Value any
	Stack []byte
}

// NewBug is for a deferred function, where the stack is still that of the panic.
func NewBug(value any) *Bug { return &Bug{value, debug.Stack()} }

func (b *Bug) Error() string {
	return fmt.Sprintf("the query met a bug (%v); please report it, with the server's log", b.Value)
}
