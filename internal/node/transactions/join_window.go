package transactions

import "pacelog/internal/wire"

// joinWindowLength bounds the joins of one producer that a node has in flight. They need no admission, so a request for thousands
// of groups would otherwise fill the loops of the leaders, the coordinator and the followers with as many calls and entries.
const joinWindowLength = 128

// joinWindow is per producer, so that an unavailable coordinator delays only its own transactions.
type joinWindow struct {
	openCount int
	waiting   []*leaderCall // each ends at its deadline, as do the open ones
}

// startJoinCall starts call once the producer's window has room.
func (s *Service) startJoinCall(producerID int64, call *leaderCall) {
	window := s.joinWindows[producerID]
	if window == nil {
		if window = new(joinWindow); s.joinWindows == nil {
			s.joinWindows = map[int64]*joinWindow{}
		}
		s.joinWindows[producerID] = window
	}
	done := call.done
	call.done = func(reply *wire.Reader, err error) {
		s.releaseJoinSlot(producerID, window)
		done(reply, err)
	}
	if window.openCount == joinWindowLength {
		window.waiting = append(window.waiting, call)
		return
	}
	window.openCount++
	call.startAttempt()
}

func (s *Service) releaseJoinSlot(producerID int64, window *joinWindow) {
	if len(window.waiting) > 0 {
		s.Loop.Post(window.waiting[0].startAttempt) // it may end at once, and release the slot again
		window.waiting[0], window.waiting = nil, window.waiting[1:]
	} else if window.openCount--; window.openCount == 0 {
		delete(s.joinWindows, producerID)
	}
}
