/*
 * One voter obtains the block of one proposal, while a Byzantine member describes blocks falsely.
 * README.md states the properties and the mutations, and check.sh lists the runs.
 */

/* A block is the set of its entries, and is its own hash. The entries that every block has are left out. */
#define SLOW          1 /* The commit of an honest member that may not have reached the voter. */
#define FIRST_COMMIT  2 /* The Byzantine member has signed two commits. */
#define SECOND_COMMIT 4
#define BOTH_COMMITS  (FIRST_COMMIT | SECOND_COMMIT)

/* A bitmap names members, so it does not tell the two commits apart. */
#define BYZANTINE 2
#define ABSENT    4 /* A member that has no commit. */
#define MEMBERS(block) (((block) & SLOW) | (((block) & BOTH_COMMITS) -> BYZANTINE : 0))
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))

typedef Description {
    bool exists;
    byte hash, members, attached
}
/* The voter keeps each sender's newest description of each kind. */
#define PROPOSAL 0
#define ANSWER   1
#define FALSE    2
Description descriptions[3];

byte pool;   /* The first entry of each member. */
byte frozen; /* A bitmap. */
byte proposed_hash, request_holdings, requested_count;
bool is_block_held, is_request_open, has_voted;
hidden byte inclusion, progress, is_unreached; /* Named, so that a violation reports the property. */

#define ADD_ENTRIES(entries) pool = pool | ((entries) & SLOW) | ((pool & BOTH_COMMITS) -> 0 : (entries) & BOTH_COMMITS)
#define AVAILABLE(index) ((pool & SLOW) | (descriptions[index].attached & SLOW) | \
    ((descriptions[index].attached & BOTH_COMMITS) -> descriptions[index].attached & BOTH_COMMITS : pool & BOTH_COMMITS))
#define HAS_ENTRIES(index) CONTAINS(MEMBERS(AVAILABLE(index)), descriptions[index].members)
#define BUILD(index) (AVAILABLE(index) & ((descriptions[index].members & SLOW) | ((descriptions[index].members & BYZANTINE) -> BOTH_COMMITS : 0)))
#define IS_RELEVANT(index) (descriptions[index].exists && descriptions[index].hash == proposed_hash)
#define RESOLVES(index) (IS_RELEVANT(index) && HAS_ENTRIES(index) && BUILD(index) == proposed_hash)

#ifdef MUTATE_SHARED_SLOT
/* The first description of a hash displaces the others. */
#define CAN_RESOLVE (!is_block_held && (IS_RELEVANT(FALSE) -> RESOLVES(FALSE) : (RESOLVES(PROPOSAL) || RESOLVES(ANSWER))))
#else
#define CAN_RESOLVE (!is_block_held && (RESOLVES(PROPOSAL) || RESOLVES(ANSWER) || RESOLVES(FALSE)))
#endif

#ifdef MUTATE_PENDING
/* A description that only lacks entries postpones the request. */
#define IS_POSTPONED (IS_RELEVANT(FALSE) && !HAS_ENTRIES(FALSE))
#else
#define IS_POSTPONED false
#endif
/* Progress must not need a second request. */
#define CAN_REQUEST (!is_block_held && requested_count == 0 && !IS_POSTPONED)

#ifdef MUTATE_FINGERPRINTS
#define LACKED(block) ((block) & ~((request_holdings & SLOW) | ((request_holdings & BOTH_COMMITS) -> BOTH_COMMITS : 0)))
#else
#define LACKED(block) ((block) & ~request_holdings)
#endif

#ifdef MUTATE_BITMAP
#define CAN_VOTE (!has_voted && is_block_held && CONTAINS(descriptions[PROPOSAL].members, frozen))
#else
#define CAN_VOTE (!has_voted && is_block_held && CONTAINS(MEMBERS(proposed_hash), frozen))
#endif

#define VOTE_AFTER_EQUIVOCATION (has_voted && (pool & FIRST_COMMIT) && (proposed_hash & SECOND_COMMIT))

inline choose_block(block) {
    if :: block = 0 :: block = FIRST_COMMIT :: block = SECOND_COMMIT fi;
    if :: skip :: block = block | SLOW fi
}

inline describe_falsely(index) {
    descriptions[index].exists = true;
    descriptions[index].hash = proposed_hash; /* A description of another hash is never read. */
    choose_block(descriptions[index].attached);
    select(new_members : 0 .. 7);
    descriptions[index].members = new_members;
    new_members = 0
}

/* Without the Byzantine member's help, some step of an honest member must stay enabled until the vote. */
inline check_properties() {
    inclusion = !has_voted || CONTAINS(MEMBERS(proposed_hash), frozen);
    assert(inclusion);
#ifdef HONEST_LEADER
    progress = has_voted || CAN_VOTE || CAN_RESOLVE || CAN_REQUEST || is_request_open;
    assert(progress);
#endif
#ifdef REACH
    is_unreached = !(REACH);
    assert(is_unreached);
#endif
}

active proctype voter() {
    byte new_members;
    atomic {
        choose_block(pool);
        frozen = MEMBERS(pool);
#ifdef HONEST_LEADER
        /* The leader has collected the voter's frozen set, but may hold the other commit. */
        choose_block(proposed_hash);
        proposed_hash = proposed_hash | (pool & SLOW) | ((proposed_hash & BOTH_COMMITS) -> 0 : pool & BOTH_COMMITS);
        descriptions[PROPOSAL].exists = true;
        descriptions[PROPOSAL].hash = proposed_hash;
        descriptions[PROPOSAL].members = MEMBERS(proposed_hash)
#else
        choose_block(proposed_hash);
        describe_falsely(PROPOSAL)
#endif
    }
end:
    do
    :: atomic {
        if
        :: !is_block_held -> describe_falsely(FALSE)
        :: ADD_ENTRIES(SLOW)
        :: ADD_ENTRIES(FIRST_COMMIT)
        :: ADD_ENTRIES(SECOND_COMMIT)
        :: CAN_RESOLVE -> is_block_held = true
        :: CAN_REQUEST -> requested_count++; is_request_open = true; request_holdings = pool
        :: is_request_open ->
            is_request_open = false;
            descriptions[ANSWER].exists = true;
            descriptions[ANSWER].hash = proposed_hash;
            descriptions[ANSWER].members = MEMBERS(proposed_hash);
            descriptions[ANSWER].attached = LACKED(proposed_hash);
            ADD_ENTRIES(descriptions[ANSWER].attached)
        :: CAN_VOTE -> has_voted = true
        fi;
        check_properties()
    }
    od
}
