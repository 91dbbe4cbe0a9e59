package columnar

// cursor returns values in order, and zeros after the last. The checksum of the output reveals the latter.
type cursor struct {
	values []uint64
	index  int
}

func (c *cursor) takeValue() uint64 {
	if uint(c.index) >= uint(len(c.values)) {
		return 0
	}
	c.index++
	return c.values[c.index-1]
}

// column holds decoded values. With predictContext, they are differences or codes, because contexts are known only as
// records are written.
type column struct {
	cursor
	contexts []uint64 // for each context, whether it has occurred and its last value
	firsts   cursor
	newIndex uint64 // the reference that codeNew stands for
}

func (c *column) takeNumber(context int) uint64 {
	if c.contexts == nil {
		return c.takeValue()
	}
	state := c.contexts[2*context : 2*context+2]
	if state[0] == 0 {
		state[0], state[1] = 1, c.firsts.takeValue()
	} else {
		state[1] += c.takeValue()
	}
	return state[1]
}

func (c *column) takeReference(context int) uint64 {
	if c.contexts == nil {
		return c.takeValue()
	}
	state := c.contexts[2*context : 2*context+2]
	var code uint64
	if state[0] == 0 {
		state[0], code = 1, c.firsts.takeValue()
	} else {
		code = c.takeValue()
	}
	if code == codeNew {
		state[1] = c.newIndex
		c.newIndex++
	} else if code != codePredicted {
		state[1] = code - codeFirstIndex
	}
	return state[1]
}

// columnDecoder reads what a columnEncoder wrote. Inconsistent input sets hasFailed.
type columnDecoder struct {
	bitReader
	entropyDecoder
	contextCount int
	lastCount    int
	valueBudget  int // how many more values may be allocated
	arena        []uint64
	successors   []uint32
}

// allocateValues returns count values with arbitrary content, or none after a failure.
func (d *columnDecoder) allocateValues(count int) []uint64 {
	if d.hasFailed = d.hasFailed || count > d.valueBudget; d.hasFailed {
		return nil
	}
	if count > cap(d.arena)-len(d.arena) {
		d.arena = make([]uint64, 0, min(max(count, 2*cap(d.arena), 4096), d.valueBudget))
	}
	d.valueBudget -= count
	d.arena = d.arena[:len(d.arena)+count]
	return d.arena[len(d.arena)-count:]
}

// startColumn returns a column with allocated values, and its predictor if it has any.
func (d *columnDecoder) startColumn() (column, predictor) {
	if d.readBits(1) == 1 {
		d.lastCount = d.readCount(d.valueBudget)
	}
	values := d.allocateValues(d.lastCount)
	if len(values) == 0 {
		return column{}, predictNothing
	}
	selected := d.readPredictor()
	if selected != predictContext {
		return column{cursor: cursor{values: values}}, selected
	}
	firstCount := min(d.contextCount-d.readCount(d.contextCount), len(values))
	contexts := d.allocateValues(2 * d.contextCount)
	clear(contexts)
	return column{cursor: cursor{values: values[firstCount:]}, firsts: cursor{values: values[:firstCount]}, contexts: contexts}, selected
}

func (d *columnDecoder) readPredictor() predictor { return predictor(d.readBits(predictorBits)) }

func (d *columnDecoder) readNumbers() column {
	result, selected := d.startColumn()
	switch selected {
	case predictContext:
		d.readPlainNumbers(result.firsts.values, d.readPredictor())
		d.readSequence(result.values)
	case predictDictionary:
		distinct := d.allocateValues(d.readCount(len(result.values)))
		d.readPlainNumbers(distinct, d.readPredictor())
		if d.readPlainReferences(result.values, d.readPredictor()) != len(distinct) || d.hasFailed {
			d.hasFailed = true
			return column{}
		}
		for index, reference := range result.values {
			result.values[index] = distinct[reference]
		}
	default:
		d.readPlainNumbers(result.values, selected)
	}
	return result
}

func (d *columnDecoder) readPlainNumbers(values []uint64, selected predictor) {
	if selected == predictNothing || len(values) == 0 {
		d.readSequence(values)
		return
	}
	values[0] = decodeZigzag(d.readNumber())
	d.readSequence(values[1:])
	sum := uint64(0)
	for index, delta := range values {
		sum += delta
		values[index] = sum
	}
}

func (d *columnDecoder) readReferences() column {
	result, selected := d.startColumn()
	if selected == predictContext {
		d.readSequence(result.firsts.values)
		d.readSequence(result.values)
	} else if len(result.values) > 0 {
		d.readPlainReferences(result.values, selected)
	}
	return result
}

// readPlainReferences returns the number of distinct references.
func (d *columnDecoder) readPlainReferences(references []uint64, selected predictor) int {
	references[0] = codeNew
	d.readSequence(references[1:])
	if selected == predictNothing {
		return d.resolveCodes(references)
	}
	d.successors = resize(d.successors, len(references))
	successors, newReference, previous := d.successors, uint64(0), uint64(0)
	for index, code := range references {
		successors[index] = uint32(index) // no reference has reached this index yet
		reference, predicted := code-codeFirstIndex, uint64(successors[previous])
		if code == codePredicted {
			reference = predicted
		}
		if code == codeNew {
			reference, newReference = newReference, newReference+1
		}
		if reference >= newReference {
			d.hasFailed = true
			return 0
		}
		references[index], successors[previous], previous = reference, uint32(reference), reference
	}
	return int(newReference)
}

// resolveCodes is readPlainReferences without a predictor. It has no branch that depends on the codes.
func (d *columnDecoder) resolveCodes(references []uint64) int {
	newReference, highest := uint64(0), uint64(0)
	for index, code := range references {
		reference := code - codeFirstIndex
		if code == codeNew {
			reference, newReference = newReference, newReference+1
		}
		references[index], highest = reference, max(highest, reference)
	}
	d.hasFailed = d.hasFailed || highest >= newReference
	return int(newReference)
}
