package wire

import "iter"

// PutField appends a tagged field: tag, and the bytes that encode writes with their length. It appends nothing if encode
// writes nothing. Fields end their record, so a reader takes an absent field for the zero value.
func (w *Writer) PutField(tag uint64, encode func(*Writer)) {
	var field Writer
	if encode(&field); len(field.Buffer) > 0 {
		w.PutUint(tag)
		w.PutBytes(field.Buffer)
	}
}

// GetFields consumes the rest of Buffer as tagged fields, and yields each tag with a reader of its bytes. A failure of
// that reader fails r. A decoder of stored data calls Fail for an unknown tag, which its cluster version rules out.
func (r *Reader) GetFields() iter.Seq2[uint64, *Reader] {
	return func(yield func(uint64, *Reader) bool) {
		for len(r.Buffer) > 0 {
			tag, field := r.GetUint(), Reader{Buffer: r.GetBytes()}
			continues := r.Err == nil && yield(tag, &field)
			if field.Err != nil {
				r.Fail()
			}
			if !continues {
				return
			}
		}
	}
}
