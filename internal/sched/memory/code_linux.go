package memory

import (
	"context"
	"debug/elf"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/sched/pause"
)

// ShedCode keeps only the part of the binary in memory that the process goes on using. A collector runs a tenth
// of it, but the kernel reads ahead by megabytes, and starting up touches every package. It is only advice to the
// kernel, so errors are ignored.
func ShedCode(ctx context.Context) {
	self, err := os.Open("/proc/self/exe")
	if err != nil {
		return
	}
	defer self.Close()
	binary, err := elf.NewFile(self)
	if err != nil || binary.Type != elf.ET_EXEC { // Only that kind is mapped at the addresses in its headers.
		return
	}
	advise := func(advice uintptr, unless elf.ProgFlag) {
		for _, p := range binary.Progs {
			if p.Type == elf.PT_LOAD && p.Flags&unless == 0 {
				unix.Syscall(unix.SYS_MADVISE, uintptr(p.Vaddr), uintptr(p.Filesz), advice)
			}
		}
	}
	advise(unix.MADV_RANDOM, 0)
	if pause.For(ctx, time.Minute) {
		advise(unix.MADV_DONTNEED, elf.PF_W)                       // What is never written can always be read from the file again.
		_ = unix.Fadvise(int(self.Fd()), 0, 0, unix.FADV_DONTNEED) // It spares the pages that other processes have mapped.
	}
}
