// Package attachment lets a package keep private state on an object of a lower package, such as a replica or a
// peer. The state lives as long as the object, and its owner needs no table to find it.
package attachment

// Registry lists the types that are attached to one kind of object.
type Registry struct{ constructors []func() any }

// Set holds one value of each type in a Registry.
type Set struct{ values []any }

// Key finds the value of one type in a Set.
type Key[T any] struct{ index int }

// Register adds T to registry. It must be called during package initialization, before any NewSet.
func Register[T any](registry *Registry) Key[T] {
	registry.constructors = append(registry.constructors, func() any { return new(T) })
	return Key[T]{index: len(registry.constructors) - 1}
}

// NewSet returns the zero value of each registered type.
func (r *Registry) NewSet() Set {
	values := make([]any, len(r.constructors))
	for index, construct := range r.constructors {
		values[index] = construct()
	}
	return Set{values: values}
}

// Get requires a set from the key's Registry.
func (k Key[T]) Get(set Set) *T { return set.values[k.index].(*T) }
