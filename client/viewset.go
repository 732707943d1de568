package client

import "sync"

// viewSet holds the open views of a client, so that none stays behind a latest round that the client has returned.
type viewSet struct {
	mutex sync.Mutex
	views map[*View]struct{}
}

func (s *viewSet) addView(view *View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.views == nil {
		s.views = map[*View]struct{}{}
	}
	s.views[view] = struct{}{}
}

func (s *viewSet) removeView(view *View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.views, view)
}

// storeSnapshot advances each view to snapshot, which an endpoint has served as its latest round.
func (s *viewSet) storeSnapshot(snapshot *Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var replaced []*viewState
	for view := range s.views {
		if snapshot.Header.Round > view.state.Load().getRound() {
			replaced = append(replaced, view.swapState(snapshot, nil))
		}
	}
	// A caller that one view wakes may read another.
	for _, state := range replaced {
		close(state.replaced)
	}
}
