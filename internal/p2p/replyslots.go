package p2p

// memberSlotBytes is the unit in which members share allMembersReplyBytes. They are charged by size,
// so that retries on a slow link do not evict the reply that is nearly complete.
const memberSlotBytes = 256 << 10

// replySlots is one reader's share of the memory for unfinished large replies. A peer that claims a
// later height is asked for rounds, so any peer can earn a reply credit.
type replySlots struct {
	connection *connection
	slot       slot
	// pool holds slot count times.
	pool  *slotPool
	count int
}

func (c *connection) newReplySlots() *replySlots {
	evict := func() { c.close(failureAdmission.wrap("newer large replies need the memory of this unfinished one")) }
	return &replySlots{connection: c, slot: slot{evict: evict}}
}

// reserve acquires the slots for receivedBytes, which can close this connection or another.
func (s *replySlots) reserve(receivedBytes int) {
	n := s.connection.network
	if s.count == 0 {
		// Members share one source, so the oldest reply is evicted and not the largest.
		s.pool, s.slot = &n.admission.memberReplies, slot{evict: s.slot.evict}
		if !s.connection.isMember.Load() {
			s.pool, s.slot.source = &n.admission.outsiderReplies, s.connection.slot.source
		}
	}
	count, limit := 1, n.limits.largeReplyCount
	if s.pool == &n.admission.memberReplies {
		count, limit = receivedBytes/memberSlotBytes+1, n.limits.allMembersReplyBytes/memberSlotBytes
	}
	for ; s.count < count; s.count++ {
		s.pool.acquire(&s.slot, limit)
	}
}

func (s *replySlots) release() {
	for ; s.count > 0; s.count-- {
		s.pool.release(&s.slot)
	}
}
