package fairqueue

import "container/heap"

// Item is an element of at most one Heap. Its owner embeds it, so that no operation allocates or searches.
type Item[T any] struct {
	Value T

	key      int64
	position int // in the heap, from 1; 0 while the item is in none
}

// IsInHeap reports whether the item is between SetKey and Remove.
func (i *Item[T]) IsInHeap() bool { return i.position > 0 }

// GetKey returns the argument of the latest SetKey.
func (i *Item[T]) GetKey() int64 { return i.key }

// Heap orders items by their keys. The zero value is ready to use.
type Heap[T any] struct{ items itemSlice[T] }

// GetLength returns the number of items.
func (h *Heap[T]) GetLength() int { return len(h.items) }

// GetFirst returns the item with the lowest key, or nil.
func (h *Heap[T]) GetFirst() *Item[T] {
	if len(h.items) == 0 {
		return nil
	}
	return h.items[0]
}

// SetKey adds item, or moves it if it is in the heap.
func (h *Heap[T]) SetKey(item *Item[T], key int64) {
	if item.key = key; item.IsInHeap() {
		heap.Fix(&h.items, item.position-1)
	} else {
		heap.Push(&h.items, item)
	}
}

// Remove does nothing if item is not in the heap.
func (h *Heap[T]) Remove(item *Item[T]) {
	if item.IsInHeap() {
		heap.Remove(&h.items, item.position-1)
	}
}

// itemSlice implements heap.Interface.
type itemSlice[T any] []*Item[T]

func (s *itemSlice[T]) Len() int { return len(*s) }

func (s *itemSlice[T]) Less(i, j int) bool { return (*s)[i].key < (*s)[j].key }

func (s *itemSlice[T]) Swap(i, j int) {
	items := *s
	items[i], items[j] = items[j], items[i]
	items[i].position, items[j].position = i+1, j+1
}

func (s *itemSlice[T]) Push(value any) {
	item := value.(*Item[T])
	*s = append(*s, item)
	item.position = len(*s)
}

func (s *itemSlice[T]) Pop() any {
	last := len(*s) - 1
	item := (*s)[last]
	(*s)[last] = nil
	*s, item.position = (*s)[:last], 0
	return item
}
