/*
 * The restart handshake over several heights: any honest member can lose its log or its rounds,
 * and 1 Byzantine member votes at every height and answers with any height.
 * README.md states the property and the mutations, and check.sh lists the runs.
 */

#ifndef HONEST_COUNT
#define HONEST_COUNT 3 /* At most 4. */
#endif
#ifndef MAX_LOSSES
#define MAX_LOSSES 3
#endif
#ifndef MAX_HEIGHT
#define MAX_HEIGHT 5 /* At most 5. */
#endif
#define UNKNOWN 7

#define IS_QUORUM(honest_weight) (3 * ((honest_weight) + 1) > 2 * (HONEST_COUNT + 1))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Member {
    byte height = 1;
    byte lost_below;     /* It does not vote below this height. UNKNOWN until the handshake ends. */
    byte answers;        /* The honest members whose answer counts. */
    byte answer_height;  /* The highest height in those answers. */
    byte highest_vote;   /* Known only to the model, as is the next. */
    byte highest_lost_vote
}
Member members[HONEST_COUNT];
#define self members[_pid]

byte decided_height;
byte next_voters; /* The honest members that have voted at decided_height + 1. */
byte loss_count;
hidden byte is_vote_new, is_unreached; /* Named, so that a violation reports the property. */

#define HAS_LOST_VOTES(member) (members[member].height < members[member].lost_below)
#define VOTES_AFTER_TWO_LOSSES (members[0].highest_lost_vote > 0 && members[1].highest_lost_vote > 0 && (next_voters & 3) == 3 && \
    members[0].highest_vote > members[0].highest_lost_vote && members[1].highest_vote > members[1].highest_lost_vote)

inline cast_vote() {
    is_vote_new = self.height > self.highest_lost_vote;
    assert(is_vote_new);
    self.highest_vote = MAX(self.highest_vote, self.height);
    next_voters = next_voters | (self.height > decided_height -> 1 << _pid : 0);
#ifdef REACH
    is_unreached = !(REACH);
    assert(is_unreached);
#endif
}

inline clear_answers() {
#ifndef MUTATE_NONCE
    self.answers = 0;
    self.answer_height = 0;
#endif
    skip
}

inline lose_log(new_height) {
    loss_count++;
    self.height = new_height;
    self.lost_below = UNKNOWN;
    self.highest_lost_vote = self.highest_vote;
    clear_answers()
}

/* The log holds only the height in progress, and records where it starts. */
inline lose_rounds() {
    loss_count++;
    self.highest_lost_vote = MAX(self.highest_lost_vote, (self.highest_vote < self.height -> self.highest_vote : self.height - 1));
#ifndef MUTATE_LOG_START
    self.lost_below = MAX(self.lost_below, self.height);
#endif
    self.height = 1;
    clear_answers()
}

#ifdef MUTATE_COUNT_LOST
#define CAN_ANSWER(peer) true
#else
#define CAN_ANSWER(peer) !HAS_LOST_VOTES(peer)
#endif
#define ANSWER_STEP(peer) :: d_step { \
    peer < HONEST_COUNT && self.lost_below == UNKNOWN && !(self.answers & 1 << peer) && CAN_ANSWER(peer % HONEST_COUNT) -> \
    self.answers = self.answers | 1 << peer; self.answer_height = MAX(self.answer_height, members[peer % HONEST_COUNT].height) }

#ifdef MUTATE_ANSWER_HEIGHT
#define HAS_REACHED_ANSWERS true
#else
#define HAS_REACHED_ANSWERS (self.height >= self.answer_height)
#endif
#ifdef MUTATE_ONE_HEIGHT
#define SKIPPED_HEIGHTS 1
#else
#define SKIPPED_HEIGHTS 2
#endif

active [HONEST_COUNT] proctype honest_member() {
end:
    do
    :: d_step { !HAS_LOST_VOTES(_pid) && self.height <= MAX_HEIGHT -> cast_vote() }
    :: d_step { IS_QUORUM(COUNT(next_voters)) && decided_height + 1 < MAX_HEIGHT -> decided_height++; next_voters = 0 }
    :: d_step { self.height <= decided_height -> self.height++ }
    :: d_step { loss_count < MAX_LOSSES -> lose_log(1) }
    :: d_step { loss_count < MAX_LOSSES -> lose_log(self.height) }
    :: d_step { loss_count < MAX_LOSSES && self.height > 1 -> lose_rounds() }
    ANSWER_STEP(0) ANSWER_STEP(1) ANSWER_STEP(2) ANSWER_STEP(3)
    :: d_step {
        self.lost_below == UNKNOWN && IS_QUORUM(COUNT(self.answers)) && HAS_REACHED_ANSWERS && self.height + SKIPPED_HEIGHTS < UNKNOWN ->
        self.lost_below = self.height + SKIPPED_HEIGHTS;
        clear_answers()
    }
#ifdef MUTATE_TIMEOUT
    :: d_step { HAS_LOST_VOTES(_pid) && self.lost_below != UNKNOWN -> self.lost_below = 0 }
#endif
    od
}
