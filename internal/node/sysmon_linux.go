package node

/*
#include <signal.h>
#include <sys/prctl.h>

#define SYSMON_TIMER_SLACK_NS 5000000UL

static void raise_timer_slack(int signal_number) { prctl(PR_SET_TIMERSLACK, SYSMON_TIMER_SLACK_NS, 0UL, 0UL, 0UL); }

// Returns the signal number, or -1.
static int install_handler(void) {
	struct sigaction action = {.sa_handler = raise_timer_slack, .sa_flags = SA_ONSTACK | SA_RESTART};
	return sigaction(SIGRTMAX, &action, 0) == 0 ? SIGRTMAX : -1;
}
*/
import "C"

import (
	"os"
	"strconv"
	"syscall"
)

const sysmonTimerSlackNs = C.SYSMON_TIMER_SLACK_NS

// throttleSysmon gives timer slack to the runtime's monitor thread, which otherwise wakes every
// 70 µs while the process is busy (journal/cpu.md). Go timers run on other threads and stay precise.
// Without privileges a thread can set only its own slack, so a signal handler does it.
func throttleSysmon() error {
	threadID, err := findSysmonThread()
	if err != nil {
		return err
	}
	signal, err := C.install_handler()
	if signal < 0 {
		return err
	}
	return syscall.Tgkill(os.Getpid(), threadID, syscall.Signal(signal))
}

// findSysmonThread returns the first thread after the main one. The kernel lists them in order of creation.
func findSysmonThread() (threadID int, err error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(2)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(names[len(names)-1])
}
