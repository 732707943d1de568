package node

// The Go runtime's monitor thread sleeps 20 µs at a time while the process is busy, which on one core is hundreds of
// context switches a round. Timer slack lengthens those sleeps, and delays other timers by at most the same amount
// (journal/cpu.md). Threads inherit the slack when they start, so a constructor sets it before the runtime exists.

/*
#include <sys/prctl.h>

#define TIMER_SLACK_NS 1000000UL

__attribute__((constructor)) static void set_timer_slack(void) { prctl(PR_SET_TIMERSLACK, TIMER_SLACK_NS, 0UL, 0UL, 0UL); }
*/
import "C"
