package memory

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"vouch/internal/sched/pause"
)

const (
	hugePage = 2 << 20
	// Every joinEvery, pages are joined for up to joinFor. Each takes a millisecond or so, in which a page fault would wait.
	joinEvery, joinFor = time.Second, 40 * time.Millisecond
	// The processor has the addresses of a heap below leastJoinedHeap mostly at hand anyway.
	leastJoinedHeap = 256 << 20
)

// JoinPages has the kernel back the heap with huge pages, until ctx ends. A server's time goes mostly to cache misses, and
// in a virtual machine those then take half as long. Go leaves this to a setting of the machine, which is seldom on, as it
// wastes memory. This takes none, since it joins only pages that are all in use. It is only advice, so errors are ignored.
func JoinPages(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(setting, []byte("[madvise]")) {
		return
	}
	for next := uintptr(0); pause.For(ctx, joinEvery); {
		start, end := heapMapping()
		if end-start < leastJoinedHeap {
			continue
		}
		next = max(next, (start+hugePage-1)&^(hugePage-1))
		for began := time.Now(); next+hugePage <= end && time.Since(began) < joinFor; next += hugePage {
			if isResident(next) {
				unix.Syscall(unix.SYS_MADVISE, next, hugePage, unix.MADV_COLLAPSE)
			}
		}
		if next+hugePage > end {
			next = 0
			pause.For(ctx, 10*joinEvery)
		}
	}
}

// heapMapping returns the addresses of the heap, or zeros.
func heapMapping() (start, end uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	inside := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for line := range strings.Lines(string(maps)) {
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= inside && inside < end {
			return start, end
		}
	}
	return 0, 0
}

// isResident reports whether all the small pages of a huge one are in memory.
func isResident(address uintptr) bool {
	pages := make([]byte, hugePage/os.Getpagesize())
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, address, hugePage, uintptr(unsafe.Pointer(&pages[0])))
	return failure == 0 && bytes.IndexByte(pages, 0) < 0
}
