package columnar

import "encoding/binary"

// Functions that parse a value take the document as data[:end] of the whole input, and a position in it. They return
// the position after the value, or noMatch.
const noMatch = -1

// maxStepCount bounds the memory of the columns. Documents beyond that many values in a block stay opaque.
const maxStepCount = 1 << 18

// addDocument adds the path of document from current, and extends the schema where it has none.
func (e *encoder) addDocument(current *field, document span) {
	data, position := e.raw[:document.end], document.start
	for current != nil {
		choice, end := current.likelyEdge, noMatch
		if e.stepCount++; e.stepCount > maxStepCount && position < len(data) {
			choice, end = e.followRestEdge(current, data, position)
		} else if choice < len(current.edges) && choice != current.restEdge {
			end = e.followEdge(&current.edges[choice], data, position)
		}
		if end == noMatch {
			choice, end = e.followOtherEdge(current, data, position)
		}
		e.addChoice(current, choice)
		current, position = current.edges[choice].target, end
	}
}

func (e *encoder) addChoice(source *field, choice int) {
	if len(source.edges) == 1 {
		source.leadingCount++
		source.leadingContext = e.context
	} else {
		source.choices = append(source.choices, sample{value: uint64(choice), context: e.context})
	}
}

// addEdge returns the index of the new edge, which the caller must take next.
func (e *encoder) addEdge(source *field, literal []byte, target *field) int {
	if len(source.edges) == 1 {
		// A column of references starts with 0.
		source.leadingCount--
		source.choices = append(source.choices, sample{context: source.leadingContext})
	}
	e.edgeCount++
	source.edges = append(source.edges, newEdge(literal, target))
	return len(source.edges) - 1
}

// followOtherEdge takes an existing edge, an inferred one or, failing both, the one that matches anything.
func (e *encoder) followOtherEdge(source *field, data []byte, position int) (choice, end int) {
	input := loadShortString(data, position)
	for choice = range source.edges {
		candidate := &source.edges[choice]
		if !candidate.mayMatch(input) || choice == source.restEdge {
			continue
		}
		if end = e.followEdge(candidate, data, position); end != noMatch {
			source.likelyEdge = choice
			return choice, end
		}
	}
	if literalEnd, target := e.inferEdge(source, data, position); literalEnd != noMatch {
		inferred := newEdge(data[position:literalEnd], target)
		if end = e.followEdge(&inferred, data, position); end != noMatch {
			source.likelyEdge = e.addEdge(source, inferred.literal, target)
			return source.likelyEdge, end
		}
	}
	source.failureCount++
	return e.followRestEdge(source, data, position)
}

func (e *encoder) followRestEdge(source *field, data []byte, position int) (choice, end int) {
	if source.restEdge < 0 {
		rest := e.addField(fieldType{kind: kindString}, source.depth)
		e.addEdge(rest, nil, nil)
		source.restEdge = e.addEdge(source, nil, rest)
	}
	e.addString(source.edges[source.restEdge].target, span{position, len(data)})
	return source.restEdge, len(data)
}

// followEdge adds the value of the edge's target, if data has the edge's literal and such a value at position.
func (e *encoder) followEdge(candidate *edge, data []byte, position int) int {
	start, target := position+len(candidate.literal), candidate.target
	if start > len(data) || !candidate.mayMatch(loadShortString(data, position)) {
		return noMatch
	}
	if size := len(candidate.literal); size > 32 {
		if string(data[position:start]) != string(candidate.literal) {
			return noMatch
		}
	} else if size > 16 && loadShortString(data, start-16) != loadShortString(candidate.literal, size-16) {
		return noMatch
	}
	if target == nil {
		if start < len(data) {
			return noMatch
		}
		return start
	}
	value, scale, end := uint64(0), uint8(0), noMatch
	switch target.kind {
	case kindDecimal:
		value, scale, end = parseDecimal(data, start)
	case kindTimestamp:
		value, scale, end = parseTimestamp(data, start, target.parameter)
	case kindVarint:
		value, end = parseVarint(data, start)
	case kindFixed32:
		if start+4 <= len(data) {
			value, end = uint64(binary.LittleEndian.Uint32(data[start:])), start+4
		}
	case kindFixed64:
		if start+8 <= len(data) {
			value, end = binary.LittleEndian.Uint64(data[start:]), start+8
		}
	case kindString:
		if end = e.matchOnlyString(target, data, start); end != noMatch {
			break
		}
		if target.delimiter == delimitByLength {
			end = parseLengthDelimited(data, start).end
		} else {
			end = findJSONStringEnd(data, start, target.delimiter)
		}
		if end != noMatch {
			e.addString(target, span{start, end})
		}
		return end
	case kindNested:
		content := parseLengthDelimited(data, start)
		if content.end != noMatch {
			e.addDocument(target.child, content)
		}
		return content.end
	}
	if end != noMatch {
		target.addSample(value, e.context, scale)
	}
	return end
}

// matchOnlyString recognizes a repetition of a field's only string, without a search for its end or a hash lookup.
func (e *encoder) matchOnlyString(target *field, data []byte, start int) int {
	size := target.firstString.end - target.firstString.start
	comparedBytes := size
	if target.delimiter != delimitByLength {
		comparedBytes++ // or a longer string would match
	}
	if target.stringCount != 1 || comparedBytes > 16 || start+comparedBytes > len(data) {
		return noMatch
	}
	mask := shortMasks[comparedBytes]
	if loadShortString(data, start).applyMask(mask) != loadShortString(e.raw, target.firstString.start).applyMask(mask) {
		return noMatch
	}
	return start + size
}
