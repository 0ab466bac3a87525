package local

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the child, so that the cluster stops in order,
// and has the kernel kill the child when the thread that started it ends.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
