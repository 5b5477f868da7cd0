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
// wastes memory. It is only advice, so errors are ignored.
//
// Few huge pages are all in use, since Go gives memory back from everywhere. But it fills those holes before it takes more. So
// pages are joined that are mostly in use, unless the heap has ever come near the server's bound.
func JoinPages(ctx context.Context, bound Size) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if !bytes.Contains(setting, []byte("[madvise]")) {
		return
	}
	for next := uintptr(0); pause.For(ctx, joinEvery); {
		start, end := heapMapping()
		if end-start < leastJoinedHeap {
			continue
		}
		holes := hugePage / os.Getpagesize() / 3
		if int64(end-start) > bound.heap()/4*3 {
			holes = 0
		}
		next = max(next, (start+hugePage-1)&^(hugePage-1))
		for began := time.Now(); next+hugePage <= end && time.Since(began) < joinFor; next += hugePage {
			if isResident(next, holes) {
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

// isResident reports whether all but so many of the small pages of a huge one are in memory.
func isResident(address uintptr, holes int) bool {
	pages := make([]byte, hugePage/os.Getpagesize())
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, address, hugePage, uintptr(unsafe.Pointer(&pages[0])))
	return failure == 0 && bytes.Count(pages, []byte{0}) <= holes
}
