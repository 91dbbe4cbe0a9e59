package main

import "testing"

func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range mutations {
		if _, err := m.writeOverlay("../../..", t.TempDir()); err != nil {
			t.Errorf("mutation %s: %v", m.name, err)
		}
	}
}
