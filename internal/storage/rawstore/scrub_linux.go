package rawstore

import "syscall"

const uncached = syscall.O_DIRECT
