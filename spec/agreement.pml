/*
 * Single-shot weighted Simplex with locks at one height: 3 honest members, 1 Byzantine member, 3 views.
 * README.md lists the options, the properties and the abstractions.
 */

#ifndef VIEW_COUNT
#define VIEW_COUNT 3 /* At most 3. */
#endif

#ifdef BYZANTINE_THIRD
#define WEIGHT(member)   ((member) == 0 -> 2 : 1)
#define BYZANTINE_WEIGHT 2
#define TOTAL_WEIGHT     6
#else
#define WEIGHT(member)   1
#define BYZANTINE_WEIGHT 1
#define TOTAL_WEIGHT     4
#endif

#ifdef MUTATE_QUORUM
#define IS_QUORUM(weight) (3 * (weight) >= 2 * TOTAL_WEIGHT)
#else
#define IS_QUORUM(weight) (3 * (weight) > 2 * TOTAL_WEIGHT)
#endif

/*
 * A block is one bit, so that a byte holds a set of blocks. Two members have an entry in every
 * block; blocks differ in the entries of one slow honest member and of the Byzantine member.
 */
#define WITH_SLOW      1
#define WITH_BYZANTINE 2
#define FULL           4
#define FULL_VARIANT   8 /* FULL with an equivocated commit. A reveal has no variant. */

#define ENTRIES(block) ((block) >= FULL -> (WITH_SLOW | WITH_BYZANTINE) : (block))
#define INCLUDES(block, entries) ((ENTRIES(block) & (entries)) == (entries))

#if defined(SEAL)
#define BLOCK_EXISTS(block) ((block) != WITH_SLOW)
#elif defined(PRICE)
#define BLOCK_EXISTS(block) ((block) != FULL_VARIANT)
#endif

/* A vote is one bit of an integer, with 9 bits per view. */
#define NOTARIZE(view, blocks) ((blocks) << (9 * (view)))
#define FINALIZE(view, blocks) ((blocks) << (9 * (view) + 4))
#define NULLIFY(view)          (1 << (9 * (view) + 8))
#define ANY_BLOCK              15

typedef Member {
    int sent_votes;   /* On the network, forever. */
    int votes;        /* In memory. */
    int logged_votes; /* On disk. */
    byte frozen;      /* The block built from the frozen set, or 0. It is synced on freezing. */
    bool has_decided  /* In memory. */
}
Member members[3];
#define self members[_pid]

/* The votes for which a certificate can be assembled. The Byzantine member has signed every vote. */
int certified;
#define VOTE_WEIGHT(member, vote) ((members[member].sent_votes & (vote)) -> WEIGHT(member) : 0)
#define HAS_QUORUM(vote) IS_QUORUM(BYZANTINE_WEIGHT + VOTE_WEIGHT(0, vote) + VOTE_WEIGHT(1, vote) + VOTE_WEIGHT(2, vote))

#define NOTARIZED(view)    ((certified >> (9 * (view))) & ANY_BLOCK)
#define FINALIZED(view)    ((certified >> (9 * (view) + 4)) & ANY_BLOCK)
#define IS_NULLIFIED(view) ((certified & NULLIFY(view)) != 0)

#if !defined(SEAL) || defined(MUTATE_FAST_SEAL)
#define FAST_FINAL_BLOCKS (NOTARIZED(0) & (FULL | FULL_VARIANT))
#else
#define FAST_FINAL_BLOCKS 0
#endif
#define FINAL_BLOCKS (FINALIZED(0) | FINALIZED(1) | FINALIZED(2) | FAST_FINAL_BLOCKS)

/* A member reveals as soon as its rule allows, which is the worst case for secrecy. */
#ifdef MUTATE_REVEAL
#define REVEALED_SEALS (NOTARIZED(0) | NOTARIZED(1) | NOTARIZED(2))
#else
#define REVEALED_SEALS FINAL_BLOCKS
#endif

/* ---- Voting rules ---- */

#define HAS_CAST(mask) ((self.votes & (mask)) != 0)

#define LATER_VIEWS(view)       (~((1 << (9 * (view) + 9)) - 1))
#define ALL_NOTARIZE            (NOTARIZE(0, ANY_BLOCK) | NOTARIZE(1, ANY_BLOCK) | NOTARIZE(2, ANY_BLOCK))
#define ALL_FINALIZE(blocks)    (FINALIZE(0, blocks) | FINALIZE(1, blocks) | FINALIZE(2, blocks))
#define NOTARIZED_BEFORE(view)  (NOTARIZED(0) | (view == 2 -> NOTARIZED(1) : 0))
#define NOTARIZED_AFTER(view)   (NOTARIZED(2) | (view == 0 -> NOTARIZED(1) : 0))

/* A finalize vote starts the next view, and a notarize vote shows that the member has left the earlier ones. */
#define HAS_LEFT(view) HAS_CAST(FINALIZE(view, ANY_BLOCK) | (LATER_VIEWS(view) & (ALL_NOTARIZE | ALL_FINALIZE(ANY_BLOCK))))
#define HAS_ENDED(view) (NOTARIZED(view) != 0 || IS_NULLIFIED(view))
#define CAN_BE_IN(view) (view < VIEW_COUNT && (view == 0 || HAS_ENDED((view == 2 -> 1 : 0))) && !HAS_LEFT(view))

#ifdef MUTATE_INCLUSION
#define SATISFIES_INCLUSION(block) true
#else
#define SATISFIES_INCLUSION(block) INCLUDES(block, ENTRIES(self.frozen))
#endif

/*
 * An own finalize vote forbids a vote for another block until its view is nullified, or a later view
 * notarizes another block. The code keeps one lock for all such votes, and releases it no sooner.
 */
#if defined(MUTATE_LOCK)
#define IS_RELEASED(view, locked) true
#elif defined(MUTATE_RELEASE)
#define IS_RELEASED(view, locked) (IS_NULLIFIED(view) || IS_NULLIFIED(1) || (NOTARIZED_AFTER(view) & ~(locked)))
#else
#define IS_RELEASED(view, locked) (IS_NULLIFIED(view) || (NOTARIZED_AFTER(view) & ~(locked)))
#endif
#define OWN_FINALIZED(view) ((self.votes >> (9 * (view) + 4)) & ANY_BLOCK)
#define LOCK_ALLOWS(view, block) ((OWN_FINALIZED(view) & ~(block)) == 0 || IS_RELEASED(view, OWN_FINALIZED(view)))

/* View 0 has no leader. Later a leader may propose any block, and any earlier notarization may be the highest that a member holds. */
#define CAN_NOTARIZE(view, block) (CAN_BE_IN(view) && self.frozen != 0 && !HAS_CAST(NOTARIZE(view, ANY_BLOCK)) && \
    LOCK_ALLOWS(0, block) && LOCK_ALLOWS(1, block) && \
    (view == 0 -> self.frozen == block : ((NOTARIZED_BEFORE(view) & block) || SATISFIES_INCLUSION(block))))

/* The view may be ahead of the member's. */
#ifdef MUTATE_NULLIFY
#define CAN_NULLIFY(view) (!HAS_CAST(NULLIFY(view)))
#else
#define CAN_NULLIFY(view) (!HAS_CAST(NULLIFY(view)) && !HAS_LEFT(view))
#endif

/* This needs no frozen set, and the view may be an earlier one. */
#ifdef MUTATE_LATE_FINALIZE
#define FORBID_FINALIZE(view) 0
#else
#define FORBID_FINALIZE(view) (LATER_VIEWS(view) & ALL_NOTARIZE)
#endif
#define CAN_FINALIZE(view, block) ((NOTARIZED(view) & block) && !HAS_CAST(NULLIFY(view) | FINALIZE(view, ANY_BLOCK) | FORBID_FINALIZE(view)))

/* ---- Properties ---- */

byte common_entries = WITH_SLOW | WITH_BYZANTINE; /* The entries of every set that an honest member froze. */
hidden byte agreement, inclusion, secrecy, is_unreached; /* Named, so that a violation reports the property. */

#define IS_AT_MOST_ONE(blocks) (((blocks) & ((blocks) - 1)) == 0)
#define OMITS_COMMON_ENTRY(block) ((FINAL_BLOCKS & block) && !INCLUDES(block, common_entries))

/* Values for REACH. They show that the properties do not hold vacuously. */
#define FAST_DECISION            (self.has_decided && !FINALIZED(0) && !FINALIZED(1) && !FINALIZED(2))
#define FAST_THEN_NEW_PROPOSAL   (FAST_FINAL_BLOCKS && IS_NULLIFIED(0) && IS_NULLIFIED(1) && FINALIZED(2))
#define REPEATED_BLOCK_FINAL     (FINALIZED(2) && !IS_NULLIFIED(0) && !NOTARIZED(1))
#define NOTARIZED_BLOCK_REPLACED (NOTARIZED(0) && FINALIZED(1) && NOTARIZED(0) != FINALIZED(1))
#define FINALIZE_WITHOUT_FREEZE  (FINALIZED(0) && members[0].frozen == 0 && (members[0].sent_votes & FINALIZE(0, ANY_BLOCK)))
#define LOCK_RELEASED            ((members[0].sent_votes & FINALIZE(0, ANY_BLOCK)) && FINALIZED(1) && !(members[0].sent_votes & FINALIZE(0, FINALIZED(1))) && \
    (members[0].sent_votes & NOTARIZE(1, FINALIZED(1))))
#define LAST_VIEW_FIRST_FINAL    (FINALIZED(2) && !NOTARIZED(0) && !NOTARIZED(1))

inline check_properties() {
    agreement = IS_AT_MOST_ONE(FINAL_BLOCKS);
    inclusion = !OMITS_COMMON_ENTRY(WITH_SLOW) && !OMITS_COMMON_ENTRY(WITH_BYZANTINE);
    secrecy = FINAL_BLOCKS == 0 || (REVEALED_SEALS & ~FINAL_BLOCKS) == 0;
#if defined(REACH)
    is_unreached = !(REACH);
    assert(is_unreached)
#elif defined(PROPERTY)
    assert(PROPERTY)
#else
    assert(agreement);
    assert(inclusion);
    assert(secrecy)
#endif
}

/* ---- Symmetry reduction: members of equal weight are interchangeable, so each step sorts them. ---- */

hidden int swapped;
#define SORT_KEY(member) (members[member].sent_votes << 5 | members[member].frozen << 1 | members[member].has_decided)
#define SWAP(a, b, field) swapped = members[a].field; members[a].field = members[b].field; members[b].field = swapped

inline order_members(a, b) {
    if
    :: WEIGHT(a) == WEIGHT(b) && SORT_KEY(a) > SORT_KEY(b) ->
        SWAP(a, b, sent_votes); SWAP(a, b, votes); SWAP(a, b, logged_votes); SWAP(a, b, frozen); SWAP(a, b, has_decided)
    :: else -> skip
    fi
}

inline finish_step() {
    order_members(0, 1);
    order_members(1, 2);
    order_members(0, 1);
    check_properties()
}
#define STEP(guard, action) :: d_step { (guard) -> action; finish_step() }

/* ---- Steps ---- */

inline freeze_set(block) {
    self.frozen = block;
    common_entries = common_entries & ENTRIES(block)
}

inline sync_log() {
    self.logged_votes = self.votes
}

inline cast_vote(vote) {
    self.votes = self.votes | vote;
#ifndef MUTATE_SYNC
    sync_log();
#endif
    self.sent_votes = self.sent_votes | vote;
    certified = certified | (HAS_QUORUM(vote) -> vote : 0)
}

inline restart_member() {
#ifdef MUTATE_REFREEZE
    self.frozen = 0;
#endif
    self.votes = self.logged_votes;
    self.has_decided = false
}

/* A member that has decided by fast finality casts no further vote until it restarts. */
#define VOTE_STEPS(view, block) \
    STEP(BLOCK_EXISTS(block) && !self.has_decided && CAN_NOTARIZE(view, block), cast_vote(NOTARIZE(view, block))) \
    STEP(!self.has_decided && CAN_FINALIZE(view, block), cast_vote(FINALIZE(view, block)))
#define BLOCK_STEPS(block) \
    STEP(BLOCK_EXISTS(block) && !self.has_decided && self.frozen == 0, freeze_set(block)) \
    VOTE_STEPS(0, block) VOTE_STEPS(1, block) VOTE_STEPS(2, block)

active [3] proctype honest_member() {
    do
    BLOCK_STEPS(WITH_SLOW)
    BLOCK_STEPS(WITH_BYZANTINE)
    BLOCK_STEPS(FULL)
    BLOCK_STEPS(FULL_VARIANT)
    /* A nullify vote in the last view would only disable steps. */
    STEP(!self.has_decided && CAN_NULLIFY(0), cast_vote(NULLIFY(0)))
    STEP(!self.has_decided && CAN_NULLIFY(1), cast_vote(NULLIFY(1)))
    STEP(!self.has_decided && FAST_FINAL_BLOCKS != 0, self.has_decided = true)
    STEP(true, restart_member())
#ifdef MUTATE_SYNC
    STEP(self.logged_votes != self.votes, sync_log())
#endif
    od
}
