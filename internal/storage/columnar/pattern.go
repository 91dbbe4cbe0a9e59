package columnar

// A pattern splits identifiers such as "order-1234", UUIDs and hashes into numbers. It is a path without branches
// from the child of a string field, and matches a string entirely or not at all.
const (
	maxPatternParts        = 18
	maxPatternCount        = 4 // of one field
	maxPatternLiteralBytes = 48
	// A field looks for its first pattern in its distinct strings from minPlainCount to maxPlainCount. With fewer
	// strings, a pattern costs more than it saves.
	minPlainCount = 3
	maxPlainCount = 8
	minHexDigits  = 8 // in a run that is taken as hexadecimal
)

type patternPart struct {
	fieldType
	span
}

func (e *encoder) addNewString(target *field, content span) {
	data, textStart := e.raw[:content.end], content.start
	if target.delimiter == delimitByLength {
		textStart++
	}
	if target.child == nil {
		isCandidate := target.stringCount >= minPlainCount && target.stringCount <= maxPlainCount && target.index != fieldProducer
		if !isCandidate || !e.canExtendSchema(target) || !e.splitIdentifier(data, textStart) {
			e.text.PutBytes(data[content.start:])
			return
		}
		target.child, target.plainCount = e.addField(fieldType{kind: kindRoot}, target.depth), target.stringCount
	}
	root := target.child
	for choice := range root.edges {
		if choice != root.restEdge && e.followPattern(root, choice, data, content.start) {
			return
		}
	}
	if len(root.edges) < maxPatternCount && e.canExtendSchema(root) && e.splitIdentifier(data, textStart) {
		if !e.followPattern(root, e.addPattern(root, content), data, content.start) {
			panic("pattern does not match the string that it was inferred from")
		}
		return
	}
	root.failureCount++
	if root.restEdge < 0 {
		rest := e.addField(fieldType{kind: kindText}, root.depth)
		e.addEdge(rest, nil, nil)
		root.restEdge = e.addEdge(root, nil, rest)
	}
	e.addChoice(root, root.restEdge)
	e.addChoice(root.edges[root.restEdge].target, 0)
	e.text.PutBytes(data[content.start:])
}

// addPattern adds the path for e.parts, and returns the index of its first edge.
func (e *encoder) addPattern(root *field, content span) int {
	source, position := root, content.start
	for _, part := range e.parts {
		target := e.addField(part.fieldType, root.depth)
		e.addEdge(source, e.raw[position:part.start], target)
		source, position = target, part.end
	}
	e.addEdge(source, e.raw[position:content.end], nil)
	return len(root.edges) - 1
}

// followPattern adds the numbers of the string at position, if it matches the pattern at edge choice of root.
func (e *encoder) followPattern(root *field, choice int, data []byte, position int) bool {
	first := &root.edges[choice]
	current := first
	for {
		start, target := position+len(current.literal), current.target
		if start > len(data) || start > position && string(data[position:start]) != string(current.literal) {
			break
		}
		if target == nil {
			if start < len(data) {
				break
			}
			e.addChoice(root, choice)
			return true
		}
		var value uint64
		if target.kind == kindDigits {
			value, position = parseDigits(data, start, 0)
			if position == start || position-start > maxDigitCount {
				break
			}
		} else if value, position = parseHex(data, start, uint(target.parameter), target.kind); position == noMatch {
			break
		}
		target.addSample(value, e.context, uint8(position-start))
		target.leadingCount++
		current = &target.edges[0]
	}
	for matched := first; matched != current; matched = &matched.target.edges[0] {
		matched.target.samples = matched.target.samples[:len(matched.target.samples)-1]
		matched.target.leadingCount--
	}
	return false
}

// splitIdentifier sets e.parts to the numbers of the string at start, and reports whether they make a useful pattern.
func (e *encoder) splitIdentifier(data []byte, start int) bool {
	e.parts = e.parts[:0]
	if len(data)-start > maxPatternLiteralBytes+maxPatternParts*maxHexDigits {
		return false
	}
	literalBytes := 0
	for position := start; position < len(data) && literalBytes <= maxPatternLiteralBytes; {
		if hexKind, end := findHexRun(data, position); end != noMatch && (position == start || !isLetter(data[position-1])) {
			e.splitHexRun(data[:end], position, hexKind)
			position = end
		} else if _, end = parseDigits(data, position, 0); end > position {
			// Digits between letters, as in base64, are at other positions in the next string.
			if end-position > maxDigitCount || end < len(data) && isLetter(data[end]) && position > start && isLetter(data[position-1]) {
				return false
			}
			e.parts = append(e.parts, patternPart{fieldType{kind: kindDigits}, span{position, end}})
			position = end
		} else if data[position] < ' ' || data[position] > '~' {
			return false
		} else {
			position, literalBytes = position+1, literalBytes+1
		}
	}
	return len(e.parts) > 0 && len(e.parts) <= maxPatternParts && literalBytes <= maxPatternLiteralBytes
}

func isHexSeparator(character byte) bool { return character == '-' || character == ':' }

// findHexRun returns the end of the hexadecimal digits and separators from start, if they have letters of one case.
func findHexRun(data []byte, start int) (hexKind kind, end int) {
	digitCount, lowerCount, upperCount := 0, 0, 0
	for end = start; end < len(data); end++ {
		if character := data[end]; isDigit(character) {
			digitCount++
		} else if character-'a' < 6 && upperCount == 0 {
			lowerCount++
		} else if character-'A' < 6 && lowerCount == 0 {
			upperCount++
		} else if !isHexSeparator(character) {
			break
		}
	}
	switch letterCount := lowerCount + upperCount; {
	case letterCount == 0 || digitCount == 0 || letterCount+digitCount < minHexDigits:
		return 0, noMatch
	case upperCount > 0:
		return kindUpperHex, end
	}
	return kindLowerHex, end
}

func (e *encoder) splitHexRun(data []byte, position int, hexKind kind) {
	for position < len(data) {
		end := position
		for end < min(len(data), position+maxHexDigits) && !isHexSeparator(data[end]) {
			end++
		}
		if end > position {
			e.parts = append(e.parts, patternPart{fieldType{kind: hexKind, parameter: uint8(end - position)}, span{position, end}})
		}
		position = max(end, position+1)
	}
}
