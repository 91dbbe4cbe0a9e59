package appends

// A connection goes on reading while its large batches are encoded, so that one producer can use several cores. The
// order of each sender is restored here. The front end's memory budget bounds Service.encodingRequests.

// startAfterEncoding is StartAppend once the drafts of request and of its sender's earlier appends are finished.
func (s *Service) startAfterEncoding(request *Request) {
	if request.Stream == nil || len(s.encodingRequests) == 0 && !request.draft.NeedsWait() {
		s.StartAppend(request)
		return
	}
	key := groupSender{request.Group, request.getSender()}
	switch earlier := s.encodingRequests[key]; {
	case earlier != nil:
		s.encodingRequests[key] = append(earlier, request)
	case request.draft.NeedsWait():
		s.waitForDraft(key, request)
	default:
		s.StartAppend(request)
	}
}

func (s *Service) waitForDraft(key groupSender, first *Request) {
	if s.encodingRequests == nil {
		s.encodingRequests = map[groupSender][]*Request{}
	}
	s.encodingRequests[key] = []*Request{first}
	s.Loop.Go(first.draft.Wait, func() {
		later := s.encodingRequests[key][1:]
		delete(s.encodingRequests, key)
		s.StartAppend(first)
		for _, request := range later {
			s.startAfterEncoding(request)
		}
	})
}
