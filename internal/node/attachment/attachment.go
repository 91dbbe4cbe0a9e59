// Package attachment lets a package keep private state on an object of a lower package, such as a replica or a
// peer. The state lives as long as the object, and its owner needs no table to find it.
package attachment

import (
	"fmt"
	"reflect"
	"unsafe"
)

// Registry lists the types that are attached to one kind of object.
type Registry struct {
	fields  []reflect.StructField
	setType reflect.Type // a struct of fields
}

// Set holds one value of each type in a Registry. They share one allocation, so that reaching one is one cache miss.
type Set struct{ values unsafe.Pointer }

// Key finds the value of one type in a Set.
type Key[T any] struct{ offset uintptr }

// Register adds T to registry. It must be called during package initialization, before any NewSet.
func Register[T any](registry *Registry) Key[T] {
	index := len(registry.fields)
	registry.fields = append(registry.fields, reflect.StructField{Name: fmt.Sprint("Value", index), Type: reflect.TypeFor[T]()})
	registry.setType = reflect.StructOf(registry.fields)
	return Key[T]{offset: registry.setType.Field(index).Offset}
}

// NewSet returns the zero value of each registered type.
func (r *Registry) NewSet() Set {
	if r.setType == nil {
		return Set{}
	}
	return Set{values: reflect.New(r.setType).UnsafePointer()}
}

// Get requires a set from the key's Registry.
func (k Key[T]) Get(set Set) *T { return (*T)(unsafe.Add(set.values, k.offset)) }
